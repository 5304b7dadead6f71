# Sourced after find-java.sh. Sets RAFTGRAPH_BOLT_CLIENTS to a directory with Neo4j's Python and JavaScript drivers
# and cypher-shell, for ExternalClientsIT. The first use installs them in the cache directory, with micromamba.
# cypher-shell is under the GPL: it runs only as a separate process, and is never shipped.

source "$(dirname "${BASH_SOURCE[0]}")/copy-maven-artifact.sh"

install_bolt_clients() {
  # With a later OpenSSL, Python 3.11 reports the error of a dead TLS connection on healthy ones too.
  local packages=(python=3.11 neo4j-python-driver=6 'openssl<3.4')
  command -v npm >/dev/null || packages+=(nodejs)
  rm -rf "$1"
  micromamba create --yes --quiet --prefix "$1" --channel conda-forge "${packages[@]}"
  PATH=$1/bin:$PATH npm install --silent --no-audit --no-fund --ignore-scripts --prefix "$1/javascript" neo4j-driver@6
  copy_maven_artifact "$1/cypher-shell" org.neo4j cypher-shell 5.26.30
  touch "$1/installed"
}

if [ -z "${RAFTGRAPH_BOLT_CLIENTS:-}" ]; then
  export RAFTGRAPH_BOLT_CLIENTS=${XDG_CACHE_HOME:-$HOME/.cache}/raftgraph/bolt-clients
  [ -f "$RAFTGRAPH_BOLT_CLIENTS/installed" ] || install_bolt_clients "$RAFTGRAPH_BOLT_CLIENTS" >&2
fi
