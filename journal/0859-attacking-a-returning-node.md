# Attacking a returning node

By a reviewer who wrote none of 0840 to 0845.

**Broke, and fixed.** Both folders from after the last beat (0850), a note on a full `run.dir` (0851), and witnesses that restart (0853). Two more wrong answers had no test, and stay open (0852).

**Held, on real nodes.** One run, on two sites of three that 555dafc had made and written to:

| step | result |
| --- | --- |
| one node is killed and upgraded while its site is cut off | ready in under 10 s |
| all are killed, and one of each site starts on this release | it waits, and its log names the neighbour |
| the other four start | all ready after 19 s, though both sites pull from each other. No document is missing |
| one node is paused for 70 s in a lag of 30 s, and then another is killed | that one is intact, and the roll call accuses nobody |

**Held, by reading.**

- An honest run's call is never below its witness's number, as that can only be one of its own calls, or one that its first answer covered. Only a clock that was set back, with a late call or a witness's old disk, costs a catch-up.
- Without `/dev/shm`, or with one that is full, unwritable or swept, a node catches up at each start, and is never wrong. Two clusters that share a marker's name cost each other catch-ups, and no answer.
- The note of 0844 follows the sync, so a loss of power cannot leave it ahead. Its lock is held over no call.

**Costs that stand, and are now in the guides.** A stopped cluster of 555dafc cannot be upgraded one node at a time, waiting for each, nor a site beside a dead node. To believe the folders of that release is the bug of 0840, for volumes from before the upgrade.
`RemoveIPC` sweeps the markers of a user who is not a system user. Markers stay until a reboot, 4 KiB each: nothing can tell that one of another container is no longer needed.
One dead node in another site holds up a site that has rebooted (0841). It may hold the only copy of a write, so most of that site is not enough.

**The arguments.** That of 0842 is sound. Those of 0845 are by reading only, as it says; no flaw was found in them.
0827 says that no mover can make up for a stock catalog, and 0843 does so, by its connections, which the simulator lacks. The known issue now says what is left.

**The changed tests.**

| test | verdict |
| --- | --- |
| `withoutTheMemoryTheTwoFilesProveNothing` | right: the old one demanded the bug |
| `withoutAnyOneRule…`, without `GENERATIONS` | as strict. It checks that the simulation sees each rule, and hiding that one is now run against the promise itself |
| `aMachineThatIsResumedFrom…` | stricter in what it asserts. The minute before the resume leaves out a snapshot from the last moment, which now has its own test |

**Not tried.** One node a site, a real `RemoveIPC`, a real container, a hung `run.dir`, and a real machine's snapshot.
