# A folder that hid its end passed for an older one

**Found by** a review ([2805](2805-a-spare-folder-hid-a-last-copy.md)).

**How it showed.** A lost site's write had reached one replica, whose newest files were then damaged. The rest was whole, so the folder was deleted.

**Cause.** Its logs were judged by what could be read of them. One damaged batch at the end of a write-ahead log hides a write's row, its entry and the log's end together.

**Fix.** A folder says whether its damage could do that: it is in a write-ahead log, or in two files. Such a one is treated like one that shows no log. It goes once every other site answers, and is kept if the group has lost a site or two disks.

**Cost.** More folders take their room throughout a cut, and wait for an operator after a retirement.

**Tests.** The story `a-folder-that-hides-its-end-outlasts-a-lost-site` failed before. `RemainsTest` checks real files.
