// Tables a and b share a group. The mirror of a stays silent. That of b is silent too, until its move is cancelled.
// The feed must then give b's change, as b is read and written again. Once a is mended too, no acknowledged change may come again.
// Promises: C10, C22, C25. CONTROL=1 does not move b.
// cluster: --sites 1 --nodes 1 --servers 1 --movers 1 --frugal --lease 3s --node-heap 256
'use strict';
const {of, east, command, call, create, kill, start, say, sleep, until, must, promise, probe} = require('../lib');

async function drain(seconds) {
  const given = [];
  for (const end = Date.now() + seconds * 1000; Date.now() < end; await sleep(0.2)) {
    const {status, json} = await call(east, 'GET', '/v1/feeds/f/changes');
    if (json.caughtUp) break;
    if (status !== 200) continue;
    given.push(...json.changes.map(it => `${it.table}/${it.key}`));
    must((await call(east, 'POST', '/v1/feeds/f/acks', {ack: json.ack})).status === 200, 'no ack');
  }
  say(`the feed gave ${given}`);
  return given;
}
async function hold(path) {
  const move = await call(east, 'POST', `${path}/moves`, {placement: 'cold', hold: true});
  await until(60, 'not consistent', async () => (await call(east, 'GET', path)).json.move?.state === 'consistent');
  return move.json;
}
const put = (path, key) => until(60, 'no put', async () => (await call(east, 'PUT', `${path}/docs/${key}`, {})).status === 200);

probe('a-mended-table-waits-in-a-feed', async () => {
  const a = await create('a'), b = await create('b'), [cold] = of('storage', east.site, 'cold');
  must((await call(east, 'PUT', '/v1/feeds/f', {tablePrefix: ''})).status === 200, 'no feed');
  await put(a, 'first');
  await put(b, 'second');
  // A key that is written during a move, or just before it, is in the mirror's log too, and rightly comes again from there.
  await sleep(30);
  await hold(a);
  if (!process.env.CONTROL) await hold(b);
  await kill(cold);
  const given = await drain(20);
  if (!process.env.CONTROL) say((await command(['move', 'cancel', 'b', '--yes'], {timeout: 20e3})).said);
  await put(b, 'third');
  must((await call(east, 'GET', `${b}/docs/second`)).status === 200, 'b is not mended');
  given.push(...await drain(30));
  await start(cold);
  const again = (await drain(60)).filter(it => given.includes(it));
  promise(given.includes('b/second') && !again.length, `while b was readable the feed gave only [${given}], and later it repeated [${again}]`);
});
