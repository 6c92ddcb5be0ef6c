// cluster: --sites 2 --nodes 3 --servers 1 --movers 1 --shared-ring --node-heap 384 --frugal
// Once a site is retired nobody waits for it, and two bad disks cost only time. The remaining site loses its power, and two of its nodes come back empty.
// They wait for ever for the retired site's nodes "to show their tokens", though the third has every row. The site never answers again.
// The case skips step 5 of the runbook's "A lost site", so the nodes have only their markers to go by.
'use strict';
const {fs, cluster, of, east, west, decant, must, range, say, until, table, write, kill, listens, probe, promise} = require('./lib');
const {log, within, missing} = require('./lib-returning-node');

probe('catch-up-waits-for-retired-site', async () => {
  const nodes = of('storage', east.site, 'hot'), emptied = nodes.slice(0, 2), path = await table('kept', 'hot', 4), keys = range(200).map(i => `k${i}`);
  await write(path, 'put', keys, () => ({v: 1}), 50);
  await Promise.all(cluster().processes.filter(p => p.site === west.site).map(kill));
  await until(180, 'the site was not retired', () => { try { return decant('site', 'retire', west.site, '--yes', '--timeout', '60s', '--site', east.site), true; } catch { return false; } });
  say(west.site, 'is retired');
  await Promise.all(nodes.map(kill));
  emptied.forEach(p => fs.rmSync(p.dataDir, {recursive: true}));
  const skip = log(emptied[0]).length;
  nodes.forEach(p => decant('cluster', 'start', p.name));
  await until(180, 'it did not start', async () => log(emptied[0]).slice(skip).includes('answering no reads') && await listens(nodes[2]));
  const back = await within(150, async () => await listens(emptied[0]) && await listens(emptied[1]));
  promise(back, `the site is still down after 150 s: ${log(emptied[0]).slice(skip).match(/Catching up: .*/g)?.pop()}`);
  promise(await missing(path, keys, 90) === 0, 'documents are missing');
});
