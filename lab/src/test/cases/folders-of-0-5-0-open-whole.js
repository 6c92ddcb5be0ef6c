// release: 7a7b6a39
// cluster: --sites 2 --nodes 1 --shared-ring --servers 1 --movers 1 --lease 6s --delay 10ms --node-heap 384 --frugal
// This release opens the folders and a backup of 0.5.0, whose programs cannot run beside it. FROM_COMMIT=1827d500 begins on 0.6.0.
'use strict';
process.env.FROM_COMMIT ??= '7a7b6a39';
require('./lib-open-whole').openWhole('folders-of-0-5-0-open-whole');
