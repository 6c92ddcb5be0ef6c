// cluster: --sites 2 --nodes 1 --servers 1 --movers 2 --shared-ring --delay 10ms --node-heap 384 --frugal
// P4. In a cut the west promotes a batch's move and orders a next one. The east then cancels the batch.
// The cancel ranks below the next move, so it is never done. The control has no next move.
'use strict';
const {east, west, table, call, until, say, sleep, spawnSync, dir, nameOf, decant, fresh, must, promise, probe} = require('./lib');
const shown = async (it, server = east) => (await call(server, 'GET', it.path)).json;
probe('batch-counts-a-cancel-that-is-never-done', async () => {
  const all = await Promise.all(['control', 'next'].map(async kind => {
    const it = {kind, path: await table(kind), batch: fresh('b')};
    await call(east, 'PUT', `${it.path}/docs/k`, {v: 1});
    must((await call(east, 'POST', '/v1/batches', {plan: `batch ${it.batch}\n${nameOf(it.path)} placement=cold hold=true`})).status === 202, 'no batch');
    for (const server of [east, west]) await until(150, 'not consistent', async () => (await shown(it, server)).move?.state === 'consistent');
    return Object.assign(it, {id: (await shown(it)).move.id});
  }));
  const batch = async it => (await call(east, 'GET', `/v1/batches/${it.batch}`)).json;
  decant('cluster', 'cut', west.site);
  try {
    await Promise.all(all.map(async it => {
      await call(west, 'POST', `${it.path}/moves/${it.id}/promote`);
      await until(60, 'not promoted', async () => (await shown(it, west)).move.state === 'promoted');
      if (it.kind === 'next') must((it.next = await call(west, 'POST', `${it.path}/moves`, {shards: 4, hold: true})).status === 202, 'no next move');
      await sleep(1);
      await call(east, 'POST', `/v1/batches/${it.batch}/cancel`);
      await until(60, 'no cancel was ordered', async () => (await shown(it)).move.kind === 'cancel');
    }));
  } finally { decant('cluster', 'heal'); }
  for (const it of all) {
    const {status} = spawnSync('./decant', ['batch', 'cancel', it.batch, '--yes', '--wait', '--timeout', '100s', '--dir', dir]);
    it.on = []; for (const server of [east, west]) it.on.push((await shown(it, server)).primary.placement);
    say(it.kind, `batch cancel --wait: exit ${it.exit = status}`, JSON.stringify(it.counts = (await batch(it)).moves), `primary: ${it.on}`);
  }
  must(all[0].on.join() === 'hot,hot', 'the control failed');
  for (const it of all) promise(it.exit === 0 && it.on.every(on => on === (it.counts.cancelled ? 'hot' : 'cold')), `${it.kind}: --wait failed, or the count is not where the table is`);
});
