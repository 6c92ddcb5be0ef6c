# One silent table stopped a backup

An outside test backed up a retired site that had been a guest of one table. Its scans of that table fail for good, and the backup ended there at every run. The site's last writes to all later tables could not be saved. A lost shard did the same to any backup.

**Fix.** The backup goes on past a table that does not answer, as long as the site's catalog does. It then exits with 5, and names the tables. What it has saved can be restored by name or prefix.

**Cost.** With a ring down, the command fails only after it has tried each of that ring's tables. Those come last.

**Test.** The case `a-table-elsewhere-stops-a-retired-sites-backup`.
