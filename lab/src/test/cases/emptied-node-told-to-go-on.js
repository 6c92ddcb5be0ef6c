// cluster: --sites 3 --nodes 1 --servers 1 --movers 1 --shared-ring --node-heap 384 --frugal
// The promise: a node that waits for a dead site, and is told to go on, still takes what the sites that are up have.
'use strict';
const {fs, execFileSync, dir, cluster, of, east, west, decant, range, until, table, write, kill, listens, promise, probe} = require('./lib');
const {log, within, missing} = require('./lib-returning-node');

probe('emptied-node-told-to-go-on', async () => {
  const [node] = of('storage'), path = await table('kept', 'hot', 1, cluster().sites.map(site => of('server', site)[0])), keys = range(50).map(i => `k${i}`);
  await write(path, 'put', keys, () => ({v: 1}), 50, west);
  await Promise.all([node, ...cluster().processes.filter(p => p.site === cluster().sites[2])].map(kill));
  fs.rmSync(node.dataDir, {recursive: true});
  const skip = log(node).length;
  decant('cluster', 'start', node.name);
  await until(180, 'it does not say that it waits', () => log(node).slice(skip).includes('not-ready'));
  execFileSync('./decant', ['node', 'go-on', '--config', `${dir}/conf/${east.name}/config.json`]);
  promise(await within(150, () => listens(node)), `it is still shut after 150 s: ${log(node).slice(skip).match(/"waitingFor":.*/g)?.pop()}`);
  promise(await missing(path, keys, 90, east) === 0, 'documents are missing');
});
