# A group on two removed nodes waited for an operator (K48)

**Found by** a review ([2060](2060-a-gone-node-is-passed-over-on-evidence.md)).

**Cause.** A gone node is passed over if both neighbours have never met it, since one may have lost its disk. With two gone there is only one.

**Fix.** One will do if it cannot have forgotten: its process had read its list of groups before this one was on it, and has opened the replica only once. As before, the gone nodes must have been found to hold nothing.

**What is left.** If the third has restarted since it heard of the group, only its disk could speak, which may be an old one. That still waits for `node give-up`.

**Cost.** A flag in each report.

**Tests.** `OldDisksTest.aGroupThatWasFounded…` was expected to fail, and passes. Its variant with a restart is expected to fail.
