# A fill's files travel beside the loop and the heap

**The problem.** A built file was cut into arrays of 240 KB, and each crossed the sender's loop and heap three times and each receiver's once. In a warm move that was 6.2 to 7.0 µs a row on the loops that serve clients, and 0.3 to 0.7 in the collector. An earlier trial had shown that reads feel those two, and not busy cores.

**What was built.** The builder leaves the file in memory outside its heap, and its load carries a ticket. The receiver's paced worker fetches it in parts of 512 KiB, and writes it as it comes. The port is `FileTransport`, and the simulator has it too.

| choice | why |
| --- | --- |
| The receiver fetches | Its own budget then sets the pace, and pays. A slow receiver holds no bytes |
| The port for calls, with a lane of its own | A second port would need every firewall changed. The listener checks TLS and the secret as for any caller, and then hands the connection to one thread. Without TLS that uses `sendfile` |
| A blocking fetch, with a watch that closes it after 5 s of silence | One rule covers connecting, the handshake and reading. A silent builder's other files then fail at once |
| Calls as before between sites, below format level 5, and when the builder has no room | A round trip between sites may take minutes, and would block a worker |
| A staged file is read back past the page cache, and stays in it only while an eighth of the memory is free | With spare memory the new copy is warm for nothing. Without, it pushes no client's rows out |
| Only a scan that has passed 128 KiB reads ahead | Mending scans a few rows at a time, and would else read 256 KiB for each |
| Large documents are read in place, and not through the block cache | They were the only rows of a copy that filled it |

**The gain by itself.** One site of three nodes on five cores of a busy machine, 300,000 rows of 1 KB, no clients and no budget. Each build had a warm cluster of its own, and they took turns. The figures are µs a row in all processes, without the compilers.

| | all | the nodes' loops |
| --- | --- | --- |
| c3ad84e4 | 32.0; 29.1; 34.2; 31.7 | 7.0; 6.2; 6.5; 6.7 |
| "Let receivers fetch a fill's files beside the loop and the heap" | 29.9; 28.3; 26.9; 26.5 | 3.0; 2.8; 2.6; 2.4 |

The sending thread takes 1.0 of that. The workers' time hardly changed: reading ahead saves about what fetching adds.

**Left as it was.** The source's scans still pass through the page cache. RocksDB has direct reads only for a whole database, and does not show where in a file a scan is. Each page is now read once, which Linux evicts first, but that was not measured with less memory than data. With TLS the JDK decrypts through one small array of the heap. In a cold JVM sending then took about 3 ns a byte.
