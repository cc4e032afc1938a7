#!/bin/sh
# Generates the Java and Objective-C bindings of the mobile package, and fails if gobind skips a
# declaration. It works in a temporary module, so that x/mobile is no dependency of liverelay.
# With --run-kotlin, it also plays the demo show through mobile/android and the Kotlin code of docs/sdk.md on a
# desktop JVM, with the fake Android classes of scripts/desktop-jvm.
# That needs Linux, a C compiler, curl, jq, kotlinc and JAVA_HOME.
# Usage, from the repository root: scripts/check-bindings.sh [--run-kotlin]
set -eu
module=github.com/liverelay/liverelay
repository=$PWD
output_directory=$(mktemp -d)
trap 'rm -rf "$output_directory"' EXIT
cp go.mod go.sum "$output_directory"
cd "$output_directory"
go mod edit -module bindings -require "$module@v0.0.0" -replace "$module=$repository"
go get -tool golang.org/x/mobile/cmd/gobind@v0.0.0-20261011034528-197770444867
go tool gobind -lang=java,objc -outdir . "$module/mobile"
if grep skipped java/mobile/*.java src/gobind/Mobile.objc.h; then
  exit 1
fi
grep MobileStartPlayer src/gobind/Mobile.objc.h
grep startPlayer java/mobile/Mobile.java
[ "${1:-}" = --run-kotlin ] || exit 0

stubs=$repository/scripts/desktop-jvm
go tool gobind -lang=go,java -outdir jni "$module/mobile"
# The JNI code differs from a desktop's only in its build constraints, its libraries and one pointer type.
for file in jni/src/gobind/*_android.go jni/src/gobind/*_android.c; do
  sed '/^\/\/go:build/d; /^\/\/ +build/d; s/-landroid//; s/-llog//; s/Thread(jvm, /&(void **)/' \
    "$file" > "${file%_android.*}_linux.${file##*.}"
done
CGO_ENABLED=1 CGO_CFLAGS="-D__GOBIND_ANDROID__ -I$stubs -I$JAVA_HOME/include -I$JAVA_HOME/include/linux" \
  go build -buildmode=c-shared -o libgojni.so ./jni/src/gobind
javac -d classes jni/java/*/*.java "$stubs"/android/*/*.java
sed -n '/^```kotlin/,/^```$/{/^```/!p; /^```$/q}' "$repository/docs/sdk.md" > sample.txt
sed '/The sample goes here/r sample.txt' "$stubs/Main.kt" > Main.kt
kotlinc Main.kt "$repository"/mobile/android/*.kt -cp classes -include-runtime -d sample.jar

go build -C "$repository" -o "$PWD/liverelay" ./cmd/liverelay
./liverelay dev --state-dir state > dev.log 2>&1 &
cluster_pid=$!
trap 'kill "$cluster_pid"; wait; rm -rf "$output_directory"' EXIT
timeout 60 sh -c 'until [ -f state/cluster.json ]; do sleep 0.2; done'
java -Djava.library.path=. -cp classes:sample.jar MainKt "$(jq -r .gateway_url state/cluster.json)" \
  "$(./liverelay token --key state/token.key --show demo --role viewer)" "$stubs/kill-serving-relay.sh"
