// cluster: --sites 2 --nodes 1 --servers 1 --movers 1 --shared-ring --node-heap 384 --frugal
// needs: mount
// docs/api.md: any server of any site takes any call. A batch is paused in a cut that outlasts the catalog's log: the home site's disk is small,
// and other calls push the pause out of that log. After the healing and a repair, the other site must show the batch as paused.
'use strict';
const {of, east, west, sleep, decant, must, range, noise, call, until, table, nameOf, promise, probe} = require('./lib');
const {log, signal, within} = require('./lib-returning-node');
const {shrink} = require('./lib-own-files');

probe('paused-batch-runs-on-in-other-sites', async () => {
  const paths = await Promise.all(range(3).map(() => table('t'))), [mover] = of('mover', west.site);
  const plan = ['batch weekly', ...paths.map(path => `${nameOf(path)} shards=4 retain=0s`)].join('\n');
  const state = async server => (await call(server, 'GET', '/v1/batches/weekly')).json.state;
  await shrink(of('storage')[0], 96);
  signal(mover, 'SIGSTOP'); // A real batch takes hours. This keeps a small one open.
  try {
    await until(60, 'the plan was refused', async () => (await call(east, 'POST', '/v1/batches', {plan})).status === 202);
    await until(60, 'not replicated', async () => await state(west) === 'running');
    for (const path of paths) await until(60, 'no move was ordered', async () => (await call(west, 'GET', path)).json.move);
    decant('cluster', 'cut', west.site);
    await until(60, 'the pause was refused', async () => (await call(east, 'POST', '/v1/batches/weekly/pause')).status === 202);
  } finally { signal(mover, 'SIGCONT'); }
  await Promise.all([sleep(50), ...range(8).map(async () => {
    for (const _ of range(600)) await call(east, 'DELETE', '/v1/tables/absent', undefined, {'idempotency-key': noise(200)});
  })]);
  decant('cluster', 'heal');
  await until(120, 'the pause of its move did not arrive', async () => (await call(west, 'GET', paths[0])).json.move?.paused);
  const {id} = (await call(west, 'POST', '/v1/repairs', {})).json;
  await until(120, 'the repair did not end', async () => (await call(west, 'GET', `/v1/repairs/${id}`)).json.state === 'done');
  must(log(of('storage', west.site)[0]).includes('-compared'), 'the log still reached back');
  must(await state(east) === 'paused', 'it is not paused');
  promise(await within(90, async () => await state(west) === 'paused'), `90 s after the healing and a repair, the paused batch is "${await state(west)}" in ${west.site}`);
});
