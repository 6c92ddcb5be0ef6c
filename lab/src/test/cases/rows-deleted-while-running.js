// Promise: restarting a node may cost time, but never a right answer. One node's files of rows are deleted under it, and it is stopped in good order 3 s later.
// cluster: --sites 1 --nodes 3 --servers 1 --movers 1 --shared-ring --node-heap 384 --frugal
'use strict';
const {sleep, probe} = require('./lib'), {forget} = require('./lib-returning-node'), {tableFiles, remove, stop, flush} = require('./lib-own-files');

probe('rows-deleted-while-running', () => forget('though its rows had been deleted 3 s before a clean stop', async node => {
  await flush(node);
  remove(tableFiles(node, /\.sst$/));
  await sleep(3);
  await stop(node);
}));
