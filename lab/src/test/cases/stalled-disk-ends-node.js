// Promise: overload kills nothing, and a slow disk "pushes back".
// A client's request ends once two other replicas have answered, while the third still holds the write for its disk.
// Unless those are bounded in bytes, a disk that stops for some seconds (fsfreeze beneath its loop device; needs root) fills the heap. CONTROL=1 leaves the disk alone.
// The node must also serve again within 180 s of the thaw, and nobody starts it.
// needs: loop fsfreeze
// cluster: --sites 1 --nodes 3 --servers 1 --movers 1 --shared-ring --node-heap 384 --frugal
'use strict';
const {of, east, sleep, range, alive, say, noise, table, batch, promise, probe} = require('./lib');
const {install, stall, ranOutOfMemory, servesAgain} = require('./lib-power');

probe('stalled-disk-ends-node', async () => {
  const [node] = of('storage'), doc = {x: noise(100000)};
  await install([node]);
  const path = await table('t', 'hot', 16), isOut = () => ranOutOfMemory(node);
  let n = 0, written = 0, seconds = 0, busy = true;
  range(8).map(async () => { for (; busy; await sleep(0.1)) written += (await batch(east, path, 'put', range(5).map(() => `k${n++}`), () => doc)).json.results?.filter(r => r.status === 200).length / 10 || 0; });
  await sleep(5);
  const thaw = process.env.CONTROL ? () => {} : stall(node);
  written = 0;
  try { while (seconds++ < 40 && !isOut()) await sleep(1); } finally { thaw(); }
  await sleep(5);
  busy = false;
  say(`${written.toFixed(0)} MB were written while the disk stood`);
  const isBack = await servesAgain(node, path);
  promise(!isOut(), `the node ran out of memory after its disk had stood for ${seconds} s, in which clients wrote ${written.toFixed(0)} MB`);
  promise(isBack, `the node ${alive(node) ? 'runs, but does not serve' : 'has ended, and is not back'} 180 s after its disk came back`);
});
