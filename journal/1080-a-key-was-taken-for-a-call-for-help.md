# A key was taken for a call for help

**How it showed.** An outside tester of the clients found it, in the case `key-taken-for-help`. `decant doc put T -Vx3Qk9 '{}'` printed the program's version, stored nothing, and exited with 0. So did `delete`, and `get` gave that text as the document. One random Base64url id in 2,048 begins with `-h` or `-V`.

**Cause.** Every verb inherits both options, the parser reads such a key as a cluster of them, and once help is asked for it drops all errors.

**Fix.** Help or the version beside an argument is a usage error, which says to put `--` before the key. A key always follows a table's name, so this covers the bare `-h` too, which a ban on clusters would not. A second outside tester found that `backup -hot` still exited with 0, so letters that follow the option count too.

**Test.** Five rows of `UsageTest.aMistakeSaysWhatToChange`, which failed before, and one for `backup`.

**Cost.** `decant move start reviews --help` now names the command that shows the help, and does not show it.
