# 0260: Versions and codes for everything stored or sent

## The problem

Reading the code showed four ways in which two releases could misread each other without a word:

- Steps, kinds of order and of pass, a batch line's stage, a repair's state and the bulk protocol's signals were stored or sent as
  `ordinal()`. A step put in the middle would have turned stored promotions into something else.
- A fact of an unknown kind was skipped, and so were fields after the last known one, in binary records and in stored JSON. The field
  that an old server skips could be a token's expiry.
- A cell whose kind was not "deletion" was served as a document.
- A node ran on whatever Cassandra was on its class path, though it calls that one's internals.

Nobody had met any of this: there had been one release.

## Options

| option | for | against |
| --- | --- | --- |
| a version for each kind of record | a change touches only its own readers | about 30 numbers to keep, and each new record must remember to have one |
| **one version, which `Wire.out()` writes and `Wire.read` checks** | no record can forget it. One byte a record | a change to any record raises it for all |
| Protocol Buffers | well known | `core` is on the JDK alone, and skipping unknown fields is its default, which is the fault |
| one codec that encodes any record by reflection, as the bulk protocol has | deletes the hand-written codecs | many records keep fields in their line's key or stamp, and the order of a record's components would become a stored format |

For the golden bytes: a hand-written case for each record is forgotten for the next record. So `FormatsTest` finds every method that
begins a record, calls it with samples whose values come from the fields' names, and compares with one file. It found 32 records, 8 enums and 13 bulk
calls at first. Over a dozen writers had to become small static methods for it. It holds only writers; that readers agree with them is left to the simulator and the
tests on real clusters, where a reader that leaves a byte over now fails. None did.

## Choices

- **No migration from 0.1.** The same state's name means another thing in 0.2, so a move under way cannot be translated. The catalog's tables
  carry their format in their comment, which also covers keys and stamps. 0.1 inverted its checksum and 0.2 does not, so a single old
  record is named as such too, and an old process takes a new record for damaged.
- **An unknown cell is copied, but not shown.** Its version and checksum lie before its kind, so a move can carry it without understanding it.
  Stopping the move would gain nothing.
- **A node's format is the name of an empty file.** A number inside a file could be flipped by the damage that a node must survive, and it would
  then refuse to start instead of catching up.

## What went wrong

- Raising the project's version leaves each module's old jar beside the new one, where it sorts first on the class path. `./decant` now deletes those.
- The first rule against `ordinal()` was on bytecode, where every `switch` on an enum calls it. It reads the sources instead.
- The test is not quite free for a new record: within ten minutes one came with a type that had no sample, and one was written inline.
  Both failed with a message that says what to do.
