# Old volumes in a new container passed for a plain restart

**How it showed.** Cases `old-volumes-in-a-new-container` (200 acknowledged documents were 404) and `old-disk-hears-a-retired-site` (a retired site's writes crossed, 0752). In both, a node's data and its `run.dir` are put back together, and its `/dev/shm` is a new one.

**Cause.** The marker in the machine's memory could condemn a disk, but a disk needed none to be intact. 0761 held that such a start cannot be told from a plain restart. It can: a plain restart finds that marker.

**Fix.** A disk is intact only if the memory agrees. Without it the disk is unproven, as after a reboot: the node catches up, and is shut to other sites until it is sure of its fence. A killed node still needs nobody's leave to return, also in a cut.

The memory is a file, and could be copied along with the folders. So it ends with its own change time, which no copy keeps. Writes through a mapping of `tmpfs` move that time only once. If a kernel should move it later, that costs a catch-up and no answer.

**Tests.** Both cases, now plain ones, and `MachineMemoryTest`. `DiskContinuityMarkerTest.withoutTheMemoryTheTwoFilesProveNothing` replaces `aDiskIsIntactThoughTheMemoryIsGone`, which demanded the bug.

**Cost.** A node catches up at every start in a new container, unless its `/dev/shm` outlives that. So does each node once in an upgrade: an earlier release leaves no such marker, and to believe its folders would keep the hole open. A ring's nodes in one site must then all be up.

**What is left.** The marker itself can be old: in a snapshot with memory, or in a container that was kept while the node ran in another. Then only witnesses can tell: see 0842.
