# A token's first batches escaped its rate

An outside test sent 100 batches at once with a rate of 100 a second, and made 100,000 puts in 4.4 s. Entry 2583 had refuted this wrongly: it overlooked the batches that wait for their lane.

**Cause.** A batch was let in for what earlier ones had cost, at first 1, and charged only at its end.

**Fix.** A scan or batch is admitted again when its work begins, and a batch pays for its ops once it is parsed. The same case now makes 1,000 puts.

**Cost.** A batch can get 429 after its body was sent.

**Tests.** `TokenSharesTest`, and the case `first-batches-escape-a-rate`.

**Open: K57.** Each server allows the whole rate until a mover has divided it. No fix was built. Starting from an even share would refuse a token that keeps to its rate on one of 150 servers, and asking first would put the catalog on the path of requests. `TokenSharesTest.twoServersTogetherKeepToARateFromTheStart` is expected to fail.
