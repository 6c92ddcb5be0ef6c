// cluster: --sites 2 --nodes 1 --servers 1 --movers 1 --node-heap 384 --frugal
// The promise: nothing that a retired site holds reaches the others.
// The one machine of a ring without the catalog is replaced twice. At first it must catch up from the other site, and once that is retired it must not.
'use strict';
const {of, east, west, sleep, decant, must, say, call, until, table, write, kill, listens, starting, start, promise, probe} = require('./lib');
const {retire, replace} = require('./lib-sites');

probe('replaced-ring-hears-a-retired-site', async () => {
  const [node] = of('storage', east.site, 'cold'), [mover] = of('mover'), path = await table('t', 'cold');
  const read = key => call(east, 'GET', `${path}/docs/${key}`);
  await write(path, 'put', ['k'], () => ({v: 1}), 1, west);
  await replace(node);
  await start(node);
  await until(60, 'reads fail', async () => (await read('k')).status < 500);
  promise((await read('k')).status === 200, 'the node has not caught up');
  say('it has caught up from the other site');

  decant('cluster', 'cut', west.site);
  await retire(west.site);
  await kill(mover);
  await replace(node);
  decant('cluster', 'heal');
  decant(...starting(node));
  for (let waited = 0; waited < 60 && !await listens(node); waited++) await sleep(1);
  say('with no mover, the node is', await listens(node) ? 'open' : 'shut');
  decant('cluster', 'start', mover.name);
  await until(180, 'the node did not come back', () => listens(node));
  for (let tries = 0; tries < 15; tries++, await sleep(1)) promise((await read('k')).status !== 200, 'it answers with the rows of the retired site');
  must((await call(east, 'GET', path)).status === 200, 'the server is down');
});
