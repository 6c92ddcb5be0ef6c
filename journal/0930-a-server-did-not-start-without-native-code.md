# A server did not start without native code

**How it showed.** In the review [0939](0939-attacking-the-fixes-for-writes.md). Since [0922](0922-a-hang-up-that-was-not-seen.md) servers and movers load JNA, which unpacks a library and runs it.
That failed where the only folder for temporary files was `noexec` or read-only, and on JDK 25 with native access or `Unsafe` denied. 555dafc's servers need none of these, so an upgrade could have stopped them all.

**Cause.** A failure to make the probe was fatal.

**Fix.** The process logs `no-hang-up-probe` with the reason, and falls back on the check of [0640](0640-all-tries-of-a-write-have-one-version.md): its loop polls once more before a write is sent on.
Other systems than Linux, which had been left with neither check, do the same.

**Test.** `HttpListenerTest.aServerWithoutNativeCodeStartsAndStillLearnsOfAHangUp`. By hand, a server and a mover that were denied the library took a put and ran a move.

**Cost.** Such a server misses a hang-up that comes between that poll and the send, or lies behind more than 32 KiB of pipelined requests.
