// release: 8daf97dd
// cluster: --sites 2 --nodes 1 --shared-ring --servers 1 --movers 1 --lease 6s --node-heap 384 --frugal
// expected to fail
// upgrading.md's "Going back" (it waits only for the servers' restart): in step 3 one site's NEW ring hangs, which is why the operator goes
// back. Cassandra is whole, and all servers and movers run the earlier release again, but --go-back waits for the new ring, whose data it would throw
// away. Its blocker stays in the old roster, so no site can create or move a table.
// Cause: Upgrade.goBack reads and writes the new catalog of every site before unblockHandshakes. CONTROL=1 leaves the new ring running.
'use strict';
const {fs, dir, east, west, of, now, cluster, promise, probe, call, create, say, kill, decant, until} = require('../lib');
const {copyOf, upgrade, ready} = require('../lib-upgrade');
probe('going-back-needs-the-new-nodes', async () => {
  const t = await create('t'), holder = await copyOf(east, 'holder', 8081), run = upgrade('--dir', dir);
  await run.says(/Still old: holder$/);
  await run.kill();
  const node = of('storage', west.site).find(p => !p.cql);
  if (!process.env.CONTROL) process.kill(now(node).pid, 'SIGSTOP');
  // As the operator of real hosts does.
  for (const p of cluster().processes.filter(p => p.role !== 'storage' && p.site)) {
    await kill(p);
    const kept = fs.readdirSync(`${dir}/conf`).find(it => it !== p.name && it.startsWith(p.name));
    if (kept) fs.cpSync(`${dir}/conf/${kept}`, `${dir}/conf/${p.name}`, {recursive: true});
    say(p.name, kept ?? '');
    decant('cluster', 'start', p.name);
  }
  for (const server of [east, west]) await until(90, 'the old release does not serve', async () => (await call(server, 'PUT', `${t}/docs/k`, {})).status === 200);
  const back = upgrade('--dir', dir, '--go-back', '--timeout', '90s'), exit = await back.ended;
  const created = await create('u').then(() => true, () => false);
  if (!process.env.CONTROL) await kill(node);
  promise(exit === 0 && created, `--go-back ended with ${exit} (${back.lines.at(-2)}), and a new table ${created ? 'works' : 'gets no primary'}`);
});
