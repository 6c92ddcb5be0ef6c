// Promise: a write that was acknowledged is never lost, and a node that cannot write ends. Two replicas have their commit logs on disks of their own, and
// the third is dead. Both disks then fail one write, one flush (which loses sectors), or all writes. They are mounted again, with no reboot. ROUNDS=n.
// cluster: --sites 1 --nodes 3 --servers 1 --movers 1 --shared-ring --node-heap 384 --frugal
'use strict';
const {of, alive, until, range, say, promise, probe} = require('../lib');
const {stop, diskFor, startAll, traffic} = require('./lib-faulty-disks');

probe('commit-log-errors', async () => {
  const all = of('storage'), nodes = all.slice(0, 2), disks = [];
  await stop(nodes, 'SIGTERM');
  for (const node of nodes) disks.push(await diskFor(node, `${node.dataDir}/commitlog`));
  await startAll(nodes);
  const load = await traffic();
  for (const round of range(+(process.env.ROUNDS ?? 6))) {
    const fault = ['fail-once', 'fail-a-flush', 'failing'][round % 3];
    await stop([all[2]], 'SIGKILL');
    const ended = await load.during(async () => {
      disks.forEach(disk => disk.set(fault));
      await until(20, 'no end', () => !nodes.some(alive)).catch(() => {});
      return nodes.filter(node => !alive(node)).length;
    });
    promise(ended || fault !== 'failing', 'no node ended, though it could not write');
    await stop(nodes, 'SIGKILL');
    for (const disk of disks) await disk.mountAgain();
    say(`${fault}: ${ended} of 2 nodes ended, and the disks were ${await startAll(all)}:`, await load.check());
  }
});
