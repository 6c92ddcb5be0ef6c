// cluster: --sites 2 --nodes 1 --servers 1 --movers 1 --delay 10ms --node-heap 384 --frugal
// M18, P4: `batch-done-before-every-site` in the other direction. `batch cancel --wait` exits 0 as soon as the cancels are written. No site has done them,
// every client still needs the destination, and a cut-off site can still promote the move. The control is `move cancel --wait` in the same cut.
'use strict';
const {spawnSync, dir, of, east, west, decant, fresh, must, say, call, until, table, nameOf, kill, start, promise, probe} = require('./lib');
const command = (...args) => spawnSync('./decant', [...args, '--yes', '--wait', '--timeout', '20s', '--dir', dir], {encoding: 'utf8'});
probe('batch-cancelled-before-any-site', async () => {
  const [path, control] = await Promise.all([table('t'), table('control')]), batch = fresh('b'), cold = of('storage', east.site, 'cold')[0];
  const shown = async server => (await call(server, 'GET', path)).json;
  must((await call(east, 'PUT', `${path}/docs/k`, {v: 1})).status === 200, 'no write');
  must((await call(east, 'POST', '/v1/batches', {plan: `batch ${batch}\n${nameOf(path)} placement=cold hold=true`})).status === 202, 'no batch');
  await call(east, 'POST', `${control}/moves`, {placement: 'cold', hold: true});
  for (const it of [path, control]) for (const server of [east, west]) await until(120, 'not consistent', async () => (await call(server, 'GET', it)).json.move?.state === 'consistent');
  decant('cluster', 'cut', west.site);
  try {
    const single = command('move', 'cancel', nameOf(control)), whole = command('batch', 'cancel', batch);
    say(`move cancel --wait: exit ${single.status}; batch cancel --wait: exit ${whole.status}\n${whole.stdout}`);
    must(single.status === 4, 'the control failed');
    for (const server of [east, west]) { const {move} = await shown(server); say(`${server.site}: ${move.kind} ${move.state}, waiting for ${move.waitingFor}`); }
    await kill(cold);
    const {status} = await call(east, 'GET', `${path}/docs/k`);
    say(`with the destination switched off, a get in ${east.site}: ${status}`);
    promise(whole.status !== 0 || status === 200, `batch cancel --wait exited 0, while the table still needed its destination: a get without it gives ${status}`);
  } finally { decant('cluster', 'heal'); await start(cold).catch(() => {}); }
});
