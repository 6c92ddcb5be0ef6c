// release: 8daf97dd
// cluster: --sites 2 --nodes 3 --shared-ring --servers 2 --movers 1 --lease 6s --delay 40ms --node-heap 384 --frugal
// `decant upgrade` is killed at each step, under checked traffic, and so are the movers and a new node while they copy. A server of the
// earlier release is forgotten: it takes commands while the others restart, is paused until the tables are copied, and then wakes.
// One write is on a single old replica. Everything that the cluster had must be there afterwards.
'use strict';
const {fs, dir, cluster, of, east, west, execFileSync, spawnSync, sleep, must, promise, probe, say, noise, call, until, create, kill, now, dead} = require('./lib');
const {earlier, ready, copyOf, fillClientTables, upgrade, traffic, same, answer, contents, reaches, keys} = require('./lib-upgrade');
const {as, filled, history, issue} = require('./lib-history');
const old = (...args) => execFileSync(`${earlier}/decant`, [...args, '--dir', dir], {stdio: 'pipe'});

/** Writes each key to one node of the second site, which dies before it can pass them on or keep a hint. The movers stay dead. */
async function loneWrites(paths) {
  const nodes = cluster().processes.filter(p => p.role === 'storage'), holder = of('storage', west.site)[0], mark = `lone-${noise(12).replace(/\W/g, 'x')}`;
  await Promise.all(cluster().processes.filter(p => p.role === 'mover').map(kill));
  const reserved = await Promise.all(paths.map(async path => `${path}/docs/lone?reservation=${(await answer(west, 'POST', `${path}/reservations/lone`)).json.reservation}`));
  const has = (p, text) => spawnSync('grep', ['-rqaF', text, `${p.dataDir}/commitlog`]).status === 0;
  nodes.filter(p => p.name !== holder.name).forEach(p => process.kill(now(p).pid, 'SIGSTOP'));
  const answers = reserved.map((url, i) => call(west, 'PUT', url, {mark: `${mark}-${i}`}));
  await until(20, 'the writes did not reach the node', () => paths.every((_, i) => has(holder, `${mark}-${i}`)));
  await Promise.all([...nodes, west].map(kill));
  await Promise.all(answers);
  nodes.forEach(p => fs.readdirSync(`${p.dataDir}/hints`).forEach(file => fs.rmSync(`${p.dataDir}/hints/${file}`)));
  [...nodes, west].forEach(p => old('cluster', 'start', p.name));
  for (const p of [...of('server', east.site), ...of('server', west.site)]) await until(240, `${p.name} is not ready`, () => ready(p));
  return {mark, stillLone: () => must(!nodes.some(p => p.name !== holder.name && has(p, mark)), 'the lone writes have spread')};
}

probe('upgrade-killed-at-each-step', async () => {
  const refusals = [['up'], ['start', east.name]].map(words => spawnSync('./decant', ['cluster', ...words, '--dir', dir], {encoding: 'utf8'}));
  promise(refusals.every(it => it.status !== 0 && it.stderr.includes('decant upgrade')), `an old folder is not refused: ${refusals.map(it => it.stderr)}`);
  const checkHistory = await history(old);
  const [shared, lateMoved, lateGone] = await Promise.all(['shared', 'late-moved', 'late-gone'].map(filled)), doomed = await issue(east, 'doomed');
  // Several tables, so that each site copies some.
  const lonely = await Promise.all(keys(6).map(name => create(name)));
  await fillClientTables();
  say('the cluster has a history');
  const lone = await loneWrites(lonely);
  say('the lone writes are made');
  // So that the new movers copy nothing before they are told to.
  await answer(east, 'POST', '/v1/background/hold', {for: '10m'});
  await answer(west, 'POST', '/v1/background/hold', {for: '10m'});
  const forgotten = await copyOf(east, 'forgotten', 8081), clients = await traffic();
  const [movedHad, goneHad] = [await contents(east, lateMoved), await contents(east, lateGone)];

  const killedAt = async (pattern, seconds) => { const run = upgrade('--dir', dir); await run.says(pattern); await sleep(seconds); await run.kill(); say('killed'); };
  await killedAt(/Step 1.*Founding/, 3);
  await killedAt(/Step 2.*Copying the catalog/, 1);
  await killedAt(/Step 3/, 3);
  const waiting = upgrade('--dir', dir);
  await waiting.says(/Still old: forgotten$/);

  const refused = await call(east, 'PUT', '/v1/tables/too-soon', {placement: 'hot', shards: 1});
  promise(refused.status === 503 && refused.text.includes('upgrade'), `a new server took a command too soon: ${refused.status}`);
  for (const [writer, reader, n] of [[forgotten, east, 1], [east, forgotten, 2]]) {
    const {reservation} = (await answer(reader, 'POST', `${shared}/reservations/both`)).json;
    same((await answer(writer, 'PUT', `${shared}/docs/both?reservation=${reservation}`, {n})).status, 200, "the other release's reservation");
    same((await answer(reader, 'GET', `${shared}/docs/both`)).json, {n}, "the other release's write");
  }
  await answer(forgotten, 'PUT', `${shared}/docs/only-old`, {n: 3});
  await answer(forgotten, 'PUT', '/v1/tables/late', {placement: 'cold', shards: 2});
  const lateMove = (await answer(forgotten, 'POST', `${lateMoved}/moves`, {placement: 'cold'}, {'idempotency-key': 'late'})).json.id;
  await answer(forgotten, 'DELETE', `${lateGone}?retain=1h`);
  for (const path of ['/v1/tables/late', `${lateMoved}/moves/${lateMove}`]) same((await call(east, 'GET', path)).status, 503, `a new server's word on ${path}`);
  const lateToken = await issue(forgotten, 'late');
  await answer(forgotten, 'DELETE', `/v1/tokens/${doomed.id}`);
  await until(30, 'no', async () => (await call(east, 'GET', shared, undefined, as(doomed.token))).status === 401 && (await call(east, 'GET', shared, undefined, as(lateToken.token))).status === 200)
    .catch(() => promise(false, "an old server's tokens do not reach a new one"));

  forgotten.signal('SIGSTOP');
  const asleep = [call(forgotten, 'PUT', `${shared}/docs/woken`, {n: 4})];
  await waiting.says(/Step 4.*Shutting/);
  await sleep(0.3);
  await waiting.kill();
  await killedAt(/Step 4.*leases/, 1);
  await killedAt(/Step 4.*Copying what/, 0.5);
  const copying = upgrade('--dir', dir);
  await copying.says(/Step 5.*hold/);
  lone.stillLone();
  same((await answer(east, 'GET', `${lateMoved}/moves/${lateMove}`)).json.state.replace('queued', 'created'), 'created', 'a move of a table that is not copied');

  await answer(east, 'PUT', '/v1/background', {maxBytesPerSecond: 100e3});
  for (const server of [east, west]) await answer(server, 'POST', '/v1/background/hold', {for: '1s'});
  await copying.says(/Step 5.* [1-9][\d,]*\.\d MB/);
  await copying.kill();
  await Promise.all([...cluster().processes.filter(p => p.role === 'mover'), of('storage', west.site).at(-1)].map(kill));
  await answer(east, 'PUT', '/v1/background', {});
  await killedAt(/Step 6/, 0);

  // The old rings still run, and no longer get the writes.
  await sleep(6);
  await answer(east, 'PUT', `${shared}/docs/both`, {n: 5});
  asleep.push(call(forgotten, 'GET', `${shared}/docs/both`), call(forgotten, 'DELETE', shared));
  await sleep(0.5);
  forgotten.signal('SIGCONT');
  const woken = await Promise.all(asleep);
  await sleep(5);
  woken.push(await call(forgotten, 'GET', `${shared}/docs/both`), await call(forgotten, 'PUT', `${shared}/docs/woken`, {n: 4}), await call(forgotten, 'DELETE', shared));
  // The first may have timed out while the server slept.
  promise(woken.every((it, i) => it.status >= 500 || i === 0 && it.status === 0) && !await ready(forgotten), `the woken server answered ${woken.map(it => it.status)}`);
  forgotten.signal('SIGKILL');

  await upgrade('--dir', dir).succeeds();
  promise(cluster().processes.every(p => !p.cql) && !dead().length, `old or dead processes are listed: ${dead()}`);
  await upgrade('--dir', dir).succeeds();
  await clients.finish();
  for (const server of [east, west]) {
    for (const [i, path] of lonely.entries()) same((await answer(server, 'GET', `${path}/docs/lone`)).json, {mark: `${lone.mark}-${i}`}, 'a write that one replica had');
    same((await answer(server, 'GET', `${shared}/docs/only-old`)).json, {n: 3}, "an old server's last write");
    await reaches(server, lateMoved, lateMove, 'promoted');
    same(await contents(server, lateMoved), movedHad, 'the table that an old server had begun to move');
    same(await contents(server, lateGone, '&deleted=true'), goneHad, 'the table that an old server had deleted');
    await until(60, 'the table that an old server had created is not ready', async () => (await call(server, 'PUT', '/v1/tables/late/docs/k', {})).status === 200);
  }
  await checkHistory();
  const broken = spawnSync('grep', ['-rh', 'invariant-broken', `${dir}/logs`], {encoding: 'utf8'}).stdout;
  promise(!broken, broken);
});
