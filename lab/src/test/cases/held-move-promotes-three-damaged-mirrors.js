// As held-move-promotes-a-damaged-mirror, on all three replicas of the mirror, which come back with no operator.
// cluster: --sites 1 --nodes 3 --servers 1 --movers 1 --catalog-ring --node-heap 384 --frugal
'use strict';
require('./lib').probe('held-move-promotes-three-damaged-mirrors', require('./lib-damaged-copy').promoteDamagedMirror);
