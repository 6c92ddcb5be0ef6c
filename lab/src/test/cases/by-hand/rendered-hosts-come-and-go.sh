# A rendered installation with TLS, whose hosts have names, swaps a storage host and gets a second site. The operator runs only
# what `deploy render` and the manual say. The site is added with a PUT that has no body. Only Java resolves the names.
# A stand-in for systemd-notify shows that the new site's nodes say "started" only once they vote.
set -uo pipefail
name=by-hand/rendered-hosts-come-and-go dir=$(mktemp -d -t case-rendered-hosts-XXXX) net=127.$((16 + RANDOM % 239)).$((RANDOM % 256))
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
./decant --version >/dev/null || { echo "UNSURE $name: it did not build"; exit 2; }
mkdir -p "$dir"/{opt/lib,conf}
ln -s "$PWD"/*/target/decant-*-"$(./decant --version | cut -d' ' -f2)".jar "$PWD"/cli/target/lib/* "$dir/opt/lib/" 2>/dev/null
for n in {1..7}; do echo "$net.$n db$n.example"; done >"$dir/hosts"
echo "127.0.0.1 localhost $HOSTNAME" >>"$dir/hosts"
export JAVA_TOOL_OPTIONS=-Djdk.net.hosts.file=$dir/hosts DECANT_DIR=$dir/rendered

must() { "$@" >"$dir/said" 2>&1 || { cat "$dir/said"; echo "FAIL $name: $*"; exit 1; }; }
soon() { local end=$((SECONDS + 180)); until "$@"; do ((SECONDS < end)) || return 1; sleep 1; done; }
control() { for n in $1; do "$dir/conf/control-$n" "${@:2}" || return 1; done; }
reads() { ./decant doc get t "$2" --site "$1" | grep -F "$3"; }
sites() { ./decant site list | grep -E "$1"; }
site() { echo "  $1: {rings: {main: [\"db{$2}.example\"]}, servers: {hosts: [db$3.example]}, movers: {hosts: [db$3.example]}}"; }
render() {
  cat >"$dir/topology.yaml" <<END
name: test
lease: 6s
placements: {hot: main, cold: main}
catalogRing: main
sizes: {main: {heapMiB: 256, cores: 2, frugal: true}, server: {heapMiB: 192, cores: 2, frugal: true}, mover: {heapMiB: 192, cores: 2, frugal: true}}
paths: {release: $dir/opt, config: $dir/conf, data: $dir/data, state: $dir/state, logs: $dir/logs}
${cluster:-}
sites:
$1
END
  must ./decant deploy render "$dir/topology.yaml" --out "$dir/rendered"
  advice=$(sed -n 's/.*once it runs: //p' "$dir/said")
  cp -r "$dir"/rendered/hosts/*/*-* "$dir/conf/"
  for n in {1..7}; do cp "$dir/rendered/hosts/db$n.example/control" "$dir/conf/control-$n" 2>/dev/null; done
}

render "$(site east 1..3 2)"
must control "1 2 3" start storage
must ./decant init --config "$dir/conf/east-mover-1/config.json"
cluster=$(grep -o 'cluster: .*' "$dir/said")
render "$(site east 1..3 2)"
must control 2 start
must soon ./decant table create t --placement hot
must ./decant doc put t first '{"n":1}'

render "$(site east 2..4 2)"
must control 4 start
must ./$advice --wait
must ./decant node drain east-main-1 --wait
must ./decant node remove east-main-1 --yes --wait
must control 1 stop
must reads east first '{"n":1}'

render "$(site east 2..4 2; site west 5..7 5)"
mkdir "$dir/bin" && printf '#!/bin/sh\necho "$@" >>"$NOTIFY_SOCKET"\n' | install /dev/stdin "$dir/bin/systemd-notify"
PATH=$dir/bin:$PATH NOTIFY_SOCKET=$dir/started must control "5 6 7" start
must soon ./$advice --dry-run
must test ! -e "$dir/started"
must curl -sS --fail-with-body --noproxy '*' -X PUT --resolve "db2.example:8080:$net.2" --cacert "$dir/rendered/secrets/ca.pem" \
  -H "Authorization: Bearer $(cat "$dir/rendered/secrets/token")" https://db2.example:8080/v1/sites/west
must soon sites 'west +active'
must ./$advice --wait
must test "$(grep -cxe --ready "$dir/started")" = 3
must soon reads west first '{"n":1}'
must ./decant doc put t second '{"n":2}' --site west

# The old site's processes start on the files that list the new one.
must control 2 stop
must control 2 start
must soon reads east second '{"n":2}'
must ./decant move start t --placement cold --wait
must reads west first '{"n":1}'
must reads east second '{"n":2}'
echo "ok $name"
