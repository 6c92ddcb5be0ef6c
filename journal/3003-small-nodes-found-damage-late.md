# Small nodes found damage late

A review found (W18) that "three days a terabyte" had become two weeks. A replica's round grows with the square of its size, so one of 25 GB took two weeks, though it was its node's only one.

**Fix.** The longest round is three days, or three for each terabyte that the node holds, up to two weeks. A node of 4 TB takes twelve days. Below a terabyte the old rate would have kept an idle disk reading 4 MB every second, so three days is the least bound.

**Cost.** A node's large replicas read up to 4 MB a second together.

**Test.** The rounds in `DamagedFilesTest`, which failed with two weeks put back. Nothing has run for days.
