// Promise: a read returns what its site acknowledged. Opening a node's files of rows fails with EIO as it starts. One neighbour has missed the writes, and the
// other is dead. The node may end, wait, or read the files after all.
// needs: strace
// cluster: --sites 1 --nodes 3 --servers 1 --movers 1 --shared-ring --node-heap 384 --frugal
'use strict';
const {fs, spawn, dir, of, sleep, decant, must, range, until, table, write, kill, listens, promise, probe} = require('./lib');
const {within, missing} = require('./lib-returning-node'), {tableFiles, stop, flush} = require('./lib-own-files');

probe('unopened-file-is-skipped', async () => {
  const [first, second, stale] = of('storage'), path = await table('t', 'hot', 4), keys = range(100).map(i => `k${i}`);
  await kill(stale);
  await write(path, 'put', keys, () => ({v: 1}));
  await flush(first);
  await stop(first);
  await kill(second);
  const paths = tableFiles(first, /\.sst$/).flatMap(file => ['-P', file]);
  const tracer = spawn('strace', ['-f', '-I1', '-o', `${dir}/opens`, '-e', 'trace=openat', '-e', 'inject=openat:error=EIO', ...paths,
    './decant', 'cluster', 'start', first.name, '--dir', dir], {stdio: 'ignore'});
  try {
    await until(120, 'no open failed', () => fs.existsSync(`${dir}/opens`) && fs.readFileSync(`${dir}/opens`, 'utf8').includes('INJECTED'));
  } finally { tracer.kill(); }
  decant('cluster', 'start', stale.name);
  if (!await within(60, () => listens(first))) return;
  await sleep(5);
  const lost = await missing(path, keys, 60);
  must(lost !== undefined, 'reads fail');
  promise(!lost, `${lost} of ${keys.length} acknowledged documents are 404`);
});
