// Promise: a node stops at SIGTERM. It finds damage just as it stops, and so wants to rebuild its replicas. Then it gets the signal at each stage of its start.
// cluster: --sites 1 --nodes 3 --servers 1 --movers 1 --shared-ring --node-heap 384 --frugal
'use strict';
const {sleep, decant, of, must, range, alive, say, table, write, start, promise, probe} = require('./lib');
const {signal, within} = require('./lib-returning-node'), {tableFiles, remove, flush, setAside} = require('./lib-own-files');

probe('a-stop-amid-damage', async () => {
  const [node] = of('storage'), stops = () => within(120, () => !alive(node));
  await write(await table('t'), 'put', range(200).map(i => `k${i}`), () => ({v: 1}), 50);
  await flush(node);
  signal(node, 'SIGSTOP');
  remove(tableFiles(node, /\.sst$/));
  await sleep(3); // Its next look at the files is then due.
  signal(node, 'SIGTERM');
  signal(node, 'SIGCONT');
  promise(await stops(), 'the node did not stop within 120 s, as it had found damage');
  for (const seconds of [0.1, 0.2, 0.4, 0.7, 1, 1.5, 2, 3, 4, 6]) {
    decant('cluster', 'start', node.name);
    await sleep(seconds);
    signal(node, 'SIGTERM');
    promise(await stops(), `the node did not stop within 120 s of a signal ${seconds} s into its start`);
    say('stopped, after', seconds, 's of its start');
  }
  await start(node);
  must(setAside(node), 'it found no damage');
});
