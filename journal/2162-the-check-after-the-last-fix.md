# The check after the last fix

[The last check](2140-the-last-check.md) was played again on 3dbd8274, the last change to the product, by its author's own list. All of it ran side by side on 32 cores, at a load of up to 500, and nothing was repeated.

| what | verdict |
| --- | --- |
| The 75 outside scripts of earlier bugs | all ok |
| The outside checker: `rings` 36328, `three` 669810, `wide` 624978, `small` 485699 | ok, and its control failed as it must |
| The storms: plain, collecting, among racks, and the full one over TLS | ok |
| Faults amid large fills; collecting in twelve parts; calls and machines to the letter | ok |
| A rolling restart from 321ddb68 | ok |
| A fresh clone on two cores: the demo after its build, and `mvn verify` | ok, in 51 s and 7:48 |
| Seeds 1 to 300 | ok |
| New seeds, 2000001 to 2002000 | **four failed** |

## The four seeds

Each is a stall, four minutes after the last fault, and none reports a wrong answer. Nobody has looked for their causes. They replay on 3dbd8274 with `lab sim --seeds N --trace`, and shift with any change.

| seed | what did not end |
| --- | --- |
| 2000729 | A move stays at `copied`, waiting for the sites to be compared |
| 2000953 | A server does not learn which sites remain after a retirement |
| 2001232 | A replica's join waits for a node that times out |
| 2001506 | A repair |

## Found by reading

| fault | now |
| --- | --- |
| After a collection, a key's mere claim let a restore bring back its deleted document | Reproduced and fixed |
| An erasure also wiped the logs of later copies, and a feed missed a patch | Reproduced and fixed |
| Two new fields had tags that 0.3.0 refuses, which would have stalled a rolling restart | Renumbered. The restart had passed twice with them, so that case is too weak to show it |
| If a table collects twice, and the middle copy kept a marker and is purged first, the first move can show `erased` while that copy's log has the key | **Open,** and not reproduced. `Erasures.check` should record `KEPT` if its target is gone and a later order collects. The manual says to go by the later move |

## Still owed

10,000 clean seeds, both soaks at their full size, and [21 of the long scenarios](2100-the-long-scenarios-on-five-cores.md). One such cluster takes five cores and 20 GB, so they need the machine to themselves for hours.
