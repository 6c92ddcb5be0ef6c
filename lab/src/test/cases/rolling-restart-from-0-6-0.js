// release: 1827d500
// cluster: --sites 2 --nodes 3 --shared-ring --servers 3 --movers 2 --delay 40ms --node-heap 384
// Every process of 0.6.0 restarts on this release, in turn, under checked traffic, and no request may fail. Two tables move during
// every restart, and in every mixture. While the format level is held, one site goes back to 0.6.0 and must read all that this release has written.
// Then the level rises, beside a paused server and mover of 0.6.0, which must be shut out when they wake.
// The tables of 0.6.0 get a home, but for one that an operator has kept without while the level was held.
// ORDER=mover,server,storage takes the roles in another order.
'use strict';
process.env.FROM_COMMIT ??= '1827d500';
const {cluster, of, east, west, dir, probe, say, must, promise, now, alive, until, sleep, call, decant, spawnSync, starting} = require('./lib');
const {traffic, same, answer, contents, move, ready} = require('./lib-upgrade'), {filled} = require('./lib-history'), {within} = require('./lib-returning-node');
const {install, uninstall, awaitThisRelease, awaitEarlierRelease, awaitRise, storeEverything, urlOf, THIS_RELEASE} = require('./lib-first-format-3');

const roles = (process.env.ORDER ?? 'storage,mover,server').split(','), inTurn = some => roles.flatMap(role => some.filter(p => p.role === role));
const logged = (words, name = '') => spawnSync('bash', ['-c', 'grep -rhE -m1 "$0" "$1"/logs/"$2"*', words, dir, name], {encoding: 'utf8'}).stdout;
const signal = (some, name) => some.forEach(p => process.kill(now(p).pid, name));

async function stop(p) {
  signal([p], 'SIGTERM');
  await until(120, `${p.name} did not stop`, () => !alive(p));
}

async function restart(p, isBack) {
  await stop(p);
  (isBack ? uninstall : install)(p);
  decant(...starting(p));
  await (isBack ? awaitEarlierRelease : awaitThisRelease)(p);
}

/** Has a server store one of each kind of thing in a new table. Gives the check that another can read and go on with it. */
async function useNewTable(server, name) {
  const path = `/v1/tables/${name}`, accepted = async (by, ...request) => {
    const reply = await answer(by, ...request);
    promise(reply.status < 300, `${request[0]} ${request[1]} got ${reply.status} ${reply.text}`);
    return reply.json;
  };
  await accepted(server, 'PUT', `/v1/feeds/${name}`, {tablePrefix: name});
  await accepted(server, 'PUT', path, {placement: 'hot', shards: 2});
  await until(60, 'no table', async () => (await call(server, 'GET', path)).json.primary);
  await accepted(server, 'PUT', `${path}/docs/once`, {n: 1}, {'if-none-match': '*'});
  await accepted(server, 'PATCH', `${path}/docs/once`, {patched: 1}, {'content-type': 'application/merge-patch+json'});
  await accepted(server, 'PUT', `${path}/docs/lasting?ttl=24h`, {n: 1});
  await accepted(server, 'PUT', `${path}/docs/gone`, {n: 1});
  await accepted(server, 'DELETE', `${path}/docs/gone`);
  await move(server, path, {placement: 'cold', shards: 4, retain: '0s', collect: '30s'}, 'purged');
  const had = await contents(server, path);
  return async other => {
    same(await contents(other, path), had, `${name} at ${other.name}`);
    await accepted(other, 'PUT', `${path}/docs/once`, {n: 2}, {'if-match': `"${had.once[0]}"`});
    await accepted(other, 'GET', `/v1/feeds/${name}/changes`);
    await move(other, path, {placement: 'hot', shards: 1, retain: '0s'}, 'purged');
  };
}

probe('rolling-restart-from-0-6-0', async () => {
  const spares = cluster().sites.map(site => of('server', site)[2]), [sleeper, first] = spares, sleepers = [sleeper, of('mover')[1]];
  const others = cluster().processes.filter(p => ![first, ...sleepers].some(it => it.name === p.name)), eastern = others.filter(p => p.site === east.site);
  const restless = await filled('restless'), had = await contents(east, restless), check = await storeEverything();
  const clients = await traffic(undefined, p => p.name !== sleeper.name);
  const level = async () => (await answer(first, 'GET', '/v1/level')).json;

  let turn = 0;
  function moveTwoTables() {
    const shape = {placement: ++turn % 2 ? 'cold' : 'hot', shards: turn % 2 ? 8 : 2, retain: '0s'}, server = turn % 4 < 2 ? west : east;
    return Promise.all([restless, '/v1/tables/load-0'].map(path => move(server, path, shape, 'purged')));
  }
  async function roll(some, {isBack = false, inEachMixture = false} = {}) {
    for (const p of inTurn(some)) {
      await Promise.all([restart(p, isBack), moveTwoTables()]);
      if (inEachMixture) await moveTwoTables();
      say(`${p.name} runs ${isBack ? '0.6.0 again' : 'this release'}, and two tables have moved`);
    }
  }

  await roll([first]);
  decant('level', 'hold', '--url', first.url);
  await roll(others, {inEachMixture: true});
  const {waitingFor} = await level();
  same(sleepers.map(p => waitingFor.filter(it => it.includes(p.name)).length).concat(waitingFor.length), [1, 1, 2], `those that lag, ${waitingFor}`);
  const shown = async () => Object.fromEntries([...(await answer(first, 'GET', '/v1/status')).json.sites.flatMap(it => it.processes),
    ...(await answer(first, 'GET', '/v1/nodes')).json.nodes].map(it => [it.name, it.release]));
  const isShown = releases => cluster().processes.every(p => releases[p.name] === (sleepers.some(it => it.name === p.name) ? '0.6.0' : THIS_RELEASE));
  promise(await within(60, async () => isShown(await shown())), `the releases are shown as ${JSON.stringify(await shown())}`);

  await check.useReservation();
  decant('table', 'set-home', 'load-1', 'any', '--url', first.url);

  // Only the hold keeps the level from rising now. Without it, it would take little more than a lease.
  signal(sleepers, 'SIGSTOP');
  const [goOnWith] = await Promise.all([useNewTable(east, 'held-level'), sleep(30)]);
  same((await level()).current, 3, 'the held level');
  await roll(eastern, {isBack: true});
  signal(sleepers, 'SIGCONT');
  promise(await within(120, () => ready(sleeper)), 'the paused server got no lease while the level was held');
  await goOnWith(sleeper);
  const unread = logged('cannot be read by this release|its release has no call|a stored .* is not used|"fact-unreadable"');
  promise(!unread, `a process met what it cannot read before the level had risen: ${unread}`);

  await roll(eastern);
  signal(sleepers, 'SIGSTOP');
  decant('level', 'resume', '--url', first.url);
  await Promise.all([awaitRise(), move(west, restless, {placement: 'hot', shards: 16, retain: '0s'}, 'purged')]);
  say('the level has risen');

  signal(sleepers, 'SIGCONT');
  for (const request of [['GET', `${restless}/docs/k99`], ['PUT', `${restless}/docs/k99`, {late: 1}]]) {
    const {status, json} = await call(sleeper, ...request);
    promise(status === 503, `a server of 0.6.0 answered ${status} after the rise`);
    say(`${sleeper.name} says: ${json.detail}`);
  }
  for (const p of sleepers) promise(await within(60, async () => !await ready({url: urlOf(p)})), `${p.name} still reaches the catalog`);
  promise(!await within(15, () => ready(sleeper)), 'a server of 0.6.0 got a lease after the rise');
  const [node] = of('storage');
  await stop(node);
  uninstall(node);
  spawnSync('./decant', [...starting(node), '--dir', dir]);
  promise(await within(120, () => !alive(node)), 'a node of 0.6.0 runs on a folder of the new level');
  must(logged('NodeNote cannot be read', node.name), 'the node of 0.6.0 has ended for another reason');
  install(node);
  decant(...starting(node));
  await awaitThisRelease(node);
  await roll(sleepers);

  await (await useNewTable(east, 'risen-level'))(sleeper);
  const homeOf = async name => (await answer(west, 'GET', `/v1/tables/${name}`)).json.home;
  for (const name of ['restless', 'load-0', 'held-level']) promise(await within(120, async () => await homeOf(name) === east.site), `${name} has got no home`);
  same(await homeOf('load-1'), 'any', 'the home of a table that was to keep any');
  await clients.finish(0);
  for (const server of [east, west]) same(await contents(server, restless), had, `the moved table in ${server.site}`);
  await check();
});
