// Sites converge unasked after a cut, a healing fails no request, and large writes kill nothing.
// A table has 400 documents of the greatest size in two sites. In a cut a client of one site deletes them, five at a time. At the healing one small page
// brings all the deletions to the other site, whose nodes have the smallest heap, and cannot hold the old rows all at once.
// CONTROL=1 deletes keys that have no documents.
// cluster: --sites 2 --nodes 3 --servers 1 --movers 1 --shared-ring --node-heap 192 --frugal
'use strict';
const {fs, dir, of, east, west, sleep, decant, must, range, dead, say, call, until, table, write, promise, probe} = require('./lib');
const ranOut = p => /OutOfMemoryError/.test(fs.readFileSync(`${dir}/logs/${p.name}.log`, 'utf8'));

probe('deletes-in-a-cut-end-the-other-site', async () => {
  const path = await table('large', 'hot', 1), other = await table('other'), keys = range(400).map(i => `k${i}`), doc = {x: 'x'.repeat(1040e3)};
  const inWest = async doc => (await call(west, 'GET', doc)).status;
  await write(other, 'put', ['a'], () => ({v: 1}));
  await write(path, 'put', keys, () => doc, 3);
  await write(path, 'put', ['imported'], () => ({v: 1}));
  await until(120, 'the import was not replicated', async () => await inWest(`${path}/docs/imported`) === 200);
  await sleep(3);
  decant('cluster', 'cut', west.site);
  await sleep(6);
  await write(path, 'delete', process.env.CONTROL ? keys.map(key => `no-${key}`) : keys, undefined, 5);
  await write(path, 'put', ['last'], () => ({v: 1}));
  must(!dead().length, `${dead()} ended before the healing`);
  decant('cluster', 'heal');
  say('healed');
  await sleep(20);
  const ended = dead(), status = await inWest(`${other}/docs/a`);
  promise(!ended.length, `the healing has ended ${ended}, ${of('storage', west.site).filter(ranOut).length} with OutOfMemoryError, and a get of another table there gives ${status}`);
  promise(await until(60, 'no', async () => await inWest(`${path}/docs/last`) === 200).then(() => true, () => false), 'the sites do not converge');
});
