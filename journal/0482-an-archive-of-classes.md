# An archive of classes after all

**The problem.** [0306](0306-a-command-that-starts-sooner.md) left `decant doc get` at 0.87 s, against an aim of 0.5. It had put off a class-data archive, because recording one costs a command 2 to 5 s.

**The options**, 11 runs of each in turn, against a local cluster. The machine's 32 cores were busy with other work, so compare only within a column.

| | load 38 | load 22 |
| --- | --- | --- |
| before | 0.88 s (0.72-0.97) | 0.86 (0.69-0.90) |
| a dynamic archive, which leaves out picocli, whose class files are too old | 0.64 (0.48-0.75) | |
| a static archive | 0.55 (0.45-0.66) | 0.53 (0.48-0.64) |
| and the serial collector, with no performance counters | 0.59 (0.47-0.68) | |
| no archive, and the JVM's TLS set up on a second thread while picocli parses | | 0.71 (0.62-0.89) |
| **a static archive and that thread** | | **0.44 (0.40-0.52)** |

**The choice** is the last row. A static archive is made from a list of classes, and writing that list costs a command next to nothing. So the first call on a document that succeeds writes
it, and the launcher builds the archive in the background, under a lock, and renames it into place. Its name is a checksum of the JVM's and the jars' sizes and times.

The first call after a build or an installation is as slow as before, and leaves 30 MB in a cache. With one core the thread gains nothing. The two launchers are now one.
