// `clients-beside-a-healing` with PATCHES=1, in which no request of the other table may take 5 s. It is timed, so it needs three quiet cores.
// expected to fail
// cluster: --sites 2 --nodes 3 --shared-ring --servers 1 --movers 1 --node-heap 384 --frugal
'use strict';
process.env.PATCHES = '1';
require('./clients-beside-a-healing');
