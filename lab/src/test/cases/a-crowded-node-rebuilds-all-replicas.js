// Promise: a node whose disk is three quarters full, and which finds all of its tables' replicas damaged at once, rebuilds them unasked.
// cluster: --sites 1 --nodes 3 --servers 1 --movers 1 --shared-ring --node-heap 384 --frugal
// needs: mount
'use strict';
const {fs, of, range, say, noise, table, write, start, promise, probe} = require('./lib');
const {log, within} = require('./lib-returning-node'), {tableFiles, stop, flush, shrink} = require('./lib-own-files');

probe('a-crowded-node-rebuilds-all-replicas', async () => {
  const [node] = of('storage');
  await write(await table('t', 'hot', 16), 'put', range(20_000).map(i => `k${i}`), () => ({v: noise(16_000)}), 100);
  await flush(node);
  const held = () => tableFiles(node, /\.sst$/).reduce((sum, file) => sum + fs.statSync(file).size, 0), before = held();
  await shrink(node, Math.ceil(before / 0.75 / 2 ** 20));
  await stop(node);
  tableFiles(node, /MANIFEST/).forEach(file => fs.rmSync(file));
  await start(node, 600);
  say(`it votes again, and holds ${held()} bytes where it had ${before}`);
  promise(await within(60, () => fs.readdirSync(`${node.dataDir}/aside`).length === 0), 'a damaged folder is still there');
  promise(held() > 0.9 * before && !log(node).includes('disk-failed'), 'its disk ran full');
});
