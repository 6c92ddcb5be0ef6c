// Two of a site's three nodes reboot while the other site is cut off, so its catalog has no quorum.
// `decant doctor` must fail, and name the site that they wait for.
// CONTROL=1 reboots one node only.
// cluster: --sites 2 --nodes 3 --servers 1 --movers 1 --shared-ring --node-heap 256 --frugal
const {dir, of, kill, reboot, starting, spawnSync, east, west, decant, say, call, until, table, now, sleep, promise, probe} = require('./lib');
probe('doctor-is-blind-after-a-power-loss', async () => {
  await call(west, 'PUT', `${await table('t')}/docs/k`, {});
  decant('cluster', 'cut', west.site);
  const nodes = of('storage', west.site).slice(0, process.env.CONTROL ? 1 : 2);
  for (const node of nodes) { await kill(node); reboot(node); }
  for (const node of nodes) decant(...starting(node));
  let own;
  await until(90, 'the node says nothing', async () => { own = await call(now(nodes[0]), 'GET', '/readyz'); return process.env.CONTROL ? own.status === 200 : own.text?.includes(east.site); });
  await sleep(10);
  const doctor = spawnSync('./decant', ['doctor', '--config', `${dir}/conf/${of('mover', west.site)[0].name}/config.json`], {encoding: 'utf8'}), said = (doctor.stdout + doctor.stderr).trim();
  say('/readyz:', own.text.slice(0, 300));
  promise(own.status === 200 ? doctor.status === 0 : doctor.status === 1 && said.includes(east.site), `every node answers, and doctor exits ${doctor.status} without naming ${east.site}: ${said}`);
});
