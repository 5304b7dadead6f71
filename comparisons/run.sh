# Sourced by the scripts of this directory.
set -euo pipefail
home=$(dirname "$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")")
source "$home/bin/find-java.sh"
# Holds a peer's programs for one run. PostgreSQL may run as another user, who must read it.
tools_directory=$(mktemp -d)
chmod 755 "$tools_directory"
trap 'rm -rf "$tools_directory"' EXIT
mkdir -p "$home/comparisons/target"

# Builds the comparisons and runs the one named by $1 with the remaining arguments.
run_comparison() {
  local target=$home/comparisons/target
  if ! (cd "$home" && mvn --batch-mode --threads 4 --activate-profiles comparisons \
    --projects comparisons --also-make package -Dmaven.test.skip=true) >"$target/build.log" 2>&1; then
    tail -n 30 "$target/build.log" >&2
    exit 1
  fi
  # The generator's JVM options are those of `raftgraph bench`.
  CLASSPATH="$target/classes:$(cat "$target/classpath")" "$JAVA_HOME/bin/java" \
    "@$home/conf/jvm.options" -XX:CompilerThreadPriority=7 -XX:ErgoHeapSizeLimit=0 -XX:MaxRAMPercentage=25 \
    -XX:InitialRAMPercentage=2 -XX:ZCollectionIntervalMinor=2 -XX:-PrintWarnings \
    -Dio.grpc.netty.shaded.io.netty.leakDetection.level=disabled \
    -Draftgraph.log.level=WARN io.raftgraph.comparisons.Comparisons "$@"
}
