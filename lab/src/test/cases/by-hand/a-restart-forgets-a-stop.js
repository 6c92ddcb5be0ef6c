// Promise: a node stops at SIGTERM. It finds damage just as it stops, and so wants to start again. Then it gets the signal while it starts.
// cluster: --sites 1 --nodes 3 --servers 1 --movers 1 --shared-ring --node-heap 384 --frugal
'use strict';
const {fs, sleep, decant, of, must, range, alive, say, table, write, start, promise, probe} = require('../lib');
const {log, signal, files, within} = require('../lib-returning-node');

probe('a-restart-forgets-a-stop', async () => {
  const [node] = of('storage'), stops = () => within(120, () => !alive(node));
  await write(await table('t'), 'put', range(200).map(i => `k${i}`), () => ({v: 1}), 50);
  signal(node, 'SIGTERM'); // which flushes
  must(await stops(), 'it does not stop');
  await start(node);
  const skip = log(node).length;
  signal(node, 'SIGSTOP');
  files(`${node.dataDir}/data/decant_hot`, /-Data\.db$/).forEach(file => fs.rmSync(file));
  await sleep(21); // Its next pass over the files is then due.
  signal(node, 'SIGTERM');
  signal(node, 'SIGCONT');
  promise(await stops(), 'the node did not stop within 120 s, as it had found damage');
  must(log(node).slice(skip).includes('Starting again'), 'it found no damage');
  for (const seconds of [0.2, 1, 2, 3, 4, 5, 6, 8, 12]) {
    decant('cluster', 'start', node.name);
    await sleep(seconds);
    signal(node, 'SIGTERM');
    promise(await stops(), `the node did not stop within 120 s of a signal ${seconds} s into its start`);
    say('stopped, after', seconds, 's of its start');
  }
  await start(node);
});
