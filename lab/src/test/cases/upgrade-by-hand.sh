# A rendered installation with TLS and passwords, and a retired site, is upgraded as docs/upgrading.md says, under checked traffic.
# The operator does only what the command asks for, and loses another site halfway. lib-upgrade-by-hand.js plays it.
set -u
dir=$(mktemp -d -t case-upgrade-by-hand-XXXX)
finish() {
  local status=$? pid
  for pid in $(cat "$dir"/state/*.pid 2>/dev/null); do
    grep -qaF "@$dir/" "/proc/$pid/cmdline" 2>/dev/null && kill -KILL "$pid" && tail --pid="$pid" -s 0.1 -f /dev/null
  done
  if [ $status != 0 ]; then cp -r "$dir/logs" "$dir.logs" && echo "the logs are in $dir.logs" >&2; fi
  rm -rf "${dir:?}"
}
trap finish EXIT
trap 'exit 2' TERM
old=$(lab/earlier-release 8daf97dd) && ./decant --version >/dev/null || { echo "UNSURE upgrade-by-hand: a release did not build"; exit 2; }

# Each release as its archive would unpack.
mkdir -p "$dir"/{opt-old/lib/node,opt-new/lib}
ln -s "$old"/*/target/decant-*[0-9].jar "$old"/cli/target/lib/* "$dir/opt-old/lib/" 2>/dev/null
rm "$dir"/opt-old/lib/decant-node-*
ln -s "$old"/{protocol,os,budget,bulk,node}/target/decant-*[0-9].jar "$old"/node/target/lib/* "$dir/opt-old/lib/node/" 2>/dev/null
ln -s "$PWD"/*/target/decant-*-"$(./decant --version | cut -d' ' -f2)".jar "$PWD"/cli/target/lib/* "$dir/opt-new/lib/" 2>/dev/null

# topology NODE_NUMBER RELEASE RING
topology() {
  cat <<END
name: test
lease: 6s
placements: {hot: main, cold: main}
catalogRing: main
sizes: {main: {heapMiB: 384, cores: 2, frugal: true}, server: {heapMiB: 192, cores: 2, frugal: true}, mover: {heapMiB: 256, cores: 2, frugal: true}}
paths: {release: $dir/opt-$2, config: $dir/conf-$2, data: $dir/data-$2, state: $dir/state, logs: $dir/logs}
sites:
END
  local n=0 site
  for site in east west north south; do
    echo "  $site: {rings: {$3: [$net.$((n + $1))]}, servers: {hosts: [$net.$((n + 3)), $net.$((n + 4))]}, movers: {hosts: [$net.$((n + 5))]}}"
    n=$((n + 10))
  done
}
net=127.$((16 + RANDOM % 239)).$((RANDOM % 256))
topology 1 old main >"$dir/old.yaml"
# The new ring has another name, as one that replaces a stock ring may.
topology 2 new fresh | sed 's/\bmain\b/fresh/g' >"$dir/new.yaml"
"$old/decant" deploy render "$dir/old.yaml" --out "$dir/old" >/dev/null 2>&1 || { echo "UNSURE upgrade-by-hand: no render"; exit 2; }
cp "$dir/old/cluster.json" "$dir/"
NODE_EXTRA_CA_CERTS=$dir/old/secrets/ca.pem node "$(dirname "$0")/lib-upgrade-by-hand.js" "$dir"
