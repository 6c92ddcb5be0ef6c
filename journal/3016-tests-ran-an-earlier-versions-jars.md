# Tests ran an earlier version's jars

A full run in a checkout that had once built 0.5.0 failed five cases, with symptoms of that release. `./decant` put every jar in `target/` on its class path, the older first. It deleted those only when it built, which it does not do under the tests.

**Fix.** It takes only the jars of the pom's version. So do the three cases that copy the jars. `LauncherTest` failed with the old script.
