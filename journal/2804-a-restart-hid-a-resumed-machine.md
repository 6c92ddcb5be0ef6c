# A restart hid a resumed machine (K19)

**Found by** a review, which compared [2547](2547-a-resumed-machine-was-not-found-out.md) with 0.2.0. It was weaker in three ways.

| 0.2.0 | 0.6.0 | now |
| --- | --- | --- |
| Witnesses kept the calls on disk ([0853](0853-a-witness-forgot-the-roll-call.md)) | In memory | In the file `witnessed` |
| Each start asked them | A new run went on from their number | It asks as each replica opens |
| All were called each round | One, at rest | All, once a call breaks, as a resumed machine's connections do |

**Fix.** The numbers are gone. A node tells the positions of its own logs, which a new run reads from its disk. That a log has reached a position stays true, so no late call and no old file can accuse anybody, and the rules against those went too. A machine that has forgotten no entry is left alone.

**Not chosen.** The vectors that followers have anyway. The node writes past those while the one that knows is away.

**What is left.** The moment until a witness answers, which [0842](0842-a-machine-that-is-resumed-with-its-memory.md) shows to have no fix. A process that is restarted within it votes for that round trip too, where 0.2.0 asked first: it had been voting before the restart anyway. The file is not synced, so a witness that loses its power forgets what Linux had not written back.

**Cost.** A call has about 10 bytes for each replica, and a witness overwrites its file up to four times a second. Not measured. Nodes of 0.6.0 and of this release do not witness each other.

**Tests.** `ResumedMachineTest.soItIsIfItsProcessAndAllOfItsWitnessesHaveRestarted` failed before. The other two forge the new call in place of the old. No real machine was resumed.
