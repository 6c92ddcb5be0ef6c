// release: 1827d500
// cluster: --sites 1 --nodes 3 --shared-ring --servers 1 --movers 1 --node-heap 256 --frugal
// Release 0.6.0 begins three collections while a node is dead, and so lists their markers: one is purged, one is held, and one runs beside
// a retained copy. Every process then restarts on this release, and the node returns. All three must be erased with no operator's help.
'use strict';
process.env.FROM_COMMIT ??= '1827d500';
const {cluster, of, east, spawnSync, sleep, range, noise, say, call, until, table, write, documents, kill, decant, starting, listens, promise, probe} = require('../lib');
const {install, awaitThisRelease} = require('../lib-first-format-3');

probe('collections-of-0-6-0-end', async () => {
  const [away] = of('storage'), secret = noise(24), doomed = range(20).map(i => `${i}${secret}`), tables = [await table('purged'), await table('held'), await table('beside')];
  const look = async move => (await call(east, 'GET', move)).json;
  const order = async (path, terms, state) => {
    const move = `${path}/moves/${(await call(east, 'POST', `${path}/moves`, terms)).json.id}`;
    await until(120, `a move is not ${state}`, async () => (await look(move)).state === state);
    return move;
  };
  for (const path of tables) await write(path, 'put', [...doomed, 'stays'], key => ({key}));
  const retaining = await order(tables[2], {shards: 2, retain: '1h'}, 'promoted');
  await sleep(3);
  await kill(away);
  for (const path of tables) await write(path, 'delete', doomed);
  await sleep(3);
  const terms = {collect: '1s', retain: '0s'};
  const moves = await Promise.all([order(tables[0], terms, 'purged'), order(tables[1], {...terms, hold: true}, 'consistent'), order(tables[2], terms, 'purged')]);

  for (const p of cluster().processes) {
    await kill(p);
    install(p);
    decant(...starting(p));
    await awaitThisRelease(p);
    if (p.role === 'storage') await until(120, `${p.name} did not come back`, () => listens(p));
  }
  await until(60, 'the orders are refused', async () => (await call(east, 'POST', `${moves[1]}/promote`)).status === 202 && (await call(east, 'POST', `${retaining}/expire`)).status === 202);
  for (const [i, move] of moves.entries()) {
    await until(180, '', async () => (await look(move)).erased).catch(() => {});
    const {erased, waitingFor} = await look(move);
    say(tables[i], erased, waitingFor);
    promise(erased, `${tables[i]} is not erased, and waits for ${waitingFor}`);
    promise(`${Object.keys(await documents(tables[i]))}` === 'stays', `${tables[i]} has other documents`);
  }
  const files = spawnSync('grep', ['-rlaF', secret.slice(-20), ...of('storage').map(p => p.dataDir)], {encoding: 'utf8'}).stdout;
  promise(!files, `erased documents are in ${files}`);
});
