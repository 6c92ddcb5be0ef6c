// cluster: --sites 2 --nodes 1 --servers 1 --movers 1 --shared-ring --node-heap 384 --frugal
// The promise: a deleted table is kept for its `retain`, and can be read meanwhile.
// A site deletes a table in a cut, restarts its node, makes the table again just after the healing, and is then lost and retired, with no mover to help.
// The old table must stay readable, with all that the other site acknowledged in the cut.
'use strict';
const {cluster, of, east, west, sleep, decant, must, range, now, say, call, until, table, write, kill, start, promise, probe} = require('./lib');

probe('lost-deletion-hides-retained-table', async () => {
  const lost = west.site, [node] = of('storage', lost), [eastMover] = of('mover'), path = await table('reused');
  const id = (await call(east, 'GET', path)).json.id;
  await kill(of('mover', lost)[0]);
  decant('cluster', 'cut', lost);
  must((await call(west, 'DELETE', `${path}?retain=24h`)).status === 202, 'no deletion');
  await write(path, 'put', range(100).map(i => `k${i}`), () => ({v: 1}), 100, east);
  await sleep(35); // The proxy drops what it held.
  await kill(node);
  await start(node);
  // The pause only widens the seconds before this mover would ask the other site for its facts.
  process.kill(now(eastMover).pid, 'SIGSTOP');
  try {
    decant('cluster', 'heal');
    await until(120, 'no healing', async () => (await call(west, 'GET', '/v1/nodes')).json.nodes?.every(it => it.state === 'up') && (await call(west, 'GET', '/readyz')).status === 200);
    must((await call(west, 'PUT', path, {placement: 'hot', shards: 1})).status === 202, 'no creation');
    await until(60, 'the creation did not cross', async () => (it => it && it !== id)((await call(east, 'GET', path)).json.id));
    for (const p of cluster().processes.filter(it => it.site === lost)) await kill(p);
  } finally { process.kill(now(eastMover).pid, 'SIGCONT'); }

  must((await call(east, 'POST', '/v1/retirements', {sites: [lost]})).status === 202, 'the retirement was refused');
  await until(180, 'the new table is not served', async () => (await call(east, 'GET', path)).json.primary);
  let old;
  for (let i = 0; i < 30 && old?.status !== 200; i++, await sleep(1)) old = await call(east, 'GET', `${path}/docs?deleted=true&tableId=${id}&limit=1000`);
  say('deleted tables:', (await call(east, 'GET', `${path}/deleted`)).text);
  promise(old.json.docs?.length === 100, `the table was deleted with a retain of 24h, but its 100 documents cannot be read: ${old.status} ${old.json.detail}`);
});
