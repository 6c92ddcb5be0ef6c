// Promise: clocks may show any time, and a dead node's lost files are survived. A node runs with its clock an hour ahead, and dies.
// The clock is put right, and its write-ahead logs and its tables' rows are lost.
// needs: gcc
// cluster: --sites 1 --nodes 3 --servers 1 --movers 1 --shared-ring --node-heap 384 --frugal
'use strict';
const {of, sleep, until, kill, listens, probe} = require('./lib');
const {files, startWithClock, forget} = require('./lib-returning-node'), {tableFiles, remove} = require('./lib-own-files');

probe('clock-set-back-hides-damage', async () => {
  const [first] = of('storage', undefined, 'hot');
  await kill(first);
  startWithClock(first, 3600);
  await until(180, 'it did not come back', () => listens(first));
  await forget('though its logs and rows had been deleted while it was dead', async node => {
    await kill(node);
    await sleep(5);
    remove([...files(node.dataDir, /\.log$/), ...tableFiles(node, /\.sst$/)]);
  });
});
