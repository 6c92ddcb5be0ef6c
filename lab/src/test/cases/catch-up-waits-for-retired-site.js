// cluster: --sites 2 --nodes 3 --servers 1 --movers 1 --shared-ring --node-heap 384 --frugal
// Once a site is retired nobody waits for it, and two bad disks cost only time. The remaining site's nodes die, and two of them come back empty.
// They must catch up from the third, which has every row. The configuration still lists the retired site.
'use strict';
const {fs, cluster, of, east, west, decant, range, say, until, table, write, kill, readyz, listens, promise, probe} = require('./lib');
const {log, within, missing} = require('./lib-returning-node');

probe('catch-up-waits-for-retired-site', async () => {
  const nodes = of('storage', east.site, 'hot'), emptied = nodes.slice(0, 2), path = await table('kept', 'hot', 4), keys = range(200).map(i => `k${i}`);
  await write(path, 'put', keys, () => ({v: 1}), 50);
  await Promise.all(cluster().processes.filter(p => p.site === west.site).map(kill));
  await until(180, 'the site was not retired', () => { try { return decant('site', 'retire', west.site, '--yes', '--timeout', '60s', '--site', east.site), true; } catch { return false; } });
  say(west.site, 'is retired');
  await Promise.all(nodes.map(kill));
  emptied.forEach(p => fs.rmSync(p.dataDir, {recursive: true}));
  nodes.forEach(p => decant('cluster', 'start', p.name));
  await until(180, 'it did not start', async () => await readyz(emptied[0]) > 0 && await listens(nodes[2]));
  const back = await within(150, async () => await listens(emptied[0]) && await listens(emptied[1]));
  promise(back, `the site is still down after 150 s: ${log(emptied[0]).match(/"waitingFor":.*/g)?.pop()}`);
  promise(await missing(path, keys, 90) === 0, 'documents are missing');
});
