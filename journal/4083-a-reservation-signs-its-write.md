# A reservation signs its write

**The problem.** Only a ballot records that a reservation was used, and a plain write has none. So a reservation that was used for two writes got no 409 if either was plain.

| option | cost |
| --- | --- |
| A ballot before every reserved plain write | Measured in 2846: three times the CPU, and every document goes through the catalog's ring |
| The replicas refuse a second row with one reservation's timestamp | Two writes that race each reach one replica first, and a refused one has left a trace. A later write erases the evidence |
| The reservation signs a digest of its write | Argued: one SHA-256 in the client, and 16 more characters. The server hashes the document once, as it did |

The last was built. It needs no state, so it also refuses a wrong write that comes first. The digest is optional, since clients of 0.6.0 send none. Until the format level has risen the server refuses one, as a server of 0.6.0 would refuse the longer reservation. The Java client then reserves without it for a minute.

**What cannot be closed** without a digest: two plain writes with one reservation can race at two servers. To refuse one and leave no trace of it, they must agree before either sends its row, and that is a ballot. They stay two writes with two versions, and nothing is lost. `DocumentWritesTest` asserts that.
