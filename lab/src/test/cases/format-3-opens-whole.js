// release: 321ddb68
// cluster: --sites 2 --nodes 1 --shared-ring --servers 1 --movers 1 --lease 6s --delay 10ms --node-heap 384 --frugal
// This release opens the folders and a backup of the first release with format 3.
'use strict';
require('./lib-open-whole').openWhole('format-3-opens-whole');
