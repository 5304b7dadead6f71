# Sourced after find-java.sh.

# Copies the Maven artifact $2:$3:$4 and its dependencies into the directory $1.
copy_maven_artifact() {
  mkdir -p "$1"
  cat >"$1/pom.xml" <<POM
<project><modelVersion>4.0.0</modelVersion><groupId>local</groupId><artifactId>tool</artifactId><version>1</version>
<dependencies><dependency><groupId>$2</groupId><artifactId>$3</artifactId><version>$4</version></dependency></dependencies></project>
POM
  mvn --batch-mode --quiet --file "$1/pom.xml" \
    org.apache.maven.plugins:maven-dependency-plugin:3.8.1:copy-dependencies -DoutputDirectory=.
}
