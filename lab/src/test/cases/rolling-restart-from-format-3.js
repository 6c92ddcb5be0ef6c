// release: 7a7b6a39
// cluster: --sites 2 --nodes 3 --shared-ring --servers 2 --movers 2 --delay 40ms --node-heap 384
// Every process of 0.5.0 restarts on this release, in turn, under checked traffic, and no request may fail.
// A table moves in every mixture of the two. ORDER=mover,server,storage takes the roles in another order, and FROM_COMMIT=321ddb68 begins on the first release with format 3.
'use strict';
process.env.FROM_COMMIT ??= '7a7b6a39';
const {cluster, east, west, probe, say, now, alive, until, decant, starting} = require('./lib');
const {traffic, same, contents, move} = require('./lib-upgrade'), {filled} = require('./lib-history');
const {install, awaitThisRelease, storeEverything} = require('./lib-first-format-3');

async function restart(p) {
  process.kill(now(p).pid, 'SIGTERM');
  await until(120, `${p.name} did not stop`, () => !alive(p));
  install(p);
  decant(...starting(p));
  await awaitThisRelease(p);
}

probe('rolling-restart-from-format-3', async () => {
  const restless = await filled('restless'), had = await contents(east, restless), check = await storeEverything(), clients = await traffic();
  const turns = (process.env.ORDER ?? 'storage,mover,server').split(',').flatMap(role => cluster().processes.filter(p => p.role === role));
  for (const [i, p] of turns.entries()) {
    await restart(p);
    const shape = {placement: i % 2 ? 'hot' : 'cold', shards: i % 2 ? 2 : 8, retain: '0s'}, server = i % 2 ? east : west;
    await Promise.all([restless, '/v1/tables/load-0'].map(path => move(server, path, shape, 'purged')));
    say(`${p.name} runs this release, and two tables have moved`);
  }
  await clients.finish(0);
  for (const server of [east, west]) same(await contents(server, restless), had, `the moved table in ${server.site}`);
  await check();
});
