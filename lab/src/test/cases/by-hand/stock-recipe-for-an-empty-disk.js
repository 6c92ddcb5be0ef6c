// As stock-recipe-for-an-old-disk, for a node that is replaced at its own address.
// cluster: --sites 1 --nodes 3 --servers 1 --movers 1 --shared-ring --catalog-ring --node-heap 384 --frugal
'use strict';
require('../lib').probe('stock-recipe-for-an-empty-disk', () => require('../lib-stock-recipe').followRecipe('empty'));
