# A crowd used up the budget before any of it got in

**How it showed.** By reading [0940](0940-handshakes-took-a-nodes-cpu.md), and then on a node that had just restarted. Rightful callers came to its bulk port all at once, each from an address of its own.
Like a server, each gave up after 2 s of silence, and it tried again within a second. There was no flood, and yet for seven seconds none got in.

| callers, on a node of 1,100 MiB | the first got in after | the last | tries that failed |
| --- | --- | --- | --- |
| 1,200, before | 7.3 s | 13.5 s | 6,770 |
| 1,200, with the fix | 3.4 s | 8.9 s | 1,955 |
| 600, before | 1.9 s | 4.8 s | 437 |
| 600, with the fix | 1.9 s | 4.6 s | 308 |
| 600 beside a flood from one address, before | 0.7 s | 9.8 s | 894 |
| the same, with the fix | 0.9 s | 9.2 s | 572 |

Each is one run on a busy machine, with all callers on one thread. On the CQL port, whose handshakes cost less, 600 were in after 1.0 s before the fix, and no try failed.

**Cause.** The gate took a connection for begun as soon as it was admitted. So a crowd's hellos, which are the costly turns, stood in one line with the cheap turns that follow, and ahead of all of them.
The hellos used up the budget, which comes back only when somebody authenticates. A full port also counted both as one group, and closed its oldest: those whose hellos had been paid for.

**Fix.** A connection has begun with its first turn. Later turns go before first turns, and those before admissions, each four to one.

**Test.** `StrangerGateTest.ofACrowdTheFirstAuthenticateBeforeTheLastHaveBegun`: all 600 were halfway in at once, and now fewer than 50 are.

**A wrong guess.** With admissions and first turns one to one, and the groups as they were, 600 callers took 28 s on a node of 384 MiB, against 4.6 s: the port kept closing those that it had paid for.

**What stays.** The bulk port does not see that a caller has given up while it waited, and computes its hello all the same. So 0940's "without a flood nobody waits for the budget" holds only for a crowd whose handshakes in flight cost under two seconds.

**Cost.** Under a flood from its own address, a connection is spared from its first turn on, and no longer from its admission. Without TLS the bulk port has no turns, so there it is never spared.

[1042](1042-a-hello-of-a-caller-that-had-gone.md) has since fixed what stayed.
