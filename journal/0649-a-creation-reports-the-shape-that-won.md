# A creation reports the shape that won

**How it showed.** `create-reports-wrong-shape`: two sites created one name with different shapes. Both commands exited 0, each naming its own.

**Cause.** The command waited for any primary under that name, and printed what it had asked for.

**Fix.** It waits for the table with the id that it was given, and exits 1 if the primary has another shape, which it names. A restore does the same.

**Test.** The case.

**Cost.** None.
