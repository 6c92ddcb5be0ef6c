# An export replaced a link or a pipe

**How it showed.** An outside tester of the clients read it. `doc export T FILE` renames its finished file to `FILE`. So it took the place of a link, a pipe or a device, and ended with 0 though nothing had reached what was behind that.

**Fix.** `PartialFile` refuses a name that is taken by anything but a plain file, before it writes. Following the link was not chosen: behind `/dev/stdout` there may be a file that the shell is appending to.

**Test.** `PartialFileTest.onlyAPlainFileIsReplaced`, which failed before.

**Cost.** To export through a link or a pipe, redirect the standard output.
