# A kept folder was deleted

**Found by** an outside test: a folder that had been logged as `remains-kept` was later gone.

**Cause.** Only `Salvage` deletes from `aside/`. The deletion of a replaced or unused replica leaves that alone. But "kept" was only in memory, so each run of the replica judged the folder anew. It could find that the neighbours had heard more since, or not yet know that the replica was replaced. The runbook leaves such a folder to the operator, who may be copying it. No lost write was shown, and the outside run was not traced.

**Fix.** A run takes the folder's mark `spare` away before it logs `remains-kept`. A later run then deletes it only if it could read and carry all of it, as when a disk's errors have passed.

**Cost.** A restart no longer frees an erasure that waits for such a folder. One that an earlier release has kept is judged once more.

**Test.** The story `a-kept-folder-outlasts-a-restart`, which failed before.
