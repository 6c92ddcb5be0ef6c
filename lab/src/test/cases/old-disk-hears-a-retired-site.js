// cluster: --sites 3 --nodes 1 --servers 1 --movers 1 --shared-ring --node-heap 384 --frugal
// The promise: nothing that a retired site holds reaches the others.
// A node's disk is put back to before the retirement, with a reboot, so it shows no damage, and knows of no fence.
// The retired site is reachable again, and serves on. The only node that knows better is paused.
'use strict';
const {cluster, of, east, west, sleep, decant, must, range, call, until, table, kill, listens, starting, start, promise, probe} = require('./lib');
const {signal} = require('./lib-returning-node');
const {retire, keepDisk} = require('./lib-sites');

probe('old-disk-hears-a-retired-site', async () => {
  const lost = cluster().sites[2], [far] = of('server', lost), [node] = of('storage');
  const path = await table('t', 'hot', 1, [east, west, far]), late = [];
  decant('cluster', 'cut', lost);
  await kill(node);
  const putBack = keepDisk(node);
  await start(node);
  await retire(lost, [east, west]);

  // With no mover, nobody tells the retired site, nor fences again.
  for (const p of [of('mover')[0], of('mover', west.site)[0], node]) await kill(p);
  putBack();
  await sleep(40); // Nobody sends any more, and the link drops the notices that it holds after 30 s.
  const [witness] = of('storage', west.site);
  signal(witness, 'SIGSTOP');
  try {
    decant('cluster', 'heal');
    decant(...starting(node));
    for (const i of range(40)) {
      if ((await call(far, 'PUT', `${path}/docs/late-${i}`, {v: 1})).status === 200) late.push(`late-${i}`);
      await sleep(1);
    }
  } finally { signal(witness, 'SIGCONT'); }
  must(late.length > 25, 'the retired site did not serve on');

  await until(240, 'the node did not come back', () => listens(node));
  let scan;
  await until(120, 'reads fail', async () => (scan = await call(east, 'GET', `${path}/docs`)).status === 200);
  promise(!scan.json.docs.length, `${scan.json.docs.length} of the ${late.length} writes that the retired site took afterwards are in ${east.site}`);
});
