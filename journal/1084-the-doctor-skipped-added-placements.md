# The doctor skipped placements that were added

**How it showed.** An outside tester of the clients and connectors found it, in the case `doctor-skips-added-placements`. The table of a placement from `placement add` was given a time to live. The doctor found nothing wrong, and acknowledged documents vanished.

**Cause.** It examined only the placements in the configuration's file.

**Fix.** It also examines every table of rows that it finds on a ring under a placement's name. So it needs no catalog, and covers placements that were removed.

**Test.** The last check of `CassandraStoreIT.theDoctorNamesAMissingTable…`.

**Cost.** One more query for each ring.
