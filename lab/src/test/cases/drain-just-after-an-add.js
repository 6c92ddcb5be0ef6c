// Promise: a drain is refused only if its replicas have nowhere to go. Each of the first three nodes is drained the moment that another has been added.
// cluster: --sites 1 --nodes 3 --servers 1 --movers 1 --shared-ring --node-heap 256 --frugal
'use strict';
const {cluster, of, east, decant, range, call, until, table, write, kill, documents, promise, probe} = require('./lib');

probe('drain-just-after-an-add', async () => {
  const path = await table('kept', 'hot', 4), keys = range(100).map(i => `k${i}`);
  await write(path, 'put', keys, () => ({v: 1}));
  for (const old of of('storage')) {
    decant('cluster', 'add-node', '--site', cluster().sites[0], '--ring', old.ring);
    const drain = await call(east, 'POST', `/v1/nodes/${old.name}/drain`);
    promise(drain.status === 202, `the drain of ${old.name} got ${drain.status}: ${drain.text}`);
    await until(240, `${old.name} is not drained`,
      async () => (await call(east, 'GET', '/v1/nodes')).json.nodes?.some(it => it.name === old.name && it.state === 'drained'));
    await kill(old);
  }
  promise(Object.keys(await documents(path)).length === keys.length, 'documents are missing');
});
