// cluster: --sites 1 --nodes 3 --servers 1 --movers 1 --shared-ring --node-heap 192 --frugal
// Four tables of the largest documents move at once. The documents are then deleted, and rollbacks carry the deletions to the old rows. No node may end.
'use strict';
const {east, range, dead, say, noise, call, until, table, write, promise, probe} = require('./lib');

probe('the-largest-documents-move-in-the-smallest-heap', async () => {
  const paths = await Promise.all(range(4).map(() => table('large', 'hot', 8))), keys = range(80).map(i => `k${i}`);
  for (const path of paths) await write(path, 'put', keys, () => ({x: noise(1040e3)}), 2);
  const promoted = async (path, order) => {
    const {id} = (await order).json;
    await until(240, 'a move did not end', async () => dead().length || (await call(east, 'GET', `${path}/moves/${id}`)).json.state === 'promoted');
    promise(!dead().length, `${dead()} ended`);
    return id;
  };
  say('loaded');
  const ids = await Promise.all(paths.map(path => promoted(path, call(east, 'POST', `${path}/moves`, {placement: 'cold', shards: 4}))));
  say('moved');
  for (const path of paths) await write(path, 'delete', keys);
  await Promise.all(paths.map((path, i) => promoted(path, call(east, 'POST', `${path}/moves/${ids[i]}/cancel`))));
});
