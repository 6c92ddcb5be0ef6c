# Three clients play one set of cases

**The problem.** Only Java had a client. An outside test wrote 73 lines of Python for retries before its first feature, and a review counted about 450 subtle lines in the Java client's `Writes` and `Transport`. Two more copies of those rules would drift apart.

**What was built.** 63 cases are data, in `client/conformance/cases/`. One runner and one proxy play them, and each client has only a driver, which turns a line of JSON into a call. The other way, a runner in each language, would have had the matching and the checks of requests three times. It was not built.

## Decisions

- **A real cluster, but only scripted faults.** A busy cluster gives 429 and 503 of its own, which would use up a case's three attempts. So the proxy repeats such a request itself. A delay is a request that is held until a later step, and never a time. The only times are lower bounds on backoff, and a timeout of 2 s in two cases that have 60 attempts.
- **urllib3 and undici's `request`.** Both send a path as it is. `fetch` resolves the key `..` even when it is escaped.
- **A request of a batch has one op for each key.** The Java client packs several, by rules of order that took several bugs to find (0924). With one, an op that failed can simply be sent again with its reservation, so the new clients do that, and have no `retry()`. The price is two requests for each further write of one key.
- **A batch never throws.** With stages and repeats, a part may be done when a request fails, so only a result for each op can be true.
- **Numbers keep their value.** `update` writes back what it has parsed, so `JSON.parse` would silently round a 64-bit id in a field that the caller never touched, and Python would round a long fraction. Such a number is an `ExactNumber` or a `Decimal`. Node.js 20 does not show a number's text, so it passes through the standard parser as a marked string.

## What the cases showed

They found no bug in the Java client. It has no `update`, so its driver does that with a get and a conditional put.

Sixteen faults were planted in the new clients, one at a time. Fourteen failed a case. One made the run outlast its 100 s. One passed: a client that left out `Decant-Site` still discarded the other site's answers, but that site would have carried out its write. Every write is now checked for the header.

Without the proxy, four Python threads and four Node.js loops updated two counters for 25 s, while one of the site's two servers was killed and the other was then paused for 17 s. They were told of 2,506 updates and no failure, and the counters' sum was 2,506. That was one run.

**Wrong guesses.** A first case demanded a digest in every reservation, but after a 400 the Java client rightly asks again without, as a server of 0.6.0 knows none. `npm install build/x.tgz` takes its argument for the name of a repository, unless it begins with `./`.

## What is left

The Python client blocks, and has no form for asyncio. Its timeout is for silence, and not for a whole answer. A call of the Node.js client cannot be cancelled. Neither sends a request to the server beside its replicas, reads a feed ahead, or has operators' calls, and their speed was not measured.
