// cluster: --sites 2 --nodes 1 --servers 1 --movers 1 --node-heap 384 --frugal
// needs: mount
// The promise: a cancel erases a half-filled copy without needing room for the table. Needs root, for a tmpfs.
// Only east fills its mirror. West's source then reboots, and west's destination is full.
'use strict';
const {fs, execFileSync, of, east, west, sleep, decant, range, say, noise, call, until, table, write, kill, reboot, start, promise, probe} = require('./lib');
const {within, missing} = require('./lib-returning-node');
const {shrink} = require('./lib-own-files');

probe('a-cancel-frees-a-full-ring', async () => {
  const [full] = of('storage', west.site, 'cold'), [source] = of('storage', west.site, 'hot'), [mover] = of('mover', west.site);
  const path = await table('t', 'hot', 4), keys = range(3000).map(i => `k${i}`);
  await shrink(full, 600);
  await write(path, 'put', keys, () => ({x: noise(10000)}), 100);
  await sleep(10);
  await kill(mover);
  let id, move;
  const order = (to, body) => until(120, `no answer to ${to}`, async () => id = (await call(east, 'POST', to, body, {'idempotency-key': to})).json.id);
  const look = async () => move = (await call(east, 'GET', `${path}/moves/${id}`)).json, where = () => `the move is ${move.state}, waiting for ${move.waitingFor}`;
  await order(`${path}/moves`, {placement: 'cold', retain: '0s'});
  await until(180, where, async () => (await look()).state === 'created' && move.waitingFor?.startsWith(west.site));
  say(where());

  const free = () => { const it = fs.statfsSync(full.dataDir); return it.bavail * it.bsize; };
  execFileSync('fallocate', ['-l', `${free() - (110 << 20)}`, `${full.dataDir}/ballast`]);
  await kill(source);
  reboot(source);
  await start(source);
  await order(`${path}/moves/${id}/cancel`);
  const before = free();
  let least = before;
  decant('cluster', 'start', mover.name);
  const purged = await within(180, async () => { least = Math.min(least, free()); return (await look()).state === 'purged'; });
  say(where(), `and west's destination took ${(before - least) >> 20} MiB`);
  promise(purged, where());
  promise(before - least < 10 << 20, 'the full ring was given the table');
  for (const server of [east, west]) promise(await missing(path, keys.slice(0, 100), 60, server) === 0, `documents are missing in ${server.site}`);
});
