# The demo, and the commands of the README and of the tutorial as they stand there. Only the folder and the address are this run's own.
# Each command must succeed, or end with 4 where it has a --timeout, and each `doc get` must print what the page shows.
set -uo pipefail
name=by-hand/the-first-pages-to-the-letter dir=$(mktemp -d -t case-first-pages-XXXX)
trap './decant cluster down --dir "$dir/decant" >/dev/null 2>&1; rm -rf "${dir:?}"' EXIT
trap 'exit 2' TERM
fail() { echo "FAIL $name: $1"; exit 1; }

play() {
  sed -E -e "s|/tmp/|$dir/|g" -e 's|.* --timeout .*|& \&\& exit 1 \|\| test $? = 4|' \
    -e 's|http://127[0-9.:]+|$(node -p "require(process.argv[1]).processes.find(p => p.role == process.argv[2]).url" $DECANT_DIR/cluster.json server)|' >"$dir/page.sh"
  bash -euxo pipefail "$dir/page.sh" </dev/null | tee "$dir/printed" || fail "a command of $1 failed"
  rm -rf "${dir:?}/decant"
}

./decant demo || fail "the demo ended with $?"
sed -n '/^    export DECANT_DIR/,/^$/s/^    //p' README.md | play README.md || exit
grep -qF '{"stars": 5}' "$dir/printed" || fail "the README's document was not printed"
sed -n 's/^    \$ //p' docs/tutorial.md | play docs/tutorial.md || exit
while read -r shown; do
  grep -qF "$shown" "$dir/printed" || fail "the tutorial shows $shown, which was not printed"
done < <(sed -n 's/^    \({.*}\)$/\1/p' docs/tutorial.md)
echo "ok $name"
