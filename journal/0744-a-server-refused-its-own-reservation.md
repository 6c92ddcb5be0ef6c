# A server refused its own reservation

**How it showed.** In a review of [0640](0640-all-tries-of-a-write-have-one-version.md). After a site's catalog had lost its disks, a valid put through the Java client got `400 invalid-reservation`, however much later it came.

**Cause.** An idle server signs with the secret that it knows, and only then reads the secrets again. It forgot the lost one before the write arrived.

**Fix.** A server goes on taking the secrets that it has known, but signs with none that the catalog lacks.

**Test.** `DocumentWritesTest.aServerTakesItsOwnReservations…`.

**Cost.** None. A server that started after the loss still refuses such a reservation, which changes nothing.
