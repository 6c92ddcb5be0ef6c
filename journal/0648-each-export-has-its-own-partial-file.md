# Each export has its own partial file

**How it showed.** `two-exports-garble-the-file`: a second export to the same file cut the first one's short, which then exited 0 with documents missing.

**Cause.** Both wrote to `FILE.partial`.

**Fix.** `PartialFile` gives each a random name, and syncs the folder after the rename. A backup's parts use it too, so one that meets a full disk leaves no half of a part behind.

**Test.** `PartialFileTest`.

**Cost.** An export that is killed leaves a `.partial` file that the next one does not overwrite.
