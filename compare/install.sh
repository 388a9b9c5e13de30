#!/usr/bin/env bash
# Fetches etcd, MongoDB and Cassandra with apt-get, micromamba and mvn into .cache, beside this script.
# With the name of one of them, it fetches only that.
# Nothing is installed system-wide and no service is started.
set -euo pipefail

here=$(cd "$(dirname "$0")" && pwd)
home=$here/.cache
cassandra_version=${CASSANDRA_VERSION:-5.0.9}

mkdir -p "$home/etcd" "$home/cassandra"

only=${1:-}
is_wanted() { [[ -z $only || $only == "$1"* ]]; }

if is_wanted etcd && [[ ! -x $home/etcd/usr/bin/etcd ]]; then
    cd "$home/etcd"
    rm -f ./*.deb
    apt-get download etcd-server || { apt-get update && apt-get download etcd-server; }
    dpkg-deb -x etcd-server_*.deb .
    usr/bin/etcd --version
fi

if is_wanted mongodb && [[ ! -x $home/mongodb/bin/mongod ]]; then
    micromamba create --yes --quiet --prefix "$home/mongodb" --channel conda-forge mongodb=8.3.7
fi

if ! is_wanted cassandra || compgen -G "$home/cassandra/lib/cassandra-all-*.jar" >/dev/null; then
    exit 0
fi

# cassandra-all is the whole server as a jar. Importing
# cassandra-parent pins the transitive versions to those of the release.
cd "$home/cassandra"
cat >pom.xml <<POM
<project>
  <modelVersion>4.0.0</modelVersion>
  <groupId>compare</groupId>
  <artifactId>cassandra-runtime</artifactId>
  <version>1</version>
  <dependencyManagement><dependencies><dependency>
    <groupId>org.apache.cassandra</groupId>
    <artifactId>cassandra-parent</artifactId>
    <version>$cassandra_version</version>
    <type>pom</type>
    <scope>import</scope>
  </dependency></dependencies></dependencyManagement>
  <dependencies><dependency>
    <groupId>org.apache.cassandra</groupId>
    <artifactId>cassandra-all</artifactId>
    <version>$cassandra_version</version>
  </dependency></dependencies>
</project>
POM
rm -rf lib
mvn -B -q dependency:copy-dependencies -DincludeScope=runtime -DoutputDirectory=lib
ls lib/cassandra-all-*.jar
