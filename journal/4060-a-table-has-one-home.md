# A table has one home

**The problem.** With no fault and default settings, two sites both answered 200 to one `If-None-Match: *`, and replication then dropped one of the writes in silence. An outside test showed it for 10 names of 10. Ballots belong to one site, so nothing made the sites' rounds meet.

| option | round trips between sites | what it risks | lines, estimated |
| --- | --- | --- | --- |
| Forward the write to a home | 2 | A put that is decided elsewhere drops a patch that its own site has acknowledged meanwhile | 900 |
| Use the home's ballots from any site | 3 | The same | 700 |
| A majority of sites | 3 | The same, and quorums change at a retirement | 1,500 |
| Lend the key to the site that asks | 4, and 1 at home | Reads of another site's replicas, under every proof of a move | 800 |
| Refuse elsewhere, and name the home | 1, which the client makes | Clients must route their conditions | 350 |

Those figures are estimates. The last was chosen, because it leaves rounds, reservations, leases and moves as they are. It came to about 1,000 lines with their imports and comments, most of them for changing a home.

**Where the first home is kept.** The creation is pruned after a move, so something must repeat it.

- A field of the order, with the greatest creation's winning, was the first idea. A creation can land at any later time, so the home would change under clients. One that lands below a prune is seen and then erased, so it could even change back with no handover.
- It is therefore a field of the storage, like the key separator. A creation with another home is void by the rule and the proof that the separator already has. The price is that such a rival loses its shape too, where it used to become a move.

**One mechanism for every later change.** An operator's call, a succession and a rival call that lands late are all *claims*. The greatest holds, every site yields to it, and its site then catches up and opens it.

- "The first remaining site decides" needs no fact, but two added sites can briefly disagree on which of them is first. With claims the loser only hands over once more.
- Letting an opened claim beat a late rival was rejected. The opening can be a write that failed and surfaces after the rival has opened, and then both sites decide.
- One opening for a whole site would be one fact in place of one for each table. But then one table on a dead ring would stop the conditions of all others.
- Catching up is a requested repair of that table. It already passes the barriers, and carries a retired site's last writes between the copies of a move.

**A guest home** can lose its host while a third site has its last write and the next host lacks it. So an opening names the sites that were retired before it, and a guest decides only while that covers the hosts that it has left.

**What it costs.** Argued from the code: a conditional write at its home makes no further call, a refusal elsewhere makes none at all unless it has a reservation, and a guest home reads the list of sites once a lease. A move writes the home's name in each order, and takes no further step. Each mover watches one more partition. Measured once, on three frugal sites that shared four busy cores: the successor opened 300 tables between 7.5 and 8.8 s after the last fence.

**A wrong guess.** At first every refusal was made before any round. A review showed that one reservation could then get `not-home`, and 200 once its site had succeeded the home. So the refusal of a reserved write is now a ruling, and costs a round.

**What is left.** A succession needs a mover in every remaining site, and a quorum of every copy of the table that is not purged, even one that is only retained. Such a copy may alone have the old home's last write, if the primary's ring lagged, so simply passing over it could give two winners. It could be passed over once the primary covers the vectors that the retired sites stored at their switches. That is not built.

**Tests.** Each of seven rules has a story that breaks a promise without it. `HomeChecks` looks for two winners in different sites in every seed. The scenario `home` and the case `a-home-is-retired` do so on real processes.
