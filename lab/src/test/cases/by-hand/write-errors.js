// Promise: a write that was acknowledged is never lost, and a node that cannot write says so. Two replicas have disks of their own, and the third is dead.
// Both disks then fail one write, one flush (which loses sectors), or all writes. They are mounted again, with no reboot. ROUNDS=n.
// cluster: --sites 1 --nodes 3 --servers 1 --movers 1 --shared-ring --node-heap 384 --frugal
'use strict';
const {of, listens, range, say, promise, probe} = require('../lib');
const {within} = require('../lib-returning-node');
const {stop, diskFor, startAll, traffic} = require('../lib-faulty-disks');

probe('write-errors', async () => {
  const all = of('storage'), nodes = all.slice(0, 2), disks = [];
  await stop(nodes, 'SIGTERM');
  for (const node of nodes) disks.push(await diskFor(node));
  await startAll(nodes);
  const load = await traffic();
  for (const round of range(+(process.env.ROUNDS ?? 6))) {
    const fault = ['fail-once', 'fail-a-flush', 'failing'][round % 3];
    await stop([all[2]], 'SIGKILL');
    const shut = await load.during(async () => {
      disks.forEach(disk => disk.set(fault));
      const unready = async () => (await Promise.all(nodes.map(listens))).filter(it => !it).length;
      await within(20, async () => await unready() === 2);
      return unready();
    });
    promise(shut === 2 || fault !== 'failing', 'a node is ready, though it cannot write');
    await stop(nodes, 'SIGKILL');
    for (const disk of disks) await disk.mountAgain();
    say(`${fault}: ${shut} of 2 nodes were not ready, and the disks were ${await startAll(all)}:`, await load.check());
  }
});
