// cluster: --sites 2 --nodes 3 --servers 1 --movers 1 --node-heap 384 --frugal
// The promise: no purge takes an acknowledged write that some disk still holds, and a cancel ends with one node dead.
// West loses its writes, which are left on one replica of east. East's fill gives them to one replica of the mirror, the first dies for good, and the move is cancelled.
'use strict';
const {fs, dir, of, east, west, sleep, decant, must, range, alive, say, call, until, table, write, kill, listens, start, promise, probe} = require('../lib');
const {log, signal, files, missing} = require('../lib-returning-node');

probe('one-replica-loads-from-one-that-dies', async () => {
  const [holder, ...others] = of('storage', east.site, 'hot'), emptied = of('storage', west.site, 'hot');
  const mirrors = of('storage', east.site, 'cold'), keys = range(5).map(i => `k${i}`), ids = {};
  // A load picks its replica at random, so only some of the tables get to the point.
  const paths = await Promise.all(range(16).map(() => table('t', 'hot', 1)));
  const look = async path => (await call(east, 'GET', `${path}/moves/${ids[path]}`)).json;
  const order = (path, to, body) => until(120, `no answer to ${to}`, async () => ids[path] = (await call(east, 'POST', to, body, {'idempotency-key': to})).json.id);
  const killWithHints = async node => { await kill(node); files(`${node.dataDir}/hints`, /./).forEach(file => fs.rmSync(file)); };
  const holds = (node, some) => {
    const held = files(`${node.dataDir}/commitlog`, /\.log$/).map(file => fs.readFileSync(file));
    return some.filter(path => keys.every(key => held.some(bytes => bytes.includes(`only-${path}-${key}.`))));
  };
  await Promise.all(others.map(kill));
  // Or west might send its writes by way of a dead node.
  await until(120, 'they are not taken for down', () => emptied.every(node => others.every(it => log(node).match(new RegExp(`${it.cql.split(':')[0]}:\\d+ is now (UP|DOWN)`, 'g'))?.pop().endsWith('DOWN'))));
  for (const path of paths) await write(path, 'put', keys, key => ({v: `only-${path}-${key}.`}), 50, west);
  await until(60, 'the writes did not reach that node', () => holds(holder, paths).length === paths.length);
  await Promise.all(emptied.map(kill));
  signal(holder, 'SIGTERM');
  await until(120, 'it does not stop', () => !alive(holder));
  await Promise.all(others.map(node => start(node)));
  for (const node of emptied) {
    fs.rmSync(node.dataDir, {recursive: true});
    decant('cluster', 'start', node.name);
  }
  for (const node of emptied) await until(300, `${node.name} did not come back`, () => { fs.writeFileSync(`${dir}/run/${node.name}/go-on`, ''); return listens(node); });
  await until(120, 'west does not answer', async () => (await call(west, 'GET', `${paths[0]}/docs/k0`)).json.code === 'document-not-found');
  say('west has lost them');
  await sleep(25); // The repair that follows that loss must not meet the one replica.
  await start(holder);

  // A recent write that cannot be pushed stops east's fills between their load and their comparison, whose reads would repair the primary.
  await Promise.all(mirrors.map(kill));
  for (const path of paths) await order(path, `${path}/moves`, {placement: 'cold', retain: '0s'});
  const done = (server, what) => log(of('mover', server.site)[0]).split('\n').filter(line => line.includes('"pass-done"') && line.includes(what)).length;
  await until(120, 'west does not fill', () => done(west, '"created:') >= paths.length);
  decant('cluster', 'cut', west.site);
  for (const path of paths) await write(path, 'put', ['recent'], () => ({v: 1}));
  await start(mirrors[0]);
  await until(180, 'east does not load', () => done(east, '"created:') >= paths.length);
  await sleep(2);
  const movers = [east, west].map(server => of('mover', server.site)[0]), loaded = holds(mirrors[0], paths);
  say(`${loaded.length} of ${paths.length} tables were loaded from the one replica`);
  await Promise.all(movers.map(kill));
  await Promise.all([holder, mirrors[0]].map(killWithHints));
  decant('cluster', 'heal');
  const lost = [];
  for (const path of loaded) if (await missing(path, keys, 120) === keys.length && await missing(path, keys, 120, west) === keys.length) lost.push(path);
  say(`both sites lack the documents of ${lost.length}`);
  must(lost.length > 0, 'no mirror has the last copy');

  for (const path of paths) await order(path, `${path}/moves/${ids[path]}/cancel`);
  await Promise.all(mirrors.map(node => start(node)));
  await sleep(10);
  movers.forEach(mover => decant('cluster', 'start', mover.name));
  let move;
  for (const path of paths) await until(300, () => `a cancel is ${move.state}, waiting for ${move.waitingFor}`, async () => (move = await look(path)).state === 'purged');
  let gone = 0;
  for (const path of lost) gone += await missing(path, keys, 60);
  promise(gone === 0, `${gone} of ${lost.length * keys.length} acknowledged documents went with the cancelled mirrors`);
});
