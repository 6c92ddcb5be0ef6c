# An old disk that came back with its old marker

**How it showed.** By reading, and then in case `old-volume-and-run-folder`. A node's data and its `run.dir` are put back together with no reboot, as a container's volumes may be. The two agree, so the disk was intact.

**Cause.** Only an unproven node asked its witnesses.

**Fix.** An intact node asks them too, and waits up to a second before it answers reads. If one has seen a later disk, then or later, the node starts again as damaged.

**Test.** Case `old-volume-and-run-folder`.

**Cost.** A start takes up to a second longer while a witness is out of reach.

**What is left** (but see 0761). If no witness that knows better answers in that second, the node votes until one does. To wait for them would keep every restarted node down in a cut.
A machine that is resumed with its memory never starts at all, and is still not noticed.
