// release: f28e0940
// cluster: --sites 2 --nodes 3 --shared-ring --servers 2 --movers 1 --delay 40ms --node-heap 256 --frugal --bucket
// Every process of 0.7.0 restarts on this release, in turn, under checked traffic with conditions, and no plain request may fail. A table
// moves during every restart. While the format level is held, one site goes back to 0.7.0 and must read all that this release has written.
// Then the level rises. The archived table and the backup of 0.7.0 must be whole throughout, and the backup must go on.
'use strict';
process.env.FROM_COMMIT ??= 'f28e0940';
const {cluster, east, west, dir, probe, say, promise, now, alive, until, call, write, decant, spawnSync, starting} = require('../lib');
const {traffic, same, answer, contents, move, keys} = require('../lib-upgrade'), {filled} = require('../lib-history');
const {install, uninstall, awaitThisRelease, awaitEarlierRelease, awaitRise, storeEverything} = require('../lib-first-format-3');

const inTurn = some => ['storage', 'mover', 'server'].flatMap(role => some.filter(p => p.role === role));

async function accepted(server, ...request) {
  const reply = await answer(server, ...request);
  promise(reply.status < 300, `${request[0]} ${request[1]} got ${reply.status} ${reply.text}`);
  return reply.json;
}

async function restart(p, isBack) {
  process.kill(now(p).pid, 'SIGTERM');
  await until(120, `${p.name} did not stop`, () => !alive(p));
  (isBack ? uninstall : install)(p);
  decant(...starting(p));
  await (isBack ? awaitEarlierRelease : awaitThisRelease)(p);
}

/** Makes a point of the backup, and gives it with what the tables then had. */
async function point(tables) {
  const had = await Promise.all(tables.map(path => contents(east, path))), {id} = await accepted(east, 'POST', '/v1/backups/nightly/points');
  let it;
  await until(180, () => `a point has not ended: ${JSON.stringify(it)}`, async () => ['done', 'failed'].includes((it = (await call(east, 'GET', `/v1/backups/nightly/points/${id}`)).json).state));
  promise(it.state === 'done', `a point has failed: ${JSON.stringify(it)}`);
  return {id, tables, had};
}

let restores = 0;
async function requireRestorable({id, tables, had}) {
  await Promise.all(tables.map(async (path, i) => {
    const to = `/v1/tables/back-${restores++}`;
    await accepted(east, 'PUT', to, {placement: 'hot', shards: 2, restore: {bucket: 'main', backup: 'nightly', table: path.split('/').pop(), point: id}}, {'idempotency-key': to});
    let it;
    await until(180, () => `a restore has not ended: ${JSON.stringify(it)}`, async () => (it = (await call(east, 'GET', to)).json).restoreFailed || it.primary && !it.restoring);
    promise(!it.restoreFailed, `a restore has failed: ${JSON.stringify(it)}`);
    same(await contents(east, to), had[i], `${path} as restored from ${id}`);
  }));
}

probe('rolling-restart-from-0-7-0', async () => {
  const {processes} = cluster(), first = processes.find(p => p.role === 'server' && p.site === west.site), eastern = processes.filter(p => p.site === east.site);
  const [restless, archived, saved] = await Promise.all(['restless', 'saved-archived', 'saved-hot'].map(filled));
  const [check] = await Promise.all([storeEverything(), move(east, archived, {placement: 'archive', retain: '0s'}, 'purged')]);
  await accepted(east, 'PUT', '/v1/backups/nightly', {bucket: 'main', every: 'never', tablePrefix: 'saved-'});
  const points = [await point([archived, saved])], [had, archivedHad] = [await contents(east, restless), await contents(east, archived)];
  const clients = await traffic(undefined, undefined, [`--race=${east.site}`]);

  async function nextPoint() {
    await write(saved, 'put', keys(50), () => ({turn: points.length}));
    await write(saved, 'delete', [`k${100 + points.length}`]);
    points.push(await point([archived, saved]));
  }
  async function requireArchived() {
    for (const server of [east, west]) same(await contents(server, archived), archivedHad, `the archived table in ${server.site}`);
  }
  let turn = 0;
  async function roll(some, isBack = false) {
    for (const p of inTurn(some)) {
      const shape = {placement: ++turn % 2 ? 'cold' : 'hot', shards: turn % 2 ? 8 : 2, retain: '0s'};
      await Promise.all([restart(p, isBack), move(turn % 4 < 2 ? west : east, restless, shape, 'purged')]);
      await requireArchived();
      say(`${p.name} runs ${isBack ? '0.7.0 again' : 'this release'}, and a table has moved`);
    }
  }

  await roll([first]);
  decant('level', 'hold', '--url', first.url);
  await roll(processes.filter(p => p !== first));
  await check.useReservation();
  await nextPoint();
  await requireRestorable(points[0]);
  same((await accepted(first, 'GET', '/v1/level')).current, 6, 'the held level');

  await roll(eastern, true);
  await requireRestorable(points[1]);
  await nextPoint();
  const unread = spawnSync('grep', ['-rhE', '-m1', 'cannot be read by this release|its release has no call|a stored .* is not used|"fact-unreadable"', `${dir}/logs`], {encoding: 'utf8'}).stdout;
  promise(!unread, `a process met what it cannot read before the level had risen: ${unread}`);

  await roll(eastern);
  decant('level', 'resume', '--url', first.url);
  await Promise.all([awaitRise(), move(west, restless, {placement: 'hot', shards: 16, retain: '0s'}, 'purged')]);
  say('the level has risen');
  decant('bucket', 'claim', 'main', '--yes');
  await nextPoint();
  for (const it of points) await requireRestorable(it);
  await requireArchived();
  await move(east, archived, {placement: 'hot', retain: '0s'}, 'purged');
  await requireArchived();

  await clients.finish(0);
  for (const server of [east, west]) same(await contents(server, restless), had, `the moved table in ${server.site}`);
  await check();
});
