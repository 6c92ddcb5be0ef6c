# Shows that `power-loss` can fail: if the write-ahead logs are synced only now and then, it must find acknowledged writes gone.
# A loss of power may come just after some other sync, so it has six tries.
# Such nodes may also lose a whole shard. Reads are then rightly refused, which shows no lost write, so it begins anew.
# needs: loop perl gcc
for _ in 1 2 3; do
  said=$(CONTROL=1 ROUNDS=3 "$(dirname "$0")/run" power-loss 2>&1)
  status=$?
  sed 's/^/  /' <<<"$said"
  logs=$(sed -n 's/^the logs are in //p' <<<"$said")
  [ $status = 2 ] && grep -q '^UNSURE .* fails reads' <<<"$said" || break
done
if [ $status = 1 ] && grep -q '^FAIL .* are gone there' <<<"$said"; then
  rm -rf "$logs"
  echo "ok power-loss-control"
elif [ $status = 0 ]; then
  echo "FAIL power-loss-control: nodes that do not sync lost nothing, so power-loss proves nothing"
  exit 1
else
  echo "UNSURE power-loss-control: it never got to compare the writes"
  exit 2
fi
