# The back doors into Cassandra are in one package, and the rest is listed

46 of the node's 77 classes used Cassandra's server classes, and only the change log said what it relied on. Whoever tried a new version would not know where to look.

| option | for and against |
| --- | --- |
| an adapter for all of it | `node.bulk` reads and writes SSTables through dozens of Cassandra's types. An adapter would copy each, and hide no change of behaviour |
| only a page | nothing would keep it true |
| one package for the back doors, a page for everything, and a test of both (**chosen**) | seven small classes. The storage engine is still called directly, and the page says so |

A search of the sources found the sinks, the reflection and one `unsafe` method. The bytecode showed five more, which no name gives away: members that
Cassandra marks `@VisibleForTesting`. So `BackDoorsTest` reads bytecode. One of the five, `ReplicaMultimap.keySet`, had a public equivalent.
Within minutes the test caught three more, in code about the commit log that had been written meanwhile.

The page names a test for each thing relied on. That was judged by reading, not by changing Cassandra and watching the test fail. Four small tests
were added where none would have noticed. The rows that still say *nothing* cost time or room, and no answer.
