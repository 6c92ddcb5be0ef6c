# Two texts with one version

**How it showed.** `restore-same-version-other-text`: a restore op gave a key its present version with another text. It got 200 and was read, and a move then lost it.

**Cause.** Of two cells with one timestamp Cassandra keeps the greater bytes. `Row.isNewerThan`, the nodes' stamps and the repair's fingerprints looked at the version alone, and saw no difference.

**Fix.** Such an op is refused with `409 version-taken`. Two of them can still race, or come in two sites, so every comparison now also orders a tie as the store does:
rows by their bytes, and stamps by the checksum, which comes next in the cell. A row with a bad checksum wins no tie.

**Tests.** `RowTest.twoTextsOfOneVersion…`, `DigestComparisonTest.anotherTextOfTheSameVersionIsDoubted`, `DocumentCases.aRestoreCannotGiveAVersionAnotherText`.

**Cost.** Three new bulk calls, whose stamps are 4 bytes longer. The old three stay, for the previous release's movers. While two sites' nodes differ in their release, their
fingerprints differ too, so the repair sends each changed row whether or not it is lacking.

**Left.** Nodes do not tell apart two texts with the same version, length and CRC-32C, which takes an operator who crafts them and wins the race.
