// cluster: --sites 2 --nodes 3 --shared-ring --servers 2 --movers 1 --node-heap 256 --frugal
// Clients use every call for documents while their tables move, processes fail and machines come and go. Each answer is held to the API's promises.
// lib-play.js has the settings.
'use strict';
require('../lib-play').play('all-calls-in-a-storm');
