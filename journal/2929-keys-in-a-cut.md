# Idempotency keys in a cut have no fix (K22, W17, W32)

**Found by** reviews. Take a cut, and two runs. In one, west refuses a call with a key. In the other it never gets that call. Then east gets the call. East has seen the same in both runs, so it gives both the same answer.
If it obeys, a refused call takes effect in the first run. If it does not, a valid call fails in the second. So no design both takes every keyed call in a cut and keeps every refusal.

- **A move** is taken (K22). That loses no data, and can be cancelled. Voiding it after the healing would take back east's acknowledged order instead. `KeysInACutTest` shows it, and is expected to fail.
- **A creation under a used name, and some deletions,** get 503 (W17, W32), since obeying could bring back a deleted table or end a new one. Without a key they are taken. The runbook said that all are, and now agrees with the API.

W17's other half is a table that shows no primary after its site's catalog has lost its disks. The promotion is written again once the other sites' confirmations are back. Until then no disk of the site says that the table was ready.
