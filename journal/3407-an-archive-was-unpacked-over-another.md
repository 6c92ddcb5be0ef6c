# An archive was unpacked over another

**Found by** an outside test. The manual's `tar` over an installed 0.5.0 left both releases' jars in `lib/`, and every restarted process died of `NoSuchMethodError`.

**Fix.** The manual's command deletes `lib/` first. `decant` and `control` refuse a folder with two releases, and say what to do. The systemd unit has no such check.

A class path that names each jar would run in such a folder too, but would tie every rendered file to one release.

**Cost.** None.

**Test.** `LauncherTest.aReleaseThatWasUnpackedOverAnotherSaysSo`, which failed before. `ControlScriptTest` has the same for `control`, and fails without its check.
