# Crossing patches grew a row for ever

**Found by** an outside test.

**How it showed.** Two sites patched one document at once, 34 times. It never had over 1 MiB, but its row came to 34 MB. Gets and scans failed, and an emptied node could not catch up.

**The cause.** A row over 4 MiB may change but not grow. Two patches that cross can both spend the room of one removed value, and the merged size was the next limit.

**The fix.** Each site's fields, with the names that it has removed, may take 4 MiB at most. So a row stays within its put and 4 MiB for each site, as after one long cut. It costs a walk through the names, only for rows over 4 MiB. With eight sites or more, such a row could still outgrow a frame.

**The test** in `ChangeTest` reached 14 MB without it.
