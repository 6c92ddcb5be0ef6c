// One table has 120 documents of 300 KB that are due to expire, and a held move whose destination is paused. Another table, on a healthy ring, has a few such documents.
// They are still served minutes after their deadline.
// Promise: C17.
// Cause: DocumentExpiry (DocumentExpiry.java:74 and 191) has two turns for all tables' rows over 256 KiB, and each round of the first table holds one until it times out.
// With CONTROL=1 nothing is paused. BYTES=1000 makes the documents small.
// cluster: --sites 1 --nodes 1 --servers 1 --movers 1 --frugal --lease 3s --node-heap 256
'use strict';
const {of, now, east, call, create, write, range, noise, say, sleep, until, must, promise, probe} = require('./lib');

probe('a-silent-mirror-stops-other-tables-expiry', async () => {
  const moving = await create('moving'), healthy = await create('healthy'), doc = {text: noise(Number(process.env.BYTES ?? 300e3))};
  const put = async (path, key, ttl) => must((await call(east, 'PUT', `${path}/docs/${key}?ttl=${ttl}s`, doc)).status === 200, 'no put');
  must((await call(east, 'POST', `${moving}/moves`, {placement: 'cold', hold: true})).status === 202, 'no move');
  await until(60, 'not consistent', async () => (await call(east, 'GET', moving)).json.move.state === 'consistent');
  const due = Date.now() + 20e3, left = () => Math.ceil((due - Date.now()) / 1000);
  for (const i of range(120)) await put(moving, i, left());
  for (const i of range(3)) await put(healthy, i, left() + 15);
  const paused = process.env.CONTROL ? [] : of('storage', east.site, 'cold');
  paused.forEach(p => process.kill(now(p).pid, 'SIGSTOP'));
  try {
    await sleep(left() + 15);
    for (const deadline = Date.now(); ; await sleep(1)) {
      const statuses = await Promise.all(range(3).map(async i => (await call(east, 'GET', `${healthy}/docs/${i}`)).status)), late = Math.round((Date.now() - deadline) / 1000);
      if (statuses.every(it => it === 404)) return say(`gone ${late} s after their deadline`);
      promise(late < 150, `${late} s after their deadline the healthy table's documents get ${statuses}`);
    }
  } finally {
    paused.forEach(p => process.kill(now(p).pid, 'SIGCONT'));
  }
});
