// Promise: a node that ended on a write that failed starts again, with all that it acknowledged. Here a part of that write is in the commit log of a ring's only node.
// cluster: --sites 1 --nodes 1 --servers 1 --movers 1 --shared-ring --node-heap 384 --frugal
'use strict';
const {fs, of, sleep, decant, must, range, table, write, kill, listens, promise, probe} = require('../lib');
const {log, files, within, missing} = require('../lib-returning-node');

probe('torn-log-of-an-only-node', async () => {
  const [node] = of('storage'), path = await table('t'), keys = range(200).map(i => `k${i}`);
  await write(path, 'put', keys, () => ({v: 1}), 50);
  await kill(node);
  // The time of a file that is being written may be up to two seconds after the last beat, so this passes for the node's own write.
  const segment = files(`${node.dataDir}/commitlog`, /log$/).sort()[0], bytes = fs.readFileSync(segment);
  let end = 20;
  while (end + 4 <= bytes.length && bytes.readInt32BE(end)) end = bytes.readInt32BE(end);
  fs.writeSync(fs.openSync(segment, 'r+'), Buffer.alloc(40, 7), 0, 40, end);
  await sleep(1);
  decant('cluster', 'start', node.name);
  promise(await within(60, () => listens(node)), `it does not start: ${log(node).match(/IOException.*/)?.[0]}`);
  must(/ends in a write that failed/.test(log(node)), 'the write came too late to be its own');
  promise(await missing(path, keys, 60) === 0, 'acknowledged documents are gone');
});
