# A trial from the manual alone

A model that had not seen Decant used it with only the manual, `--help` and, for Java, the jar's public signatures. It had three shared cores. Each run was made once, and its programs are not kept.

## What was built

**A reviews service** in Python (39 dense lines), TypeScript (48) and Java (54). It adds a review once, edits under a race, keeps a count and an average, lists by page, deletes, and follows a feed. Each ran with three writers and a follower, on two sites of three nodes and two servers. Its reviews, edits, pages, summaries and feed were then compared with what had been acknowledged.

| faults | operations | failed | wrong | slowest |
| --- | --- | --- | --- | --- |
| A move, a rollback, and a move of the summaries. Each server was killed in turn, the second with a storage node | 3,163 | 0 | 0 | 1.8 s |
| One server was frozen for 40 s. A mistaken command kept the moves from starting | 2,000 | 0 | 0 | 15.1 s |

**A migration** of 10,000 rows from SQLite (35 lines with its checks), while four threads wrote to both stores, often the same key.

| the application | writes | keys that differed in the end |
| --- | --- | --- |
| It did only what the manual said | 1,333 | **12** |
| It locked each key across both writes, and the table was moved meanwhile | 1,100 | 0, in both sites |

**The tutorial** worked as written, in five minutes, with another folder and the printed address. Its last import took 43 s, where it shows 9.

## What failed

| finding | what was done |
| --- | --- |
| The manual did not say that racing writes can reach two stores in different orders, nor how to mend a difference | It says both. Copying the 12 keys again made the stores equal |
| In plain JavaScript, `put(key, doc, {if_absent: true})` overwrote the document. That is the spelling in the manual's table | A put, patch, delete or batch now throws on an unknown option. `update`, reads and listings still ignore one |
| Nothing said where Java's jar is, what to import, or how to list or read a feed | The manual says so |
| Nothing said how to keep a count without transactions | The manual has the recipe that the services used |
| The clients' timeout and `page` were not mentioned | They are |
| Java has no `update`, so its service needed its own loop | Left |
| `decant cluster status` ignores `DECANT_DIR`, and `--url` drops that folder's token | Left. Both errors say what to give |
| A plan's "about 3s" took 12 s, as the tutorial shows too | Left |

## Not tried

The loss of all servers of a site, so no program met `Unanswered`. Services in a cut or outside the home, TLS, heavy load, and the console in a browser. The Java client as a Maven dependency, and Node.js 18. PyPI was out of reach, so `pip` used an installed urllib3.
