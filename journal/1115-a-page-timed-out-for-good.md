# A page that timed out was asked for again as it was

**How it showed.** An outside tester of the clients saw a carry on a stock ring time out for about 10 minutes, on a loaded machine. That run was not repeated, so the load may have been all its cause.

**Cause.** A statement over sparse shards asks for up to 256, which a stock node reads one by one. `CqlPageReader` asked for less only after a refusal. After a timeout it dropped what the page had read, and the next page began with the same statement.

**Fix.** A timeout shrinks the storage's next statement as a refusal does, and a page that has got anywhere ends there instead of failing.

**Test.** `CqlPageReaderTest`, on a ring that reads only 1, 3 or 20 shards in time. Before, 1,000 pages did not get through 256 shards.

**Cost.** A few shorter pages after any timeout.
