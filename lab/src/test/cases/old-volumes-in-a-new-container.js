// cluster: --sites 1 --nodes 3 --servers 1 --movers 1 --shared-ring --node-heap 384 --frugal
// A node's data is put back in a new container, and no peer that runs has seen a later disk. Only the lack of the machine's memory tells that from a plain restart.
'use strict';
const {probe} = require('./lib'), {mountOldVolumes} = require('./lib-old-volumes');

probe('old-volumes-in-a-new-container', () => mountOldVolumes({witnessed: false, newContainer: true}));
