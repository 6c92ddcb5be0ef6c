# A warning of the JVM failed a test

**How it showed.** `ProcessRestartTest` failed once on a busy machine: its program's output had a third line, "Cannot use file /tmp/hsperfdata_… because it is locked by another process".

**Cause.** A JVM that starts locks the others' files of counters for a moment, to see which are stale. One that starts just then warns on its standard output. `decant` itself turns those warnings off.

**Fix.** The test's program runs without that file. Its assertions are the same.
