# A server of 555dafc, stopped up to six times under a crowd of new connections, resets a request that was sent. RELEASE=HEAD is the control.
# expected to fail
set -u -o pipefail
here=$(dirname "$(readlink -f "$0")") dir=$(mktemp -d -t case-an-old-server-resets-XXXX)
unsure() { echo "UNSURE an-old-server-resets: $1"; exit 2; }
trap '"$dir/release/decant" cluster down --dir "$dir/cluster" >/dev/null 2>&1; rm -rf "$dir"' EXIT
unset DECANT_BUILT
mkdir "$dir/release"
git archive "${RELEASE:-555dafc}" | tar -x -C "$dir/release" || unsure "this checkout lacks that commit"
cd "$dir/release" || exit 2
./decant cluster up --dir "$dir/cluster" --sites 1 --nodes 1 --servers 1 --movers 1 --shared-ring --node-heap 384 --frugal >/dev/null ||
  unsure "the cluster did not start"
node "$here/an-old-server-resets.js" "$dir/cluster"
