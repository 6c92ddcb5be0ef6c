// Promise: once a move shows promotedEverywhere, no site needs the old copy. A dead server holds the switch's handshake up, and the target loses power meanwhile.
// If the move shows promotedEverywhere, the old ring is switched off. CONTROL=1: the power fails 5 s after that.
// cluster: --sites 1 --nodes 1 --servers 2 --movers 1 --catalog-ring --node-heap 384 --frugal
'use strict';
const {of, east, sleep, say, must, range, call, until, table, write, kill, start, reboot, promise, probe} = require('./lib');

probe('promoted-everywhere-needs-the-old-copy', async () => {
  const [target] = of('storage', undefined, 'cold'), [old] = of('storage', undefined, 'hot'), path = await table('moved');
  const within = (seconds, holds) => until(seconds, '', holds).then(() => true, () => false);
  await write(path, 'put', range(20).map(i => `k${i}`), () => ({v: 1}));
  const move = `${path}/moves/${(await call(east, 'POST', `${path}/moves`, {placement: 'cold', hold: true, retain: '1h'})).json.id}`;
  const shown = async () => (await call(east, 'GET', move)).json, isDone = async () => (await shown()).promotedEverywhere;
  await until(120, 'the move is not consistent', async () => (await shown()).state === 'consistent');
  await sleep(2);
  await kill(of('server')[1]);
  must((await call(east, 'POST', `${move}/promote`)).status === 202, 'the promotion was refused');
  await until(120, 'the move is not promoted', async () => (await shown()).state === 'promoted');
  await sleep(1);
  if (process.env.CONTROL) await within(60, isDone).then(() => sleep(5));
  await kill(target);
  reboot(target);
  if (!await within(25, isDone)) {
    await start(target);
    await until(120, 'the move is not promoted everywhere', isDone);
    await kill(target);
    reboot(target);
  }
  say('promotedEverywhere, so the old ring is switched off');
  await kill(old);
  await start(target);
  let read;
  promise(await within(60, async () => (read = await call(east, 'GET', `${path}/docs/k1`)).status === 200), `a read still gets ${read.text}`);
});
