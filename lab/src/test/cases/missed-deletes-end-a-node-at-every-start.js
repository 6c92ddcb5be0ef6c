// Killing a node may cost time, it is ready at once afterwards, and the cluster recovers by itself.
// A table has 400 documents of the greatest size. While one node is down a client deletes them, five at a time. At its start one small page brings it
// all the deletions. It has the smallest heap, and cannot hold the old rows all at once.
// CONTROL=1 deletes them before the kill.
// cluster: --sites 1 --nodes 3 --servers 1 --movers 1 --shared-ring --node-heap 192 --frugal
'use strict';
const {fs, dir, of, east, sleep, decant, must, range, alive, dead, say, table, write, kill, listens, promise, probe} = require('./lib');
const timesOut = p => fs.readFileSync(`${dir}/logs/${p.name}.log`, 'utf8').match(/OutOfMemoryError/g)?.length ?? 0;

probe('missed-deletes-end-a-node-at-every-start', async () => {
  const path = await table('large', 'hot', 4), keys = range(400).map(i => `k${i}`), doc = {x: 'x'.repeat(1040e3)}, node = of('storage')[2];
  const deleteAll = () => write(path, 'delete', keys, undefined, 5);
  await write(path, 'put', keys, () => doc, 3);
  if (process.env.CONTROL) await deleteAll();
  await sleep(5);
  must(!dead().length, `the import has ended ${dead()}`);
  await kill(node);
  if (!process.env.CONTROL) await deleteAll();
  must(dead().length === 1, `the deletes have ended ${dead()}`);
  let ends = 0;
  for (; ends < 3; ends++) {
    try { decant('cluster', 'start', node.name); } catch { /* it has ended already */ }
    for (let waited = 0; waited < 25 && alive(node); waited++) await sleep(1);
    say(`start ${ends + 1}: the node ${alive(node) ? 'runs' : 'has ended'}`);
    if (alive(node)) break;
  }
  promise(ends === 0, `the node has ended after ${ends} of ${Math.min(3, ends + 1)} starts, and its log has ${timesOut(node)} OutOfMemoryErrors`);
  promise(await listens(node), 'the node is not ready 25 s after its start');
});
