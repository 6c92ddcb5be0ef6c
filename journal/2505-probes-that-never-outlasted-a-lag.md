# Probes that never outlasted a lag

**Found by** a review. A connection that a cut had silenced was not replaced while a round trip took over 2 s, as each probe was dropped after that time.

**Fix.** Every second probe is kept twice as long, every fourth four times, and so on, up to an hour. Connecting has lost its own limit of 10 s. The kernel's remains, which is about two minutes of delay for a single packet. That part has no test, since a relay accepts at once.

**Cost.** After an hour's cut a link has about six sockets open, and not one. A call with a long timeout to a machine without power fails after two minutes, and not 10 s.

**Test.** `CallsTest.aSilencedConnectionIsReplacedDuringALagToo`.
