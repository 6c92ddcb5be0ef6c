# A killed command went on writing

**How it showed.** An outside tester found it, in the case `killed-put-goes-on`. A script killed a `decant doc put` that hung on a paused server, and wrote a new value. Seconds later the old one was back, with a greater version, for 4 of 4 keys.

**Cause.** Until it had an archive of its classes, the launcher ran the JVM as a child, to make the archive afterwards. The signal ended only the shell.

**Fix.** The launcher always becomes the JVM. A process in the background waits for its end, and makes the archive if the call got an answer.

**Test.** `LauncherTest`, which failed before.

**Cost.** None.
