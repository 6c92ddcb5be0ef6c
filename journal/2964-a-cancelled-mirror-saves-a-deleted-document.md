# A cancelled mirror saves a deleted document

**Fixed in [3204](3204-erased-documents-that-were-doubted.md),** and found by the simulator's new check of `doubted/`, in one run. No disk was lost.

**How it showed.** A fill went on after its move's cancel, and gave the mirror a logged row, but never ended. The document was deleted and collected. At the mirror's purge, a node that had just rebooted saved it in `doubted/`.

**The cause,** by reading: only a filled shard makes a voucher (2800), so nothing vouches for that row.

Several stories failed to show it, so it has no test, and no fix was tried.
