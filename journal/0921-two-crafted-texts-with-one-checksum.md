# Two crafted texts with one checksum

**How it showed.** Left by [0642](0642-two-texts-with-one-version.md), as `DocumentWritesTest.nodesTellApartTwoTexts…`. Two restore ops race, with one key and version and with two texts of the same CRC-32C.
Every comparison among nodes then took them for one row, so replicas, sites or a move's copies could stay apart.

**Cause.** Stamps, fingerprints and digests let the checksum stand for the text. Only a restore lets its caller choose both the version and the text, and so the checksum too.

**Fix.** A restored row is a new kind of cell, with 8 random bytes before its text. The checksum covers them, so the caller no longer has a say in it. A repeat that finds its row stores that same cell.

| option | why not |
| --- | --- |
| Nodes hash each text for their stamps and digests | Every move and repair would pay for it, and five bulk calls would change |
| A digest of the text in the cell | It would have to go into stamps and digests too, or two texts could again be sought offline |

Two such texts that race still get one checksum once in 2^32 races, which nobody can influence. That is the chance that a row's checksum misses damage.

**Tests.** `DocumentWritesTest.nodesTellApartTwoTexts…` finds two texts of one checksum, and races their restores. It replaces the expected failure, which sealed its rows as puts do, whose tags are random.
`aRepeatedRestoreLeavesItsRowAsItIs`, and the cell's bytes in `RowTest`.

**Cost.** 8 bytes for each restored row, which count in a table's size. A server of 555dafc answers 503 for such a row, so restore only after an upgrade, as the runbook already says. Nodes and movers carry it as it is.
