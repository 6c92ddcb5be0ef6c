# An export opened a private file

An outside test exported into a file of mode 600, which then had 644.

**Cause.** The new file was made under the umask and renamed over the old one.

**Fix.** `PartialFile` creates the heir of a file private, and gives it the old one's group, owner and mode before the first byte. If the user may not give it that group, the group gets no access. Java cannot read a POSIX access list, so one is not carried over.

**Cost.** None.

**Test.** Without the fix this fails: `PartialFileTest.aFileKeepsItsModeEvenWhileItIsWritten`.
