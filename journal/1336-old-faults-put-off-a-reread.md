# Old faults put off a reread

**How it showed.** An outside tester of [1252](1252-a-suspect-was-reread-only-once.md) saw it by reading. The pauses between the rereads of a suspect SSTable only grew. After ten passing faults, however old, lasting damage waited up to 512 s to be mended. No answer was wrong, as each read is checked.

**Fix.** The count begins anew once the file has been no suspect for 512 s. Not at once, or a file that keeps failing reads and is whole would keep the disk busy.

**Test.** `ChunkChecksumsTest.faultsOfLongAgo…`. Without the fix it fails, as the damage is not reported.

**Cost.** None.
