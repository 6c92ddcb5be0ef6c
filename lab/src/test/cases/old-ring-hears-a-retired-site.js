// cluster: --sites 2 --nodes 1 --servers 1 --movers 1 --node-heap 384 --frugal
// The promise: nothing that a retired site holds reaches the others.
// The only remaining machine of a ring without the catalog is put back to before the retirement, with a reboot. So only the catalog knows of that.
// The retired site is reachable again, and serves on. No mover runs, and the server is paused at first.
'use strict';
const {of, east, west, decant, must, call, until, table, write, kill, listens, starting, start, promise, probe} = require('./lib');
const {signal, within} = require('./lib-returning-node');
const {retire, keepDisk} = require('./lib-sites');

probe('old-ring-hears-a-retired-site', async () => {
  const [node] = of('storage', east.site, 'cold'), path = await table('t', 'cold');
  await write(path, 'put', ['early'], () => ({v: 1}));
  decant('cluster', 'cut', west.site);
  await kill(node);
  const putBack = keepDisk(node);
  await start(node);
  await retire(west.site);

  for (const p of [of('mover')[0], node]) await kill(p);
  await write(path, 'put', ['late'], () => ({v: 1}), 1, west);
  putBack();
  signal(east, 'SIGSTOP');
  try {
    decant('cluster', 'heal');
    decant(...starting(node));
    await within(40, () => listens(node));
  } finally { signal(east, 'SIGCONT'); }

  promise(await within(180, () => listens(node)), 'the node waits for a mover');
  let scan;
  await until(120, 'reads fail', async () => (scan = await call(east, 'GET', `${path}/docs`)).status === 200);
  const keys = scan.json.docs.map(it => it.key);
  promise(!keys.includes('late'), `a write that the retired site took afterwards is in ${east.site}`);
  must(keys.includes('early'), 'the old disk was not used');
});
