// All that a server holds is bounded, and a pause costs only time. A hundred feeds have one consumer each, which waits for changes.
// The catalog stalls for 4 s, and four documents of 1 MB are written to a ring that is well. The server has a deployment's heap of 256 MiB.
// CONTROL=1 pauses no node.
// cluster: --sites 1 --nodes 3 --servers 1 --movers 1 --node-heap 512 --frugal=false
'use strict';
const {fs, dir, of, east, sleep, must, range, now, alive, dead, say, call, create, batch, until, noise, promise, probe} = require('../lib');
const control = Boolean(process.env.CONTROL), FEEDS = 100;
const ranOut = p => /OutOfMemoryError/.test(fs.readFileSync(`${dir}/logs/${p.name}.log`, 'utf8'));
const signal = (nodes, name) => nodes.filter(alive).forEach(p => process.kill(now(p).pid, name));

probe('waiting-feed-readers-end-a-server', async () => {
  const photos = await create('photos', 'cold', 1), other = await create('other', 'hot', 16), pad = noise(1e6), statuses = {};
  for (const i of range(FEEDS)) must((await call(east, 'PUT', `/v1/feeds/f${i}`, {tablePrefix: 'photos'})).status === 200, 'no feed');
  let goesOn = true, seen = 0;
  const consumers = range(FEEDS).map(async i => {
    while (goesOn) {
      const page = await call(east, 'GET', `/v1/feeds/f${i}/changes?wait=20s`);
      statuses[page.status] = (statuses[page.status] ?? 0) + 1;
      if (page.status !== 200) { await sleep(1); continue; }
      seen += page.json.changes.length;
      await call(east, 'POST', `/v1/feeds/f${i}/acks`, {ack: page.json.ack});
    }
  });
  const neighbour = (async () => { for (; goesOn; await sleep(0.2)) await call(east, 'PUT', `${other}/docs/k${Math.random()}`, {}); })();
  await call(east, 'PUT', `${photos}/docs/first`, {});
  await until(60, 'the feeds report nothing', () => seen >= FEEDS);
  await sleep(5);
  const stalled = control ? [] : of('storage', undefined, 'hot').slice(0, 2);
  signal(stalled, 'SIGSTOP');
  const put = await batch(east, photos, 'put', ['a', 'b', 'c', 'd'], () => ({pad}));
  await sleep(4);
  signal(stalled, 'SIGCONT');
  must(put.json.results?.every(it => it.status === 200), 'the documents were not stored');
  await until(60, () => `only ${seen} changes came`, () => dead().length || seen >= 5 * FEEDS);
  goesOn = false;
  say(JSON.stringify(statuses), seen);
  promise(!dead().length, `${dead()} ended${ranOut(east) ? ' with an OutOfMemoryError' : ''}`);
});
