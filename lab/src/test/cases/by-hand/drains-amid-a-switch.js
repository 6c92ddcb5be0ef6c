// Promise: no drain fails a client's request. Two nodes are drained while a dead server holds a switch's handshake up. CONTROL=1: no promotion.
// cluster: --sites 1 --nodes 5 --servers 2 --movers 1 --shared-ring --node-heap 256 --frugal
'use strict';
const {of, east, sleep, say, must, range, call, until, table, write, kill, promise, probe} = require('../lib');
probe('drains-amid-a-switch', async () => {
  const paths = await Promise.all(range(6).map(() => table('moved')));
  const moves = await Promise.all(paths.map(async path => {
    await write(path, 'put', ['k'], () => ({v: 1}));
    const move = `${path}/moves/${(await call(east, 'POST', `${path}/moves`, {placement: 'cold', hold: true, retain: '1h'})).json.id}`;
    await until(120, 'not consistent', async () => (await call(east, 'GET', move)).json.state === 'consistent');
    return move;
  }));
  await sleep(2);
  let runs = true, sent = 0; const failed = [];
  const load = Promise.all(paths.map(async path => { for (; runs; await sleep(0.1)) { const r = await call(east, 'GET', `${path}/docs/k`); sent++; if (r.status !== 200) failed.push([Date.now(), r.text]); } }));
  await kill(of('server')[1]);
  if (!process.env.CONTROL) await Promise.all(moves.map(move => call(east, 'POST', `${move}/promote`)));
  const two = of('storage').slice(0, 2).map(it => it.name);
  for (const name of two) must((await call(east, 'POST', `/v1/nodes/${name}/drain`)).status === 202, 'no drain');
  say('draining');
  await until(180, 'not drained', async () => (await call(east, 'GET', '/v1/nodes')).json.nodes?.filter(it => it.state === 'drained').length === 2);
  say('drained');
  await sleep(12);
  runs = false; await load;
  promise(!failed.length, `${failed.length} of ${sent} reads failed, over ${failed.at(-1)?.[0] - failed[0]?.[0]} ms: ${failed[0]?.[1]}`);
});
