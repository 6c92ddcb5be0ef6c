// cluster: --sites 1 --nodes 3 --servers 1 --movers 1 --shared-ring --node-heap 384 --frugal
// A node's data is put back, with no reboot, and no peer that runs has seen a later disk. Only the machine's memory knows better.
'use strict';
const {probe} = require('./lib'), {mountOldVolumes} = require('./lib-old-volumes');

probe('old-volumes-and-no-witness', () => mountOldVolumes({witnessed: false, newContainer: false}));
