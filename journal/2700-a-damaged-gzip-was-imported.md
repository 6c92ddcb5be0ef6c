# A damaged gzip was imported

An outside test flipped one bit near the start of an export. The import replaced good documents with altered ones, then blamed a line near the end and called itself safe to repeat.

**Cause.** A gzip's only checksum follows all that it covers, and records were stored as they were unpacked.

**Fix.** `CheckedGzip` unpacks the whole input once before it gives out a byte. Every input goes through it: imports, plans and `@FILE`. A pipe's packed bytes wait in a private temporary file that has no name. Saying afterwards that stored documents may be wrong would have passed the case, and left them wrong.

**Cost.** A gzip is unpacked twice, and one from a pipe needs its own size on disk. A gzip that is cut short now stores nothing; `zcat FILE | decant doc import` takes what is there. Not timed.

**Test.** Without the fix this fails: `DocumentSourceTest.noRecordComesFromAGzipWithAFlippedBit` and `aGzipFromAPipeIsCheckedFirstToo`.
