# A stop that took a minute

**Problem.** A node once took 62 s to end on SIGTERM, 20 s after a peer had been killed ([0295](0295-change-logs-on-real-machines.md)).

A killed peer did not bring it back: five nodes, stopped 2 to 22 s after a kill, took 7 to 11 s. A *silent* peer did. With a site cut off and one node paused, five nodes took 35, 37, 35, 35 and 65 s.
Cassandra closes a connection only once its queue is empty, and tries to connect for that. Each try waits 30 s for a handshake, and the whole wait is a fixed minute. That the first case was the same is a guess: its log had the same line.

| option | verdict |
| --- | --- |
| Cassandra's abrupt shutdown, a property for tests | Drops the callbacks, so the last writes get no hints, at every stop. Not tried |
| a shorter `request_timeout`, of which the handshake's is three times | Still two tries, and it times other messages too. Not tried |
| **8 s after the stop begins, call every connection closed** | All five took **10 s**, and each ended with its last flush |

By then the node has said goodbye, and its unanswered writes have become hints. The connections that were given up log some errors as their threads end.

The same test showed that each `StageExecutor` threw as it ended, since Cassandra's pool expects its threads to have a group. They have one now.
