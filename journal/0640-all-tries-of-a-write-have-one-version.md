# All tries of a write have one version

**How it showed.** `retried-put-undoes-later-put`: a server was paused with a put or delete in its socket. The client failed over, succeeded, and wrote
the key again. The server woke and gave the first try a new version, which undid the later write. No call had failed.

**Cause.** Each server that got a try chose a version for it. Batches, and the ops that an import sent again, had the same fault.

**Fix.** A write always had two halves: choose a version, and store the row. A client can now ask for them separately. The first gives a *reservation* and
changes nothing, so it can be repeated freely. Every try of the second carries it. The Java client does so whenever it may retry, and an import keeps an op's
reservation when it sends the op again. A write without one is dropped if its connection has closed by the time that its version is chosen. For that the loop polls its sockets once more:
asking only what it already knew let 31 of 40 such writes through, as a server that wakes may meet the store's answer before the connection's end.

| option | why not |
| --- | --- |
| The client chooses the version | It would need the key's present version, and a writer could choose one that no purge gets above |
| A server takes any version that is near its own clock | Clocks may show any time, so one server would refuse what another had given |
| Only drop writes of closed connections | A try can be held up anywhere, with its connection's end behind it |
| A record of each call, by an idempotency key | A second durable write, and two servers could still both find none |

So reservations are signed, with a secret in the site's catalog. The version's tag covers the document, so one reservation cannot give two texts one version.

A server of an earlier release refuses both halves. If no try has arrived anywhere, the client then sends a plain write, and does not repeat it once it
may have arrived. If one may have, it looks for a server that knows reservations.

**Tests.** `DecantClientTest` (four, from `allTriesOfAWriteCarryOneReservation`), `DocumentWritesTest`, `HttpListenerTest.aHandlerLearnsOfAHangUp…`, two in `DocumentCases`, the story
`a-try-that-was-given-up-arrives-late`, and the case itself. 15% of the simulator's writes now have a first try that arrives late.

**Cost.** A second HTTP request for each put, delete or writing batch of the Java client, but no further call to the store. On a busy machine, with a new connection
for each request, 1,000 puts took 5.6 ms each with a reservation and 4.2 ms without. A plain write waits for one more turn of the loop. A batch grows by 65 bytes a write,
which count toward its 16 MiB. During an upgrade a write that meets a silent old server fails as unanswered, where it used to fail over. A new
partition, `reservation-secrets`. The client refuses a batch that restores a key and then writes it.

**Left.** A client that retries without reservations can still be overtaken by its own first try, as can a call that ended as unanswered.
