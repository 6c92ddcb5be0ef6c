// What otherwise only the simulator checks: Decant-Time, a setback of clocks while no mover runs, and replication beside a dead site.
// cluster: --sites 3 --nodes 1 --servers 1 --movers 1 --shared-ring --catalog-ring --node-heap 384 --frugal
'use strict';
const {cluster, of, east, west, sleep, decant, must, range, say, call, until, table, batch, write, kill, starting, promise, probe} = require('./lib');
const {startAll} = require('./lib-sites');

const inRole = (...roles) => cluster().processes.filter(p => roles.includes(p.role));
const eastUpTo = async headers => Date.parse((await call(west, 'GET', '/v1/sites', undefined, headers)).json.sites.find(it => it.name === east.site).replicatedUpTo ?? '1970');
const byMyClock = () => eastUpTo({'decant-time': Date.now()});

probe('stand-ins-and-clocks', async () => {
  const path = await table('plain'), keys = range(100).map(i => `k${i}`);
  promise((await call(west, 'GET', '/v1/sites', undefined, {'decant-time': 'noon'})).status === 400, 'a time that is no number was taken');
  inRole('server', 'mover', 'storage').forEach(p => decant('cluster', 'skew', p.name, '600s'));
  await until(90, 'the time did not go ahead', async () => await eastUpTo() > Date.now() + 500e3);
  const lag = Date.now() - await byMyClock();
  promise(lag >= 0 && lag < 60e3, `by the caller's clock the time is ${lag} ms old`);

  await Promise.all(inRole('mover').map(kill));
  const stopped = Date.now();
  inRole('server', 'mover', 'storage').forEach(p => decant('cluster', 'skew', p.name, '0s'));
  await sleep(15);
  const age = stopped - await eastUpTo();
  promise(age >= 0 && age < 90e3, `with the clocks set right, the time lies ${age} ms before the movers stopped`);
  say('the times hold');

  inRole('mover').forEach(p => decant(...starting(p)));
  await until(120, 'the sites did not agree again', async () => await byMyClock() > stopped + 15e3);
  await Promise.all(cluster().processes.filter(p => p.site === cluster().sites[2] || p.role === 'mover').map(kill));
  decant('cluster', 'cut', east.site);
  await write(path, 'put', keys, () => ({v: 1}));
  const made = await call(east, 'POST', '/v1/tokens', {name: 'stranded', role: 'reader'});
  must(made.status === 201, `no token: ${made.text}`);
  await Promise.all(of('storage').map(kill));
  await sleep(35); // The proxy drops what it held.
  const found = async () => (await batch(west, path, 'get', keys)).json.results.filter(it => it.status === 200).length;
  const listed = async () => (await call(west, 'GET', '/v1/tokens')).text.includes('stranded');
  decant('cluster', 'heal');
  must(await found() === 0 && !await listed(), 'nothing was stranded');
  await startAll(of('storage'));
  await until(120, 'the site does not serve', async () => (await call(east, 'GET', `${path}/docs/k0`)).status === 200);

  [east, west].forEach(server => decant('cluster', 'start', of('mover', server.site)[0].name));
  for (const end = Date.now() + 150e3; Date.now() < end && !(await found() === keys.length && await listed());) await sleep(1);
  say('looked for the last time');
  promise(await found() === keys.length && await listed(), `${west.site} has ${await found()} of ${keys.length} writes, and lists the token: ${await listed()}`);
});
