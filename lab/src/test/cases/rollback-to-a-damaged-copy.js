// Promise: no cancel loses an acknowledged write. After a move, the only node of the retained old copy loses its files of rows. The primary is whole.
// cluster: --sites 1 --nodes 1 --servers 1 --movers 1 --catalog-ring --node-heap 384 --frugal
'use strict';
require('./lib').probe('rollback-to-a-damaged-copy', require('./lib-damaged-copy').rollBackToDamagedCopy);
