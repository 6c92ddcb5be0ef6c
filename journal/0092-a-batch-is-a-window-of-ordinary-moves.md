# A batch is a window of ordinary moves

**Problem.** 5,000 moves must be one thing to an operator, outlive every process, and add nothing to what safety rests on.

| option | a pause or cancel | progress | safety |
| --- | --- | --- | --- |
| The server writes all 5,000 queued orders | 5,000 more facts, and a server that dies half-way leaves half a batch | 5,000 loads for each look | unchanged |
| Orders name their batch, and the planner reads the batch's state | one write | as above | the planner stops being a function of one table's facts |
| **The plan is stored, and a mover orders a window of it** | one write, passed on to a window's moves | one line, rewritten each round | unchanged: it uses the operator's own calls |

We built only the third; the others lose by counting. Every order carries the batch's idempotency key, so "order it unless it has been,
and tell me how it is" is one call, and a new driver needs no memory but each line's stage. A stage is its line's stamp, so two drivers cannot take one back.

**What it costs.** A slot is refilled up to a round late, and the driver loads each open move's facts once a round. A cancel that crosses a
promotion becomes a rollback. Held moves keep their slots.

**Sizes.** Nodes can estimate sizes from their files' indexes in one call, but only with the bulk service, and not for rows still in memory.
Rows lie in hash order, so a table's first page is a fair sample on any ring, and the simulator runs it. It costs a scan for each table.

**Use.** Counters for each table and server would be 42 million lines at 600 servers. A Bloom filter a day for each server would be 1.5 GB to read
for `--idle 30d`. Each server instead writes its 32 busiest tables and 64 times of last use every 5 s, whatever the number of tables.

**What the simulator found** within minutes:

- The size was first read with a plain scan of 12 rows. With large documents that page can fail every time, and the move stayed queued for good (seed 10). It now halves like any other page.
- A batch's pause crossed a promotion. The driver saw "promoted" and let go, and nobody ever resumed that move, so its old copy was never purged.
- A slow driver's report could overwrite the last one, and leave a finished batch "running" (fe19d82).
