// Promise: a node that comes back with an old disk catches up before it votes. A stock node that has not joined still opens its CQL port,
// unless it is told not to, and as a coordinator it counts its own rows.
// cluster: --sites 1 --nodes 3 --servers 1 --movers 1 --shared-ring --catalog-ring --node-heap 384 --frugal
'use strict';
require('./lib').probe('stock-recipe-for-an-old-disk', () => require('./lib-stock-recipe').followRecipe('old'));
