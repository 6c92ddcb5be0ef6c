// cluster: --sites 3 --nodes 1 --servers 1 --movers 1 --shared-ring --node-heap 384 --frugal
// The promise: a damaged node that is told to go on pulls from the other sites' nodes that are up.
// It is shut to all of them until it is sure of its fence, and for that it waited for the site that is down.
'use strict';
const {fs, dir, cluster, of, east, west, decant, range, until, table, write, kill, listens, promise, probe} = require('./lib');
const {log, within, missing} = require('./lib-returning-node');

probe('told-to-go-on-beside-a-dead-site', async () => {
  const [node] = of('storage'), path = await table('kept', 'hot', 1, cluster().sites.map(site => of('server', site)[0])), keys = range(50).map(i => `k${i}`);
  await write(path, 'put', keys, () => ({v: 1}), 50, west);
  await Promise.all([node, ...cluster().processes.filter(p => p.site === cluster().sites[2])].map(kill));
  fs.rmSync(node.dataDir, {recursive: true});
  const skip = log(node).length;
  decant('cluster', 'start', node.name);
  await until(180, 'it did not start', () => log(node).slice(skip).includes('Catching up'));
  await until(60, 'it has not heard the other site', () => log(node).slice(skip).includes('to be up') || log(node).slice(skip).includes('their tokens'));
  fs.writeFileSync(`${dir}/run/${node.name}/go-on`, '');
  promise(await within(150, () => listens(node)), `it is still shut after 150 s: ${log(node).slice(skip).match(/Catching up: .*/g)?.pop()}`);
  promise(await missing(path, keys, 90, east) === 0, 'documents are missing');
});
