// cluster: --sites 3 --nodes 1 --servers 1 --movers 1 --shared-ring --node-heap 384 --frugal
// The promise: nothing that a retired site holds reaches the others.
// A site is cut off and retired, and serves on. The cut heals while the one node that still has the fence is paused, and an emptied node starts.
// That one knows of no fence, and must not take the retired site's writes.
'use strict';
const {cluster, of, east, west, sleep, decant, must, range, now, say, call, until, table, batch, write, kill, listens, starting, promise, probe} = require('./lib');
const {retire, replace} = require('./lib-sites');

probe('emptied-node-hears-a-retired-site', async () => {
  const lost = cluster().sites[2], [far] = of('server', lost), [emptied] = of('storage'), [knowing] = of('storage', west.site);
  const path = await table('t', 'hot', 1, [east, west, far]), late = [];
  const found = async (server, keys) => {
    let results;
    await until(120, 'reads fail', async () => ({results} = (await batch(server, path, 'get', keys)).json, results?.every(it => it.status < 500)));
    return results.filter(it => it.status === 200).length;
  };
  await write(path, 'put', ['kept'], () => ({v: 1}), 1, west);
  decant('cluster', 'cut', lost);
  await retire(lost, [east, west]);

  // With no mover, nobody tells the retired site, nor fences again.
  for (const site of [east.site, west.site]) await kill(of('mover', site)[0]);
  await replace(emptied);
  process.kill(now(knowing).pid, 'SIGSTOP');
  try {
    await sleep(40); // Nobody sends any more, and the link drops the notices that it holds after 30 s.
    decant('cluster', 'heal');
    decant(...starting(emptied));
    for (const i of range(50)) {
      if ((await call(far, 'PUT', `${path}/docs/late-${i}`, {v: 1})).status === 200) late.push(`late-${i}`);
      await sleep(1);
    }
  } finally { process.kill(now(knowing).pid, 'SIGCONT'); }
  say('the retired site has acknowledged', late.length, 'writes');
  must(late.length > 25, 'the retired site did not serve on');

  await until(240, 'the node did not come back', () => listens(emptied));
  decant(...starting(of('mover')[0])); // Only a mover opens a shard that all of a site's replicas have lost.
  const crossed = await found(east, late);
  promise(crossed === 0, `${crossed} of the ${late.length} writes that the retired site took afterwards are in ${east.site}`);
  promise(await found(east, ['kept']) === 1, 'the node has not caught up');
});
