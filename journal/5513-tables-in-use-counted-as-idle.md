# Tables in use counted as idle

**Found by** an outside test. Of 200 tables that were read through one server, a policy archived 96. A restart of that server lost their uses for good.

**Cause.** A server published 64 uses in a period, and kept the rest in memory.

**Fix.** A row is now a time after which the table was not used. A server writes every first use at once, unless the row covers it already. With many tables it writes a time ahead, by one period for each 64, and so writes as few rows as before on average. It keeps no backlog, and publishes once more as it stops.

**Not chosen:** flushing the backlog at a stop, and a row that marks a death. That keeps the backlog and adds two mechanisms to it.

**Cost.** One read of the catalog for a table's first use in a server that has over 64. With 70,000 tables in use, one that falls idle shows so up to 4.6 hours late, much as before. A server that is killed still loses its last period's uses of tables that it had published within the three before.

**Test.** `PolicyTest.manyFirstUsesAtOnceCountEvenIfTheirServerThenDies`.
