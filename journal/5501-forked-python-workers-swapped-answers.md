# Forked Python workers read each other's answers

**Found by** an outside test and a review. With no fault, a quarter of the gets of forked workers gave another key's document, and confirmed puts were not stored.

**Cause.** The children kept using the parent's sockets.

**Fix.** The pools and their lock belong to one process id, and a call in another makes its own. `os.register_at_fork` was not chosen, since a server that forks in C may run no hook. The parent's pools stay referenced, as collecting them takes locks that a vanished thread may hold.

**Cost.** A child keeps the parent's descriptors open.

**Test.** `test_transport.py`, `test_a_forked_process_has_connections_of_its_own`.
