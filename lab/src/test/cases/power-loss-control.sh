# Shows that `power-loss` can fail: if the write-ahead logs are synced only now and then, it must find acknowledged writes gone.
# A loss of power may come just after some other sync, so it has six tries.
# needs: loop perl gcc
said=$(CONTROL=1 ROUNDS=3 "$(dirname "$0")/run" power-loss 2>&1)
status=$?
sed 's/^/  /' <<<"$said"
if [ $status = 1 ] && grep -q '^FAIL .* are gone there' <<<"$said"; then
  rm -rf "$(sed -n 's/^the logs are in //p' <<<"$said")"
  echo "ok power-loss-control"
elif [ $status = 0 ]; then
  echo "FAIL power-loss-control: nodes that do not sync lost nothing, so power-loss proves nothing"
  exit 1
else
  echo "UNSURE power-loss-control: it never got to compare the writes: $(grep -E '^(UNSURE|FAIL) ' <<<"$said" | tail -n 1)"
  exit 2
fi
