# Sourced by bin/raftgraph in a checkout.

# Builds the checkout $1 if a source is newer than the last build, and prints the directory of its
# jars. The jars are replaced, never overwritten, so running nodes keep the ones that they opened.
build_if_outdated() (
  cd "$1"
  local libraries=target/lib
  mkdir -p target
  exec 9>target/build.lock
  if command -v flock >/dev/null; then flock 9; fi
  if [ ! -d "$libraries" ] ||
    [ -n "$(find pom.xml ./*/pom.xml ./*/src/main conf -newer target/build.started -print -quit)" ]; then
    echo "Building raftgraph; the log is $1/target/build.log" >&2
    touch target/build.starting
    export MAVEN_OPTS="${MAVEN_OPTS:--XX:TieredStopAtLevel=1 -XX:+UseParallelGC}"
    if ! mvn --batch-mode --threads 4 --projects cli --also-make package \
      -Dmaven.test.skip=true </dev/null >target/build.log 2>&1; then
      tail -n 30 target/build.log >&2
      exit 1
    fi
    rm -rf "$libraries.new"
    cp -R cli/target/lib "$libraries.new"
    rm -rf "$libraries"
    mv "$libraries.new" "$libraries"
    mv target/build.starting target/build.started
  fi
  echo "$1/$libraries"
)
