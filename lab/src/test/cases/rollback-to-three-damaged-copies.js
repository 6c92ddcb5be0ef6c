// As rollback-to-a-damaged-copy, on all three replicas of the old copy, which come back with no operator.
// cluster: --sites 1 --nodes 3 --servers 1 --movers 1 --catalog-ring --node-heap 384 --frugal
'use strict';
require('./lib').probe('rollback-to-three-damaged-copies', require('./lib-damaged-copy').rollBackToDamagedCopy);
