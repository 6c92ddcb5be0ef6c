// Promise: a node whose disk fills refuses writes, loses nothing, and recovers once there is room. Here clients fill it, so there is no other program's file to delete.
// It must go on serving reads, also after a restart, and deleting the large table must be all that an operator has to do.
// needs: mount
// cluster: --sites 1 --nodes 1 --servers 1 --movers 1 --shared-ring --node-heap 384 --frugal
'use strict';
const {fs, of, east, sleep, decant, must, range, say, noise, call, until, table, batch, write, kill, listens, promise, probe} = require('./lib');
const {within, waitsFor, missing} = require('./lib-returning-node'), {shrink} = require('./lib-own-files');
const DISK_MIB = 500;

probe('full-of-its-own-rows', async () => {
  const [node] = of('storage'), freeMiB = () => (it => it.bavail * it.bsize >> 20)(fs.statfsSync(node.dataDir));
  await shrink(node, DISK_MIB);
  await until(120, 'the server did not return', async () => (await call(east, 'GET', '/v1/tables')).status === 200);
  const kept = await table('kept', 'hot', 16), large = await table('large', 'hot', 16), keys = range(200).map(i => `k${i}`), acknowledged = [];
  await write(kept, 'put', keys, () => ({x: noise(2000)}), 50);
  let sent = 0;
  await Promise.all(range(4).map(async () => {
    // A compaction that is under way may hold as much room as the rows take.
    for (let refused = 0; refused < (acknowledged.length / 20 > DISK_MIB / 2 ? 10 : 180);) {
      const some = range(20).map(() => `k${sent++}`), {results = []} = (await batch(east, large, 'put', some, () => ({x: noise(50000)}))).json;
      const taken = some.filter((_, i) => results[i]?.status === 200);
      acknowledged.push(...taken);
      must(acknowledged.length < DISK_MIB * 40, 'the disk does not fill');
      refused = taken.length ? 0 : refused + 1;
      await sleep(refused ? 1 : 0);
    }
  }));
  say(`${acknowledged.length / 20} MB were acknowledged, and ${freeMiB()} MiB are free`);
  promise(acknowledged.length / 20 > DISK_MIB / 2, 'it refused writes while its rows took less than half of its disk');
  promise(await missing(kept, keys, 60) === 0, `a full node does not serve its rows: ${await waitsFor(node)}`);

  await kill(node);
  decant('cluster', 'start', node.name);
  promise(await within(120, () => listens(node)), `a full node does not start: ${await waitsFor(node)}`);
  for (let first = 0; first < acknowledged.length; first += 50) promise(await missing(large, acknowledged.slice(first, first + 50), 60) === 0, 'acknowledged documents cannot be read');

  promise(await within(60, async () => (await call(east, 'DELETE', `${large}?retain=0s`)).status < 300), 'the large table cannot be deleted');
  promise(await within(180, () => freeMiB() > DISK_MIB / 2), `only ${freeMiB()} MiB are free 3 minutes after the deletion: ${await waitsFor(node)}`);
  promise(await within(60, async () => (await call(east, 'PUT', `${kept}/docs/again`, {v: 1})).status === 200), 'writes are still refused');
  promise(await missing(kept, keys, 60) === 0, 'documents of the other table are missing');
});
