# Sourced by the scripts in this directory. Exports JAVA_HOME as a JDK of version 25 or later.

is_supported_jdk() {
  local version
  version=$(sed -n 's/^JAVA_VERSION="\([0-9]*\).*/\1/p' "$1/release" 2>/dev/null)
  [ "${version:-0}" -ge 25 ]
}

find_java_home() {
  local path_java candidate
  path_java=$(readlink -f "$(command -v java)" 2>/dev/null || true)
  for candidate in "${JAVA_HOME:-}" "${path_java%/bin/java}" /usr/lib/jvm/* \
    /Library/Java/JavaVirtualMachines/*/Contents/Home; do
    if is_supported_jdk "$candidate"; then
      echo "$candidate"
      return
    fi
  done
  echo "raftgraph needs JDK 25 or later. Install one (for example, conda-forge's openjdk=25" \
    "or Eclipse Temurin 25) and set JAVA_HOME." >&2
  return 1
}

JAVA_HOME=$(find_java_home) || exit 1
export JAVA_HOME
