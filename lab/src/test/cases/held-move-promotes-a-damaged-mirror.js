// Promise: a move loses no write, and no read is stale. While a move is held at `consistent`, the mirror's only node loses its files of rows. The primary is whole.
// cluster: --sites 1 --nodes 1 --servers 1 --movers 1 --catalog-ring --node-heap 384 --frugal
'use strict';
require('./lib').probe('held-move-promotes-a-damaged-mirror', require('./lib-damaged-copy').promoteDamagedMirror);
