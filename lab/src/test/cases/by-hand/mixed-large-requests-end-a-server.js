// Overload ends no process, and all that a server holds is bounded. There is no fault, and the server has a deployment's heap of 256 MiB.
// A table of 100 documents of 1 MB is being moved. One token's 255 clients get, scan, write and follow it. Each reads its answer at once, and rests a
// second after a refusal.
// CONTROL=1 has the same load, and no move. PAUSE=1 has no move either, and pauses one of the three nodes for 5 s at a time.
// cluster: --sites 1 --nodes 3 --shared-ring --servers 1 --movers 1 --node-heap 512 --frugal=false
'use strict';
const {fs, http, dir, of, now, alive, east, token, sleep, must, range, dead, say, call, create, write, decant, until, promise, probe} = require('../lib');
const pauses = Boolean(process.env.PAUSE), moves = !process.env.CONTROL && !pauses;
const ranOut = p => /OutOfMemoryError/.test(fs.readFileSync(`${dir}/logs/${p.name}.log`, 'utf8'));
const send = (method, path, body) => new Promise(done => http.request(east.url + path, {method, agent: false, signal: AbortSignal.timeout(15e3),
  headers: {authorization: `Bearer ${token}`, 'content-type': 'application/json', 'content-length': body?.length ?? 0}},
reply => reply.on('error', () => done(0)).on('end', () => done(reply.statusCode)).resume()).on('error', () => done(0)).end(body));

probe('mixed-large-requests-end-a-server', async () => {
  const path = await create('big', 'hot', 16), doc = {pad: 'x'.repeat(1e6)}, keys = range(100).map(i => `k${i}`), statuses = {};
  must((await call(east, 'PUT', '/v1/feeds/search', {tablePrefix: 'big'})).status === 200, 'no feed');
  await write(path, 'put', keys, () => doc, 5);
  if (moves) {
    decant('move', 'start', 'big', '--placement', 'cold', '--shards', '4', '--hold');
    await until(90, 'the move is not held', () => decant('move', 'list').includes('consistent'));
  }
  const ops = (op, count, doc) => Buffer.from(JSON.stringify({ops: keys.slice(0, count).map(key => ({op, table: 'big', key, doc}))}));
  const began = Date.now(), goesOn = () => Date.now() < began + 30e3 && alive(east), [node] = of('storage');
  const clients = (count, ...request) => range(count).map(async () => {
    while (goesOn()) {
      const status = await send(...request);
      statuses[status] = (statuses[status] ?? 0) + 1;
      if (status !== 200) await sleep(1);
    }
  });
  const pausing = async () => {
    while (pauses && goesOn()) for (const signal of ['SIGSTOP', 'SIGCONT']) { await sleep(5); if (alive(node)) process.kill(now(node).pid, signal); }
  };
  await Promise.all([pausing(), ...clients(9, 'POST', '/v1/batch', ops('put', 15, doc)), ...clients(12, 'POST', '/v1/batch', ops('get', 100)),
    ...clients(24, 'GET', `${path}/docs?limit=1000&exact=true`), ...clients(180, 'GET', `${path}/docs/k50`), ...clients(30, 'GET', '/v1/feeds/search/changes?wait=5s')]);
  say(`after ${Math.round((Date.now() - began) / 1000)} s:`, JSON.stringify(statuses));
  promise(!dead().length, `${dead()} ended${ranOut(east) ? ' with an OutOfMemoryError' : ''}`);
});
