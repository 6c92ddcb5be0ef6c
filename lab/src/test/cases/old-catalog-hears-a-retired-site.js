// cluster: --sites 2 --nodes 1 --servers 1 --movers 1 --shared-ring --node-heap 384 --frugal
// The promise: once the configuration lists a site as retired, nothing that it holds reaches the others, even if no disk remembers its retirement.
// The only remaining node is put back to before the retirement, and every process starts anew. The retired site is reachable again, and serves on.
'use strict';
const {fs, dir, cluster, of, east, west, sleep, decant, must, call, until, table, write, kill, listens, starting, start, promise, probe} = require('./lib');
const {within} = require('./lib-returning-node');
const {retire, keepDisk} = require('./lib-sites');

/** As a render of a topology with `retired` does. */
function listAsRetired(p, site) {
  const file = `${dir}/conf/${p.name}/${p.role === 'storage' ? 'node' : 'config'}.json`, config = JSON.parse(fs.readFileSync(file));
  (config.store ?? config).retired = [site];
  fs.writeFileSync(file, JSON.stringify(config));
}

probe('old-catalog-hears-a-retired-site', async () => {
  const [node] = of('storage'), remaining = cluster().processes.filter(p => p.site === east.site), path = await table('t');
  await write(path, 'put', ['early'], () => ({v: 1}));
  decant('cluster', 'cut', west.site);
  await kill(node);
  const putBack = keepDisk(node);
  await start(node);
  await retire(west.site);
  await Promise.all(remaining.map(kill));
  putBack();
  remaining.forEach(p => listAsRetired(p, west.site));
  await write(path, 'put', ['late'], () => ({v: 1}), 1, west);
  must((await call(west, 'DELETE', path)).status === 202, 'the retired site did not serve on');
  await sleep(40); // Nobody sends any more, and the link drops the notices that it holds after 30 s.
  decant('cluster', 'heal');

  remaining.forEach(p => decant(...starting(p)));
  promise(await within(180, () => listens(node)), 'the node waits for the retired site');
  await until(120, 'the server is not ready', async () => (await call(east, 'GET', '/readyz')).status === 200);
  async function look() {
    let scan;
    await until(120, 'reads fail', async () => (scan = await call(east, 'GET', `${path}/docs`)).status > 0 && scan.status < 500);
    promise(scan.status === 200, `the retired site's deletion of the table has reached ${east.site}`);
    promise(scan.json.docs.map(it => it.key).join() === 'early', `${east.site} has the documents ${scan.json.docs.map(it => it.key)}`);
  }
  await call(east, 'GET', `${path}/moves/absent`); // A move that it does not know makes a server ask the other sites.
  await sleep(20);
  await look();
  await retire(west.site);
  await look();
});
