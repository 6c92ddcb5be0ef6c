# A line that outlasted its overload

**Problem.** The short form of `overload` failed once, on a machine that other work had saturated. The cluster seemed to have recovered after 14 s, and in the next 2 s it refused 238 of 937 requests with 429.

Our reading, from the code and the times alone: a server lets 1,024 scans and batches wait, for 10 s each. Such a line is still there after the overload has ended, and nothing fails until its 10 s are over.

| option | |
| --- | --- |
| call it the machine's fault | The line would outlast an overload on any machine |
| wait only 1 s once a line has not been empty for 10 s | Not built. It would also refuse a steady import with a few calls too many |
| **wait only 1 s while more than 128 are in line** | A burst waits as before, and little is left when an overload ends |

`ResourceBudgetTest` failed before the change and passes with it. The scenario, unchanged, then passed on a quiet machine. That does not prove our reading, since we did not run the old code there. The 128 is not tuned.
