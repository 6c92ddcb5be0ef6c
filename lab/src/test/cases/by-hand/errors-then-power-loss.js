// Promise: a sync that has failed vouches for nothing. Two replicas' whole disks fail a write or a flush while the third is dead. The replicas open again on what the
// page cache still shows, and take more writes. Then the power goes, which leaves only what did reach the disks. ROUNDS=n.
// cluster: --sites 1 --nodes 3 --servers 1 --movers 1 --shared-ring --node-heap 384 --frugal
'use strict';
const {of, reboot, alive, sleep, range, say, probe} = require('../lib');
const {launch, allListen} = require('../lib-power');
const {stop, diskFor, startAll, traffic} = require('../lib-faulty-disks');

probe('errors-then-power-loss', async () => {
  const all = of('storage'), nodes = all.slice(0, 2), disks = [];
  await stop(nodes, 'SIGTERM');
  for (const node of nodes) disks.push(await diskFor(node));
  await startAll(nodes);
  const load = await traffic();
  for (const round of range(+(process.env.ROUNDS ?? 6))) {
    const fault = ['fail-once', 'fail-a-flush'][round % 2];
    await stop([all[2]], 'SIGKILL');
    const [ended, served] = await load.during(async () => {
      disks.forEach(disk => disk.set(fault));
      await sleep(5);
      const gone = nodes.filter(node => !alive(node));
      // A file system that has lost its journal stays read-only, and its node then does not serve.
      await launch([...gone, all[2]]);
      const back = await allListen(nodes, 40);
      await stop([all[2]], 'SIGKILL');
      await sleep(5);
      disks.forEach(disk => disk.set('dead'));
      await stop(nodes, 'SIGKILL');
      return [gone.length, back];
    });
    for (const disk of disks) await disk.mountAgain();
    nodes.forEach(reboot);
    say(`${fault}: ${ended} of 2 nodes ended, ${served ? 'both' : 'not both'} served afterwards, and the disks were ${await startAll(all)}:`, await load.check());
  }
});
