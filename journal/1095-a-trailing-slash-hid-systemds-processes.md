# A trailing slash hid systemd's processes

**How it showed.** An outside tester of the fix of [1063](1063-control-did-not-see-systemds-processes.md) found it, in the case `trailing-slash-hides-systemds-processes`. With `config: /etc/decant/`, `control status` called a running node dead, and `go-on` failed.

**Cause.** The script looked for the path with its doubled slash, and the unit has it without.

**Fix.** It looks for both, since a process that it started itself has the first.

**Test.** `ControlScriptTest.soItDoesIfThePathEndsInASlash`, which failed before. **Cost.** None.
