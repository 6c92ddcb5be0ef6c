# A node that was started twice

**How it showed.** Case `node-started-twice`: each running node's command was given once more. The second process failed only at its port, by when it had replayed and deleted
the commit log that the first was writing. Writes were acknowledged into the deleted file, and a kill lost all 200.

**Cause.** Nothing kept two processes off one data folder.

**Fix.** Before it looks at anything, a node takes `flock` on its data folder and on its `run.dir` (`FolderLock`). The lock is on the folders and not on a file in them:
a new file would make a disk of the last release look altered, and would go when somebody empties the folder. A node that starts again in its own process lets go of it, as of every descriptor.

**Test.** `NodeMainTest.aSecondStartOnADataFolderInUseChangesNothing`.

**Cost.** A second start waits 10 s before it ends, since a process that was just killed may still hold the lock. A running node of the last release holds no lock.
