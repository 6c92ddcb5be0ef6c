// cluster: --sites 2 --nodes 1 --servers 1 --movers 1 --delay 10ms --node-heap 384 --frugal
// T6, B14. A table is deleted with retain=24h, and listed as retained. A site that has not heard of that takes a second deletion, with a shorter
// retain, where any other would answer 404. The later one outranks the first, so the documents are purged. In the control the second comes after the healing.
'use strict';
const {east, west, table, write, range, call, until, decant, sleep, say, promise, must, probe} = require('./lib');
probe('racing-deletion-ends-a-retention', async () => {
  const all = await Promise.all(['control', 'longer-last', 'shorter-last'].map(async kind => ({kind, path: await table(kind, 'hot', 2)})));
  const remove = async (server, it, retain) => { const {status} = await call(server, 'DELETE', `${it.path}?retain=${retain}&id=${it.id}`); say(`${it.kind}: DELETE retain=${retain} in ${server.site}: ${status}`); return status; };
  const kept = async (server, it) => { const r = await call(server, 'GET', `${it.path}/docs?limit=1000&deleted=true&tableId=${it.id}`); must(r.status && r.status < 500, r.text); return r.json.docs?.length ?? r.json.code; };
  for (const it of all) { await write(it.path, 'put', range(100).map(i => `k${i}`), () => ({v: 1})); it.id = (await call(east, 'GET', it.path)).json.id; }
  decant('repair', 'start', '--wait');
  decant('cluster', 'cut', west.site);
  await remove(west, all[1], '5s');
  for (const it of all) must(await remove(east, it, '24h') === 202 && await kept(east, it) === 100, 'not retained');
  await remove(west, all[2], '5s');
  decant('cluster', 'heal');
  await until(90, 'the west did not hear', async () => (await call(west, 'GET', all[0].path)).status === 404);
  await remove(west, all[0], '5s');
  await sleep(45);
  for (const it of all) say(`${it.kind}: ${it.left = await kept(east, it)} and ${await kept(west, it)}; listed:`, (await call(east, 'GET', `${it.path}/deleted`)).text);
  must(all[0].left === 100, 'the control failed');
  promise(all.every(it => it.left === 100), `a minute after a deletion with retain=24h, its scan gives ${all.map(it => it.left)}`);
});
