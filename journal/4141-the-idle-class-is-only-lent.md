# The idle class is only lent

**The problem.** An outside test filled a node's two cores with other programs. A move of 20 MB stood at 0% after 150 s. Moves run in Linux's idle class, and ordinary threads were meant to take over once they starve. That failed twice over:

1. Starvation was noticed only when a piece ended. An idle thread has a weight of 3 beside an ordinary one's 1,024, so a piece of 100 ms takes about a minute beside two of them.
2. That piece's thread then started a pool's thread, which started the ordinary ones. A new thread inherits its parent's class, so all were idle.

Any thread that RocksDB, the JDK or a library starts on demand can inherit the class in the same way.

## The options

Only the last was built.

| option | why not |
| --- | --- |
| `SCHED_RESET_ON_FORK` | It resets only real-time classes and negative niceness |
| Start the pools' threads from an ordinary thread | It covers no thread of RocksDB or the JDK, and frees no piece that has begun to starve |
| Enter the class only while the machine has idle time | A guess. Nodes that share a machine would take each other's moves for load |
| Do without the class | Clients do not feel a spinning idle thread, and moves are to get much faster |
| **A thread is in the class only for the first second of a piece** | Leaving the class takes a privilege |

## The rule

A worker enters the class for one piece and leaves it afterwards, so it takes the pool's locks as an ordinary thread. While pieces run, a watch lists the process's threads four times a second. It takes out of the class each one that is not in a piece younger than a second. That one rule frees starved pieces and strays alike, whoever started them. A piece that was freed counts as starved if it waited for a core, and ordinary threads then take over for a while, as before.

Leaving needs `CAP_SYS_NICE` or an `RLIMIT_NICE` of 20, so the units set `LimitNICE=20`. A node tries it once at its start. If it is refused, the node never uses the class: moves then end too, within their budget, but compete with requests for a core.

**Measured,** one run each on two cores beside four spinning programs: the move ended after 7 s, and after 5 s when a script took all threads out of the class each second.

**Cost (argued).** Nothing for a request. Three system calls for each piece, and a listing of the threads four times a second during background work. What clients feel of a move was not measured again.
