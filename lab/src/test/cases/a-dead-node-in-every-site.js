// cluster: --sites 3 --nodes 3 --servers 1 --movers 1 --shared-ring --node-heap 384 --frugal
// One node is dead in every site. Under writes, a move reaches `purged` with no pass over the table but its fill and the verification.
// A site is then lost and retired, and another move ends. The dead nodes return, and purge the copy that they still have.
'use strict';
const {cluster, of, east, west, sleep, must, range, say, noise, call, until, table, write, kill, documents, promise, probe} = require('./lib');
const {log, within} = require('./lib-returning-node'), {lose, stateOf, startAll} = require('./lib-sites');

const EXTRA_PASS = /.*"(compared-in-full|fill-repeated|fill-copied|shard-compared)".*/;

probe('a-dead-node-in-every-site', async () => {
  const {sites, processes} = cluster(), path = await table('moved', 'hot', 4), keys = range(2000).map(i => `k${i}`);
  await write(path, 'put', keys, () => ({v: noise(1000)}));
  const dead = sites.map((site, i) => of('storage', site)[i]);
  await Promise.all(dead.map(kill));
  const skip = processes.map(p => log(p).length);

  let writing = true;
  const writer = (async () => {
    for (let i = 0; writing; i++, await sleep(0.2)) {
      await write(path, 'put', [`w${i}`], () => ({v: i}), 1, i % 2 ? east : west);
      keys.push(`w${i}`);
    }
  })();
  writer.catch(() => {}); // It is awaited below.

  async function move(shards) {
    let id;
    await until(60, 'the move was refused', async () => ({id} = (await call(east, 'POST', `${path}/moves`, {shards, retain: '0s'}, {'idempotency-key': `to-${shards}`})).json, id));
    const status = async () => (await call(east, 'GET', `${path}/moves/${id}`)).json;
    promise(await within(180, async () => (await status()).state === 'purged'), `the move is not purged: ${JSON.stringify(await status())}`);
    say(`the move to ${shards} shards is purged`);
  }

  await move(8);
  const extra = processes.flatMap((p, i) => log(p).slice(skip[i]).match(EXTRA_PASS)?.[0] ?? []);
  promise(extra.length === 0, `the move took another pass: ${extra[0]}`);

  await lose(sites[2]);
  await until(120, 'the retirement was refused', async () => (await call(east, 'POST', '/v1/retirements', {sites: [sites[2]]})).status === 202);
  for (const server of [east, west]) promise(await within(120, async () => await stateOf(sites[2], server) === 'retired'), `${server.site} has not retired the site`);
  say('the site is retired');
  await move(2);
  writing = false;
  await writer;

  await startAll(dead.slice(0, 2));
  for (const node of dead.slice(0, 2)) {
    const hasPurged = () => log(of('mover', node.site)[0]).split('\n').some(line => line.includes('"stragglers-purged"') && line.includes(node.name));
    promise(await within(120, hasPurged), `${node.name} keeps the old copy`);
  }
  for (const server of [east, west]) {
    const found = await documents(path, server), lost = keys.filter(key => !(key in found));
    promise(lost.length === 0, `${lost.length} documents are missing in ${server.site}, such as ${lost[0]}`);
  }
  must(keys.length > 2002, 'nothing was written during the moves');
});
