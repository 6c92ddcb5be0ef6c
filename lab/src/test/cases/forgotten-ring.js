// Promise R1. A node returns on an empty disk while two nodes of the other site are down, and have been since before all others started.
// A repair must not pass for done until that site's quorums have the rows.
// cluster: --sites 2 --nodes 4 --shared-ring --servers 1 --movers 1 --node-heap 384 --frugal --delay 20ms
'use strict';
const {fs, of, east, west, sleep, decant, range, say, call, until, table, write, kill, listens, must, promise, probe} = require('./lib');
const {within, missing} = require('./lib-returning-node');
probe('forgotten-ring', async () => {
  const path = await table('t', 'hot', 64), keys = range(400).map(i => `k${i}`), E = of('storage', east.site), W = of('storage', west.site), away = W.slice(0, 2), rest = [...E, ...W.slice(2)];
  const up = async nodes => { nodes.forEach(p => decant('cluster', 'start', p.name)); for (const p of nodes) await until(400, `${p.name} did not come back`, () => listens(p)); };
  await Promise.all([...E, ...W].map(kill));
  fs.rmSync(E[0].dataDir, {recursive: true});
  await up(rest);
  say('all but two nodes of', west.site, 'are back');
  await write(path, 'put', keys, () => ({v: 1}), 50);
  let id;
  await until(60, 'no repair', async () => id = (await call(east, 'POST', '/v1/repairs', {tables: [path.split('/').pop()]})).json.id);
  const done = await within(90, async () => (await call(east, 'GET', `/v1/repairs/${id}`)).json.state === 'done');
  say('repair done:', done);
  if (!done) return;
  decant('cluster', 'cut', west.site);
  await up(away);
  await sleep(5);
  const lost = await missing(path, keys, 120, west);
  must(lost !== undefined, 'reads fail');
  promise(lost === 0, `${lost} of 400 acknowledged documents are 404 in ${west.site} after a repair was done`);
});
