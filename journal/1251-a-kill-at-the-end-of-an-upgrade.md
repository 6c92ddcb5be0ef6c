# A kill at the very end of an upgrade kept a node shut

**How it showed.** An outside tester of the fix of [1091](1091-a-restart-within-an-upgrade-kept-a-node-shut.md) found it. A node that was killed just as its file `upgraded` appeared then waited for a word that no server or mover of 555dafc gives. No answer was wrong.

**Cause.** That file was made some 9 ms before the first beat that proves the disk. In between, the disk was upgraded but unproven.

**Fix.** The file is made after that beat, and still before the node opens. A kill between the two leaves a proven disk, whose next start makes the file.

**Test.** The case `by-hand/restart-within-the-upgrade`, which needs a built tree of 555dafc. It failed twice of two before, and again when the fix alone was taken out later. A run with the fix just after that proved nothing: the machine was so loaded that the node had not begun to start within its 60 s. No unit test covers the order.

**Cost.** None.
