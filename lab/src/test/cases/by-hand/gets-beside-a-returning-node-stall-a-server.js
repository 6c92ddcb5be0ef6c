// Promises S1, S10, S11 and S33: one node's absence fails no request, all that a server holds is bounded, and what finds no room gets 429.
// One of a site's three nodes is killed, and misses 1,500 documents of 1 MB. It is started again, and is ready at once. Then 900 of them are asked for,
// each by a get of its own. Hundreds of the gets fail with 503, and a get of a tiny document in another table waits for seconds.
// Cause: only the replica that is asked for rows says that a row is large; an answer of heads never does (ClientCalls.java:140 and 160,
// QuorumRows.java:118). If the one that is asked for rows lacks the key, the get passes LargeReads by (QuorumRows.java:101), fetches the whole row from
// all three replicas (315) and writes it back to all three (334), and nothing bounds how many do so at once. The second read after a failed write-back
// (239, 253) has no bound on a row's size either, so overload brings up to two more reads of each.
// CONTROL=1 kills and starts the node after the import, so that it misses nothing.
// cluster: --sites 1 --nodes 3 --servers 1 --movers 1 --shared-ring --node-heap 1024 --frugal
'use strict';
const {fs, dir, of, east, sleep, must, range, dead, say, call, table, write, kill, start, promise, probe} = require('../lib');
const log = name => fs.readFileSync(`${dir}/logs/${name}.log`, 'utf8');
const tally = all => JSON.stringify(all.reduce((count, it) => ({...count, [it]: (count[it] ?? 0) + 1}), {}));

probe('gets-beside-a-returning-node-stall-a-server', async () => {
  const path = await table('photos', 'hot', 4), other = await table('small'), node = of('storage')[2], doc = {x: 'x'.repeat(1000e3)}, keys = range(1500).map(i => `k${i}`);
  await write(other, 'put', ['a'], () => ({v: 1}));
  if (!process.env.CONTROL) await kill(node);
  await write(path, 'put', keys, () => doc, 2);
  if (process.env.CONTROL) { await sleep(5); await kill(node); }
  must(dead().length === 1, `${dead()} ended during the import`);
  await start(node);
  say('the node is ready');
  let isOver = false, slowest = 0;
  const small = [], large = [], why = new Set();
  const note = (into, reply) => { into.push(reply.status); if (reply.status >= 500) why.add(reply.json.detail ?? reply.text); };
  const bystander = (async () => { for (; !isOver; await sleep(0.1)) {
    const began = Date.now();
    note(small, await call(east, 'GET', `${other}/docs/a`));
    slowest = Math.max(slowest, Date.now() - began);
  } })();
  await Promise.all(keys.slice(-(process.env.GETS ?? 900)).map(key => call(east, 'GET', `${path}/docs/${key}`).then(it => note(large, it))));
  await sleep(2);
  isOver = true;
  await bystander;
  say(`large gets: ${tally(large)}; the other table's: ${tally(small)}, the slowest in ${slowest} ms; lapsed leases: ${log(east.name).match(/lease-lapsed/g)?.length ?? 0}`, [...why].slice(0, 4));
  promise(!dead().length, `the gets have ended ${dead()}, ${dead().filter(it => /OutOfMemoryError/.test(log(it))).length} with OutOfMemoryError`);
  promise([...small, ...large].every(it => it === 200 || it === 429), `with all nodes ready, large gets gave ${tally(large)}, and another table's ${tally(small)}`);
});
