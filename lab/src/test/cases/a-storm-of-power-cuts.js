// cluster: --sites 2 --nodes 3 --shared-ring --servers 1 --movers 1 --node-heap 256 --frugal
// needs: loop perl
// As all-calls-in-a-storm, while whole sites lose their power, and with it all that was not synced.
'use strict';
const {cluster} = require('./lib'), {install, nodesOf} = require('./lib-power');

require('./lib-play').play('a-storm-of-power-cuts', ['power', 'cut', 'hold'], () => install(nodesOf(cluster().sites)));
