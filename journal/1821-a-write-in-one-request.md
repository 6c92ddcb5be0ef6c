# 1821. A write in one request

The Java client reserved a version before each write ([0640](0640-all-tries-of-a-write-have-one-version.md)), which is two requests. All tries are one write only if the client knows the version before any of them can land.

| option | verdict |
| --- | --- |
| A plain first try, and a reservation only after a failure | The first try can land late, or take effect twice |
| The reservation in a `100 Continue` | Still two round trips, and proxies send that by themselves |
| Ask the replicas' logs whether the first try landed | It needs all three |
| **The client derives the version from the site's time, and the server checks it** | Built, and taken out again: see the end |

Answers tell the site's time. The server takes a proposal only if it is above the key's version, so no clock can hide a write. The story `a-client-proposes-its-version` breaks without that check.

1,500 puts to 50 keys took 1,502 requests in place of 3,000. A put took 4.82, 4.79 and 4.57 ms, against 5.53, 5.76 and 5.92.

**The price.** If a first try goes unanswered and the key then has a greater version, nobody can tell whether that came before or after. The call ends as unanswered, where a reservation would have succeeded.
So the client reserves for a minute on a key that it has seen others write, or that two of its own threads write at once. Batches and conditional writes always reserve.

**A wrong answer in the first form.** A slow answer overstates the time, and a proposal was 90 ms ahead. Its try was held up in a proxy, its repeat was refused, and the caller wrote the key again. The try then arrived on time, and undid that write.
The client now uses only answers that came within 40 ms, and fails no sooner than 100 ms. A reservation's answer also gave its version as the time, which can be far ahead, and now gives the time.

**Taken out.** A review by reading then found two more ways to undo an acknowledged write. Neither was reproduced.
A client whose machine slept for under a second proposes an old version, which an earlier failed write then replaces. And if a balancer repeats a proposed PUT, the second server says that it is overtaken, the client takes that for "nothing changed", and writes it anew over a later write.
The first can be narrowed. The second needs either a new assumption about proxies, or `Unanswered` for every overtaken write. The goal was one request *with retries as safe*, and this is not, so every write takes its reservation again. Commits 41eaea01 and 84e7a222 have the code.
