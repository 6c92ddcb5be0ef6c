// Promise: killing a node may cost time, but never a right answer. One node's write-ahead logs are deleted under it, and it is killed 45 s later.
// SECONDS_LATER=0 kills it before it can notice.
// cluster: --sites 1 --nodes 3 --servers 1 --movers 1 --shared-ring --node-heap 384 --frugal
'use strict';
const {sleep, kill, probe} = require('./lib'), {files, forget} = require('./lib-returning-node'), {remove} = require('./lib-own-files');

probe('log-deleted-while-running', () => forget('though its write-ahead logs had been deleted before it was killed', async node => {
  remove(files(node.dataDir, /\.log$/));
  await sleep(Number(process.env.SECONDS_LATER ?? 45));
  await kill(node);
}));
