// Promise: a node whose disk fills refuses writes, loses nothing, and recovers once there is room. Another program takes the last byte of all three
// disks amid writes, and one node is killed and started meanwhile. Nobody restarts them once there is room again.
// needs: mount
// cluster: --sites 1 --nodes 3 --servers 1 --movers 1 --shared-ring --node-heap 384 --frugal
'use strict';
const {fs, spawnSync, of, east, sleep, decant, must, range, alive, say, noise, call, until, table, kill, listens, promise, probe} = require('./lib');
const {within, missing} = require('./lib-returning-node'), {shrink, setAside} = require('./lib-own-files');

probe('full-disks-recover', async () => {
  const nodes = of('storage'), acknowledged = [];
  for (const node of nodes) await shrink(node, 200);
  await until(120, 'the server did not return', async () => (await call(east, 'GET', '/v1/tables')).status === 200);
  const path = await table('kept', 'hot', 16);
  let sent = 0, refused = 0, isOver = false;
  const writers = Promise.all(range(4).map(async () => {
    for (; !isOver; await sleep(0.02)) {
      const key = `k${sent++}`;
      if ((await call(east, 'PUT', `${path}/docs/${key}`, {x: noise(5000)})).status === 200) acknowledged.push(key);
      else refused++;
    }
  }));
  await until(120, 'writes fail', () => acknowledged.length >= 100);
  refused = 0;
  nodes.forEach(node => spawnSync('dd', ['if=/dev/zero', `of=${node.dataDir}/filler`, 'bs=1M']));
  await until(120, 'no write is refused', () => refused > 0);
  await kill(nodes[0]);
  decant('cluster', 'start', nodes[0].name);
  await sleep(10);
  isOver = true;
  await writers;
  say(`${acknowledged.length} writes were acknowledged, and ${refused} refused`);

  nodes.forEach(node => fs.rmSync(`${node.dataDir}/filler`));
  promise(nodes.every(alive), 'a node has ended');
  promise(await within(120, async () => (await Promise.all(nodes.map(listens))).every(Boolean)), 'a node did not recover');
  promise(await within(120, async () => (await call(east, 'PUT', `${path}/docs/again`, {v: 1})).status === 200), 'writes are still refused');
  promise(!nodes.some(setAside), 'a full disk was taken for a damaged one');
  for (let first = 0; first < acknowledged.length; first += 200) {
    const lost = await missing(path, acknowledged.slice(first, first + 200), 90);
    must(lost !== undefined, 'reads fail');
    promise(lost === 0, `${lost} acknowledged documents are 404`);
  }
});
