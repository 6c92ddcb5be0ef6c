// Promises: a site comes back by itself after a loss of power, and catching up goes on in a hold. The target loses power amid the switch's handshake,
// which a dead server holds up. CONTROL=1 leaves the hold out.
// cluster: --sites 1 --nodes 1 --servers 2 --movers 1 --catalog-ring --node-heap 384 --frugal
'use strict';
const {of, east, sleep, must, range, call, until, table, write, kill, start, reboot, promise, probe} = require('./lib');

probe('a-hold-keeps-a-switched-table-shut', async () => {
  const [target] = of('storage', undefined, 'cold'), path = await table('moved');
  const move = `${path}/moves/${(await call(east, 'POST', `${path}/moves`, {placement: 'cold', hold: true, retain: '1h'})).json.id}`;
  const reaches = state => until(120, `the move is not ${state}`, async () => (await call(east, 'GET', move)).json.state === state);
  await reaches('consistent');
  await write(path, 'put', range(20).map(i => `k${i}`), () => ({v: 1}));
  if (!process.env.CONTROL) must((await call(east, 'POST', '/v1/background/hold', {for: '10m'})).status === 200, 'no hold');
  await sleep(2);
  await kill(of('server')[1]);
  let writes = true;
  const writers = Promise.all(range(4).map(async i => { while (writes) await call(east, 'PUT', `${path}/docs/w${i}`, {v: 1}); }));
  must((await call(east, 'POST', `${move}/promote`)).status === 202, 'the promotion was refused');
  await reaches('promoted');
  await sleep(1);
  writes = false;
  await writers;
  await kill(target);
  reboot(target);
  await start(target);
  let read;
  await until(90, '', async () => (read = await call(east, 'GET', `${path}/docs/k1`)).status === 200).catch(() => promise(false, `a read still gets ${read.text}`));
  await until(90, '', async () => (await call(east, 'GET', move)).json.promotedEverywhere).catch(() => promise(false, 'reads still need the old copy'));
});
