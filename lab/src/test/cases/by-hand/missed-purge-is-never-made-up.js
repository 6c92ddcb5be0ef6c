// cluster: --sites 1 --nodes 3 --servers 1 --movers 1 --shared-ring --node-heap 384 --frugal
// needs: mount
// The promise: a node that missed a purge frees the space when it returns. It is down for longer than its neighbours keep what it missed:
// their disks are small, so their logs reach the cap. The mover that ordered the purge is gone too. The node's own disk is intact.
'use strict';
const {of, east, decant, must, range, say, noise, call, until, table, write, kill, starting, start, promise, probe} = require('../lib');
const {log, within} = require('../lib-returning-node');
const {filesOf} = require('../lib-sites');
const {shrink} = require('../lib-own-files');

probe('missed-purge-is-never-made-up', async () => {
  const nodes = of('storage'), away = nodes[2], [mover] = of('mover'), replicaOf = file => file.name.split('/')[1].split('-')[0];
  for (const node of nodes.slice(0, 2)) await shrink(node, 300);
  const path = await table('t', 'cold', 4), filler = await table('filler', 'cold', 16);
  const move = async (placement, shards) => {
    const {id} = (await call(east, 'POST', `${path}/moves`, {placement, shards, retain: '0s'})).json;
    await until(180, 'the move did not end', async () => (await call(east, 'GET', `${path}/moves/${id}`)).json.state === 'purged');
  };
  await write(path, 'put', range(2000).map(i => `k${i}`), () => ({pad: noise(10_000)}), 100);
  await move('cold', 2); // so that the copy lies in files
  const groups = new Set(filesOf(away, /\.sst$/).filter(file => file.bytes > 1e6).map(replicaOf));
  const megabytes = node => filesOf(node, /\.sst$/).filter(file => groups.has(replicaOf(file))).reduce((sum, file) => sum + file.bytes / 1e6, 0);
  const show = () => nodes.map(node => megabytes(node).toFixed(1)).join(', ');
  await until(60, () => `a node lacks the copy: ${show()} MB`, () => nodes.every(node => megabytes(node) > 10));

  await kill(away);
  await move('hot', 4);
  for (const round of range(90)) await write(filler, 'put', range(1000).map(i => `${i}`.padEnd(500, 'x')), () => ({round}));
  await until(90, () => `the others have not freed the copy: ${show()} MB`, () => nodes.slice(0, 2).every(node => megabytes(node) < 1));
  await kill(mover);
  decant(...starting(mover));
  await start(away);
  decant('repair', 'start', '--wait');
  const isFreed = await within(90, () => megabytes(away) < 1);
  say(`the purged copy on each node: ${show()} MB`);
  promise(isFreed, `${away.name} still holds ${megabytes(away).toFixed(0)} MB of a purged copy, 90 s after a repair of all tables was done`);
  must(log(away).includes('-compared'), "the neighbours' logs still reached back");
});
