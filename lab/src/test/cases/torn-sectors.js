// Promise: the power may be lost on any number of nodes at once. Here it goes in the midst of a flush of each disk, amid writes and moves,
// and each sector that was not yet flushed is left old or new by chance. There is one site, so no other can make up for a loss. ROUNDS=n.
// cluster: --sites 1 --nodes 3 --servers 1 --movers 1 --shared-ring --node-heap 384 --frugal
// needs: loop fuse
'use strict';
const {of, reboot, sleep, range, say, probe} = require('./lib');
const {signal} = require('./lib-power');
const {stop, diskFor, startAll, traffic} = require('./lib-faulty-disks');

probe('torn-sectors', async () => {
  const nodes = of('storage'), disks = [];
  await stop(nodes, 'SIGTERM');
  for (const node of nodes) disks.push(await diskFor(node));
  await startAll(nodes);
  const load = await traffic();
  for (const round of range(+(process.env.ROUNDS ?? 6))) {
    const torn = await load.during(async () => {
      // In every other round only two replicas have the last writes.
      if (round % 2) { signal([nodes[round % 3]], 'SIGSTOP'); await sleep(2); }
      return Promise.all(disks.map(disk => Promise.race([disk.tear(), sleep(1)])));
    });
    signal(nodes, 'SIGKILL');
    disks.forEach(disk => disk.set('dead'));
    await stop(nodes, 'SIGKILL');
    for (const disk of disks) await disk.mountAgain();
    nodes.forEach(reboot);
    say(`${torn.map(sectors => sectors ?? 0)} sectors were at stake, and the disks were ${await startAll(nodes)}:`, await load.check());
  }
});
