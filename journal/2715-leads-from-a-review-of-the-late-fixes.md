# Leads from a review of the late fixes

These come from reading. None was run, and none has a test yet.

- **A sealed replica vouches for rows that it never stored** (2640). One that was sealed unfilled has no `sealedAt`, and `HeardCopies` records its vector all the same. A write's last copy on a removed node is then purged unsaved. It should record nothing for such a replica.
- **A heard replica still vouches after the keeper has lost both disks** that took its late row (2640). An old disk with that row saves nothing.
- **A site that has served passes for a new one** (2550), if it loses all disks while another's catalog is put back to the moment of its addition.
- **One key whose expiry always fails** cuts short its table's other shards in that group, at each sweep (2712).
- **Stray quotes around a short row** still join rows, under tabs or bars, in a file whose header is quoted (2701).
