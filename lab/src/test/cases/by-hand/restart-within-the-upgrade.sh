#!/usr/bin/env bash
# OLD is a built tree of 555dafc. Run it in a checkout of the release to test.
set -u
here=$(dirname "$(readlink -f "$0")") dir=$(mktemp -d -t case-upgrade-XXXX) old=${OLD:?a built tree of 555dafc}
trap './decant cluster down --dir "$dir" >/dev/null 2>&1; cp -r "$dir/logs" "$dir.logs"; rm -rf "$dir" "$dir.java"' EXIT
"$old/decant" cluster up --dir "$dir" --sites 3 --nodes 1 --servers 1 --movers 1 --node-heap 384 --frugal >/dev/null || { echo "UNSURE no cluster"; exit 2; }
cat >"$dir.java" <<J
public class Install { public static void main(String[] a) { dev.decant.cluster.LocalCluster.attach(java.nio.file.Path.of(a[0])).installThisRelease(
  new dev.decant.cluster.ClusterShape().sites(3).nodes(1).servers(1).movers(1).frugal(true).nodeHeapMiB(384)); System.exit(0); } }
J
java -cp "$(ls "$PWD"/*/target/decant-*[0-9].jar | grep -v /node/ | tr '\n' :)$PWD/cli/target/lib/*" "$dir.java" "$dir" || { echo "UNSURE not installed"; exit 2; }
node "$here/lib-upgrade-steps.js" "$dir"
