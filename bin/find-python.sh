# Sourced. Sets RAFTGRAPH_PYTHON to an interpreter with the tools that build and test the Python client.
# The first use installs one in the cache directory: from conda-forge if micromamba exists, else by pip.

install_python_tools() {
  local packages=(grpcio grpcio-tools protobuf types-protobuf pip pytest
    'setuptools>=77' 'ruff==0.16.*' 'mypy==1.20.*')
  rm -rf "$1"
  if command -v micromamba >/dev/null; then
    micromamba create --yes --quiet --prefix "$1" --channel conda-forge \
      python=3.11 python-xxhash "${packages[@]}"
  else
    python3 -m venv "$1"
    "$1/bin/python" -m pip install --quiet xxhash "${packages[@]}"
  fi
  touch "$1/installed"
}

if [ -z "${RAFTGRAPH_PYTHON:-}" ]; then
  python_directory=${XDG_CACHE_HOME:-$HOME/.cache}/raftgraph/python
  [ -f "$python_directory/installed" ] || install_python_tools "$python_directory" >&2
  RAFTGRAPH_PYTHON=$python_directory/bin/python
fi

# Builds the client's wheel into the directory $1.
build_python_wheel() {
  rm -rf python/build
  "$RAFTGRAPH_PYTHON" -m pip wheel --quiet --no-index --no-deps --no-build-isolation \
    --wheel-dir "$1" ./python >&2
}
