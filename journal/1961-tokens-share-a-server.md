# Tokens share a server

**Problem.** One token's scans raised another's p99 from 7 to 110 ms, with no 429. A server's rooms kept one token from taking all of them, but 32 pages of 1,000 documents fit, and another token's read queues behind them, on the server's loop and on the nodes.

## Fair shares

| option | why not |
| --- | --- |
| Refuse when the loop is busy | The nodes may be the limit, and a lone import should be allowed to fill the server |
| Steer by the other tokens' latency | It follows the host's noise, as 0044 found for copies |
| Two scans or batches for each token | Small batches would get a few hundred a second |
| **A window of work for each token, while another is active** | chosen |

The window holds 256 units: a request, an op, or 4 KiB. A scan is taken to cost what the token's last ones did. Work stops counting after 50 to 100 ms, so calls that wait for a dead ring do not block the token.

`by-hand/a-greedy-tenant`, on one site and 8 cores that other tests shared. Each run alternates three times after a warm-up. The two commits ran once each, one after the other.

| | the other token's p99, alone | beside 32 scans | its p50 then | pages a second |
| --- | --- | --- | --- | --- |
| before | 11.7, 8.2, 6.0 ms | 143, 88, 81 | 54, 39, 37 | 88, 122, 130 |
| with the window | 17.4, 11.3, 10.9 | 30, 29, 25 | 6.4, 5.5, 4.3 | 47, 46, 56 |

So the p99 rises 2.3 times in place of 12. **The greedy token loses over half of its throughput** while any other token is active, even one that asks for little.

## Rates

A limit for each server is simple, but it means nothing behind a balancer of 150. Reading every server's use on every server grows with their square. So servers write their tokens' demands, a mover fills each rate evenly up to a cap, and servers read one line.
A share in proportion to demand was dropped on paper: after a failover, a server would keep its old small share. With a rate of 200 on two servers, a token got 424 a second in its first five seconds, and then 200.6, 200.2 and 200.4.

## The busiest

`decant top` reads the lines that plans already used, which now hold bytes too, and a second set for tokens. `table list` asks the nodes for sizes, which `GET /v1/tables` does only with `sizes=true`: 2,000 tables took 4.7 s through the command, 2.5 s of which a `top` of nothing took too on that loaded machine.
