# A wait that counted a retired site

**How it showed.** Case `wait-never-ends-after-retirement`: `move watch` and `--wait` went on until the old copy expired, though every remaining site had promoted the move.

**Cause.** The client took the sites from the move's timeline, where a retired one still has its earlier steps.

**Fix.** A move says which `sites` it waits for, and the client asks whether each of those has promoted it. With a server of an earlier release it goes by the timeline, as before.

**Test.** `MoveTest`, in `client`.

**Cost.** A new field in a move's JSON.
