// Promise: S6. Once a disk is 90% full, with any files, its replicas go to disks that stay under 85%, unasked, and no request fails.
// While every disk is as full, none moves.
// needs: mount
// cluster: --sites 1 --nodes 4 --servers 1 --movers 1 --shared-ring --node-heap 384 --frugal
'use strict';
const {fs, execFileSync, of, east, sleep, range, say, noise, call, until, table, write, documents, promise, probe} = require('./lib');
const {within} = require('./lib-returning-node'), {shrink} = require('./lib-own-files');

/** Another program's file makes the disk so full. */
function clutter(node, percent) {
  fs.rmSync(`${node.dataDir}/other`, {force: true});
  const {blocks, bavail, bsize} = fs.statfsSync(node.dataDir);
  execFileSync('fallocate', ['-l', `${Math.round(bavail - blocks * (100 - percent) / 100) * bsize}`, `${node.dataDir}/other`]);
}
const seats = async () => (await call(east, 'GET', '/v1/groups')).json.groups.flatMap(group => group.replicas.map(it => `${group.id} ${it.node}`));

probe('a-nearly-full-node-is-relieved', async () => {
  const [full, ...others] = of('storage');
  for (const node of [...others, full]) await shrink(node, 800);
  await until(120, 'the server did not return', async () => (await call(east, 'GET', '/v1/tables')).status === 200);
  const path = await table('kept', 'hot', 16), keys = range(2000).map(i => `k${i}`);
  await write(path, 'put', keys, () => ({x: noise(1000)}));
  const before = await seats(), failed = [], last = {};
  let goesOn = true;
  const traffic = Promise.all(range(4).map(async client => {
    for (let n = 0; goesOn; n++, await sleep(0.02)) {
      const key = `c${client}-${n % 50}`, put = await call(east, 'PUT', `${path}/docs/${key}`, {n}), got = await call(east, 'GET', `${path}/docs/${key}`);
      if (put.status !== 200 || got.status !== 200 || !got.text.includes(`"n":${n}}`)) failed.push(`${key}: ${put.status} ${got.status} ${got.text}`);
      last[key] = n;
    }
  }));

  others.forEach(node => clutter(node, 86));
  await sleep(3);
  clutter(full, 91);
  // A mover looks every 20 s.
  await sleep(23);
  promise(`${await seats()}` === `${before}`, 'a replica has moved to a disk that is over 85% full');

  others.forEach(node => fs.rmSync(`${node.dataDir}/other`));
  const held = () => fs.readdirSync(`${full.dataDir}/replicas`).length, atFirst = held();
  const isRelieved = () => (it => it.bavail > it.blocks / 10)(fs.statfsSync(full.dataDir)) || held() === 0;
  promise(await within(120, () => held() < atFirst && isRelieved()), `the full node still has ${held()} of its ${atFirst} replicas`);
  say(`${held()} of its ${atFirst} replicas are left`);
  goesOn = false;
  await traffic;

  promise(!failed.length, `${failed.length} requests failed or were stale, such as ${failed[0]}`);
  const found = await documents(path);
  promise(keys.every(key => found[key]) && Object.entries(last).every(([key, n]) => found[key]?.n === n), 'documents are missing or old');
});
