// release: 1827d500
// cluster: --sites 2 --nodes 3 --shared-ring --servers 2 --movers 1 --node-heap 256 --frugal
// As all-calls-in-a-storm, halfway through a rolling restart: of each role, every other process runs this release.
'use strict';
const {cluster, decant, kill, starting} = require('./lib'), {install, awaitThisRelease} = require('./lib-first-format-3'), {FAULTS} = require('./lib-storm');

require('./lib-play').play('a-storm-of-two-releases', [...Object.keys(FAULTS), 'drain'], async () => {
  for (const p of ['storage', 'mover', 'server'].flatMap(role => cluster().processes.filter(it => it.role === role).filter((_, i) => i % 2))) {
    await kill(p);
    install(p);
    decant(...starting(p));
    await awaitThisRelease(p);
  }
});
