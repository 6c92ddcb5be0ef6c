// Promise: a node whose disk hangs costs no more than one that is paused. Here the disk syncs, but the reads of its files of rows are not answered.
// cluster: --sites 1 --nodes 3 --servers 1 --movers 1 --shared-ring --node-heap 384 --frugal
// needs: fuse
'use strict';
const {fs, spawnSync, dir, of, east, sleep, range, say, noise, call, until, table, write, promise, probe} = require('./lib');
const {servesAgain} = require('./lib-power');
const {tableFiles, flush} = require('./lib-own-files');
const {device} = require('./lib-device');
const {stop, startAll} = require('./lib-faulty-disks');

probe('hanging-reads', async () => {
  const [node] = of('storage'), path = await table('t', 'hot', 16), keys = range(200).map(i => `k${i}`), disks = [];
  // The move can end before any read has come to this node, and the files that it makes do not hang.
  const staying = await table('staying', 'hot', 16);
  for (const it of [path, staying]) await write(it, 'put', keys, () => ({x: noise(2000)}), 50);
  await flush(node);
  await stop([node], 'SIGTERM');
  const files = tableFiles(node, /\.sst$/);
  process.on('exit', () => spawnSync('umount', ['-l', ...files]));
  for (const file of files) {
    const copy = `${dir}/${disks.length}.img`;
    fs.copyFileSync(file, copy);
    disks.push(await device(copy, file));
  }
  await startAll([node]);
  await sleep(5);
  let failed = 0, sent = 0, busy = true, state;
  const client = async request => { for (; busy; await sleep(0.1), sent++) if ((await call(east, 'GET', request())).status !== 200) failed++; };
  disks.forEach(disk => disk.set('deaf'));
  client(() => `${path}/docs/${keys[sent % keys.length]}`);
  client(() => `${path}/docs?limit=20`);
  client(() => `${staying}/docs/${keys[sent % keys.length]}`);
  await call(east, 'POST', `${path}/moves`, {placement: 'cold', retain: '1h'});
  const isOver = async () => (state = (await call(east, 'GET', '/v1/nodes')).json.nodes?.find(it => it.name === node.name).state) === 'down'
    && (await call(east, 'GET', path)).json.primary?.placement === 'cold';
  const isPassedOver = await until(120, 'no', isOver).then(() => true, () => false);
  busy = false;
  say(`${failed} of ${sent} reads failed`);
  disks.forEach(disk => disk.set('sound'));
  promise(isPassedOver, `after 2 minutes the node is listed as ${state}, or a move still waits`);
  promise(!failed, `${failed} reads failed`);
  promise(await servesAgain(node, path), 'the node does not serve 180 s after its disk came back');
});
