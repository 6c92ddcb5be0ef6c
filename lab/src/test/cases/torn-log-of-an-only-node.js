// Promise: a node that ended on a write that failed starts again, with all that it acknowledged. Here a part of that write ends each write-ahead log of a ring's only node.
// cluster: --sites 1 --nodes 1 --servers 1 --movers 1 --shared-ring --node-heap 384 --frugal
'use strict';
const {fs, of, sleep, decant, range, table, write, kill, listens, promise, probe} = require('./lib');
const {files, within, waitsFor, missing} = require('./lib-returning-node');

probe('torn-log-of-an-only-node', async () => {
  const [node] = of('storage'), path = await table('t'), keys = range(200).map(i => `k${i}`);
  await write(path, 'put', keys, () => ({v: 1}), 50);
  await kill(node);
  // A write that is cut short leaves the start of a record: here, of one like the log's first.
  for (const file of files(node.dataDir, /\.log$/)) fs.appendFileSync(file, fs.readFileSync(file).subarray(0, 20));
  await sleep(1);
  decant('cluster', 'start', node.name);
  promise(await within(60, () => listens(node)), `it does not start: ${await waitsFor(node)}`);
  promise(await missing(path, keys, 60) === 0, 'acknowledged documents are gone');
});
