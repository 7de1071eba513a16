#!/usr/bin/env bash
# Lints and builds the Java client with Debian's libraries, and installs it in a folder with the two programs that the conformance suite runs.
set -euo pipefail
out=$(realpath "$1")
cd "$(dirname "$0")/.."

checkstyle -c checkstyle.xml src conformance
mkdir -p "$out/build/clients/java"
cp -r pom.xml src "$out/build/clients/java"
cp -r ../../proto "$out/build"
cp -rs /usr/share/maven-repo "$out/repository"
mvn --offline --quiet --batch-mode --file "$out/build/clients/java" -Dmaven.repo.local="$out/repository" -Ddebian -Dmaven.compiler.failOnWarning install
rm -r "$out/build"

jars=("$out"/repository/tally/tally-client/*/*.jar /usr/share/java/{protobuf,gson,bcprov}.jar)
path=$(IFS=: && echo "${jars[*]}")
javac -Xlint:all,-path -Werror -cp "$path" -d "$out/classes" conformance/*.java
printf '#!/bin/bash\nexec java -cp %q Driver\n' "$path:$out/classes" >"$out/driver"
printf '#!/bin/bash\nexec java -cp %q "$@"\n' "$path" >"$out/run"
chmod +x "$out/driver" "$out/run"
