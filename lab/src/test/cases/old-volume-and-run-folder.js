// cluster: --sites 1 --nodes 3 --servers 1 --movers 1 --shared-ring --node-heap 384 --frugal
// "A node that comes back with an old disk catches up before it votes." A node's data and its run.dir are both put back, with no reboot.
// Nothing on the machine says "old". Only a peer that has seen a later disk knows better.
'use strict';
const {probe} = require('./lib'), {mountOldVolumes} = require('./lib-old-volumes');

probe('old-volume-and-run-folder', () => mountOldVolumes({witnessed: true, newContainer: true}));
