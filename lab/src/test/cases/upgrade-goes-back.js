// release: 8daf97dd
// cluster: --sites 2 --nodes 1 --shared-ring --servers 2 --movers 1 --lease 6s --delay 40ms --node-heap 384 --frugal
// An upgrade is given up after its servers have taken writes, under checked traffic. The earlier release must have them all, and move
// tables again. A new server that was paused meanwhile must not serve the catalog that it knew. A second try then goes through.
'use strict';
const {dir, cluster, east, west, promise, probe, noise, call, create, write} = require('./lib');
const {copyOf, upgrade, traffic, same, contents, move, keys} = require('./lib-upgrade');

probe('upgrade-goes-back', async () => {
  const table = await create('table', 'hot', 4), [holder, clients] = await Promise.all([copyOf(east, 'holder', 8081), traffic()]);
  const first = upgrade('--dir', dir);
  await first.says(/Still old: holder$/);
  await first.kill();
  await write(table, 'put', keys(200), key => ({key, pad: noise(400)}));
  const had = await contents(east, table), sleeper = await copyOf(east, 'sleeper', 8082);
  same(await contents(sleeper, table), had, 'the table on a new server');
  sleeper.signal('SIGSTOP');

  // Killed before it takes the new nodes away, as on real hosts, where the operator does that.
  const back = upgrade('--dir', dir, '--go-back');
  await back.says(/leases to lapse/);
  await back.kill();
  const asleep = keys(8).map(key => call(sleeper, 'GET', `${table}/docs/${key}`));
  sleeper.signal('SIGCONT');
  const woken = (await Promise.all(asleep)).map(it => it.status);
  promise(woken.every(status => status === 503), `a new server answered ${woken} after the upgrade was abandoned`);
  sleeper.signal('SIGKILL');
  const onward = upgrade('--dir', dir);
  promise(await onward.ended === 1 && /abandoned/.test(onward.lines.at(-1)), 'an abandoned upgrade went on');
  await upgrade('--dir', dir, '--go-back').succeeds();
  holder.signal('SIGTERM');
  promise(cluster().processes.every(p => p.role !== 'storage' || p.cql), 'new nodes are listed');
  await move(east, table, {placement: 'cold', shards: 16});
  same(await contents(east, table), had, 'the table on the earlier release');

  await upgrade('--dir', dir).succeeds();
  await clients.finish();
  for (const server of [east, west]) same(await contents(server, table), had, `the table in ${server.site}`);
});
