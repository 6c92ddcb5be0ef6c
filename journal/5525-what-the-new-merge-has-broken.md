# What the new merge has broken, and why it stays

An outside test of [5400](5400-an-earlier-write-never-erases-a-later-one.md) found four results that 0.7.0 did not give. Each is open, and has a case in `by-hand/` that is expected to fail.

| what | its trigger | its cause |
| --- | --- | --- |
| A conditional patch shows on a text that its condition excluded | Another site's plain put crosses it | A conditional patch lasts like any other |
| A patch undoes what a crossing put had changed within one top-level field | The same | A patch stores the field's whole new value |
| A key that is patched 20 times a second cannot be put or deleted from 100 ms away | Plain use | A reserved write may rise by only 50 ms |
| A first patch gets 503 without a mover, and waits 11 s beside a dead server | One fault | Only movers shake hands |

**Why the rules stay.** Without them, the same crossing erases the acknowledged patch altogether, a cut erases all of the home's writes to such a key, and so does one paused server. That is worse.

**The quick fixes that fail,** by argument only:

- A conditional patch could take a new root with the whole document. That erases other sites' crossing patches of other fields, which merge today.
- It could stop lasting. Then an earlier put erases it again.
- An overtaken write could be stamped in its round. Then a try that was given up erases later writes.

**To try.** Give a root a second stamp, above which patches stay, so that a conditional patch can beat the put and keep the other patches. Store a field's merge patch beside its value. Let a server open the rounds itself once the fact has stood for a lease.

`lib-record-check.js` takes a nested value of any other put under a patch, and so excuses the second row. That must go with the fix.
