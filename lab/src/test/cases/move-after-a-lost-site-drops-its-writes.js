// cluster: --sites 2 --nodes 1 --servers 1 --movers 1 --shared-ring --catalog-ring --node-heap 384 --frugal
// A retirement loses only what the site "had not yet replicated". One site promotes a move while the other's catalog is down, and writes to the new copy alone.
// Those writes reach the other site. The first is lost and retired as soon as its order for a second move has arrived too. That move must keep the writes.
'use strict';
const {cluster, of, east, west, sleep, decant, must, range, say, call, until, table, batch, write, kill, start, promise, probe} = require('./lib');
const {hasLogged, traceable} = require('./lib-sites');

probe('move-after-a-lost-site-drops-its-writes', async () => {
  const lost = west.site, catalogOf = site => cluster().processes.find(it => it.site === site && it.ring === cluster().catalogRing);
  const path = await table('moved', 'hot', 4), keys = range(100).map(i => `k${i}`);
  await write(path, 'put', keys, () => ({v: 'old'}));
  const {id} = (await call(east, 'POST', `${path}/moves`, {placement: 'cold', hold: true})).json;
  const state = async (server, move) => (await call(server, 'GET', `${path}/moves/${move}`)).json.state;
  for (const server of [east, west]) await until(120, 'the move is not consistent', async () => await state(server, id) === 'consistent');

  await kill(catalogOf(east.site));
  must((await call(west, 'POST', `${path}/moves/${id}/promote`)).status === 202, 'the promotion was refused');
  await until(60, 'no promotion', async () => await state(west, id) === 'promoted' && !(await call(west, 'GET', `${path}/moves/${id}`)).json.waitingFor?.includes(lost));
  await write(path, 'put', keys, key => ({v: 'new', ...traceable(`only-${key}.`)}), 500, west);

  // Movers exchange the facts within some seconds. They are down so that the case need not hit those.
  const [eastMover] = of('mover');
  await Promise.all([eastMover, ...of('mover', lost)].map(kill));
  await start(catalogOf(east.site));
  await until(120, 'the writes were not replicated', () => hasLogged(of('storage', east.site, 'hot')[0], keys.map(key => `only-${key}.`)));
  let probes = 0;
  await until(120, 'the catalog does not replicate', async () => {
    const other = `/v1/tables/probe-${probes++}`;
    await call(west, 'PUT', other, {placement: 'hot', shards: 1});
    await sleep(1);
    return (await call(east, 'GET', other)).status === 200;
  });
  const second = (await call(west, 'POST', `${path}/moves`, {placement: 'hot', shards: 2, retain: '0s'})).json.id;
  must(second, 'the second move was refused');
  // Not by its id: a server that is asked for a move it does not know fetches the other sites' facts.
  await until(30, 'the second order did not arrive', async () => (await call(east, 'GET', path)).json.move?.id === second);
  await Promise.all(cluster().processes.filter(it => it.site === lost).map(kill));
  decant('cluster', 'start', eastMover.name);
  say(`the first move is ${await state(east, id)} in ${east.site}, whose primary is on ${(await call(east, 'GET', path)).json.primary?.placement}`);

  await until(120, 'the retirement was refused', async () => (await call(east, 'POST', '/v1/retirements', {sites: [lost]})).status === 202);
  await until(300, 'the second move did not end', async () => await state(east, second) === 'purged');
  const repair = (await call(east, 'POST', '/v1/repairs', {})).json.id;
  await until(120, 'the repair did not end', async () => (await call(east, 'GET', `/v1/repairs/${repair}`)).json.state === 'done');
  const results = (await batch(east, path, 'get', keys)).json.results;
  must(results?.every(it => it.status < 500), 'a read failed');
  const gone = results.filter(it => it.doc?.v !== 'new').length;
  promise(gone === 0, `${gone} of ${keys.length} writes that had reached ${east.site} are gone, and their keys show the older documents`);
});
