// "A node that comes back with an old disk catches up before it votes." A node's data is put back in a new container, so nothing on the machine says "old". One peer has seen a later disk.
// cluster: --sites 1 --nodes 3 --servers 1 --movers 1 --shared-ring --node-heap 384 --frugal
'use strict';
const {probe} = require('./lib'), {mountOldVolumes} = require('./lib-old-volumes');

probe('old-volumes-and-a-witness', () => mountOldVolumes({witnessed: true, newContainer: true}));
