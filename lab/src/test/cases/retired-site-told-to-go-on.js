// cluster: --sites 2 --nodes 1 --servers 1 --movers 1 --shared-ring --node-heap 384 --frugal
// The promise: what a retired site acknowledged can be saved when it comes back. Here it comes back from a loss of power.
// Its node waits for the other site, which is up, but has fenced it for good.
'use strict';
const {execFileSync, dir, cluster, of, east, west, decant, range, until, table, write, kill, listens, promise, probe} = require('./lib');
const {log, within} = require('./lib-returning-node');

probe('retired-site-told-to-go-on', async () => {
  const [node] = of('storage', west.site), path = await table('kept', 'hot', 1), lost = cluster().processes.filter(p => p.site === west.site);
  await write(path, 'put', range(50).map(i => `k${i}`), () => ({v: 1}), 50, west);
  await Promise.all(lost.map(kill));
  await until(180, 'the site was not retired', () => { try { return decant('site', 'retire', west.site, '--yes', '--timeout', '60s', '--site', east.site), true; } catch { return false; } });
  const skip = log(node).length;
  decant('cluster', 'start', node.name, '--rebooted');
  await until(180, 'it does not say that it waits', () => log(node).slice(skip).includes('not-ready'));
  execFileSync('./decant', ['node', 'go-on', '--config', `${dir}/conf/${node.name}/node.json`]);
  promise(await within(120, () => listens(node)), `it is still shut after 120 s: ${log(node).slice(skip).match(/"waitingFor":.*/g)?.pop()}`);
  decant('cluster', 'start', west.name);
  let saved, tries = 0;
  await until(180, 'no backup', () => { try { return saved = String(decant('backup', `${dir}/saved-${tries++}`, '--site', west.site)), true; } catch { return false; } });
  promise(saved.includes('50 documents'), `the backup is not whole: ${saved}`);
});
