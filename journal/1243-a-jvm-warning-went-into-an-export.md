# A JVM's warning went into an export

**How it showed.** An outside tester found it, in the case `export-begins-with-a-jvm-warning`. Two containers with one `/tmp` made the JVM warn, and `decant doc export T > file` had that as its first line, with exit code 0.

**Cause.** The JVM logs to stdout, and the launcher turned that off only for the short commands.

**Fix.** It is off for all, and the long ones send warnings to stderr.

**Test.** `LauncherTest`, which failed before.

**Cost.** None.
