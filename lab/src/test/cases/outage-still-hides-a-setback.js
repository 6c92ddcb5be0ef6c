// cluster: --sites 4 --nodes 1 --servers 1 --movers 1 --shared-ring --node-heap 384 --frugal
// R3: every site has what a site acknowledged before its replicatedUpTo. All clocks are ahead, the first site is cut off and takes a write,
// and all clocks are set right. The other three sites' catalogs are down for half a minute then, and each is one trial:
//   together: server and mover are set right within the outage (journal 1088's own case, the control)
//   in-turn:  the server is set right within the outage, and the mover after it
//   restart:  both within the outage, and the mover is restarted in it. The server runs throughout
// ORDER=a,b,c gives the trials to other sites. OUTAGE=0 leaves the outage out.
'use strict';
const {cluster, of, east, sleep, decant, must, say, call, until, table, kill, start, promise, probe} = require('./lib');
const AHEAD = 90, trials = (process.env.ORDER ?? 'together,in-turn,restart').split(','), outage = process.env.OUTAGE !== '0';
probe('outage-still-hides-a-setback', async () => {
  const sites = cluster().sites.slice(1).map((site, i) => ({trial: trials[i], server: of('server', site)[0], mover: of('mover', site)[0], node: of('storage', site)[0]}));
  const skew = (p, s) => decant('cluster', 'skew', p.name, `${s}s`);
  const upTo = async (server, headers) => Date.parse((await call(server, 'GET', '/v1/sites', undefined, headers)).json.sites?.find(it => it.name === east.site).replicatedUpTo);
  const path = await table('t', 'hot', 1, [east, ...sites.map(it => it.server)]);
  cluster().processes.filter(p => p.site).forEach(p => skew(p, AHEAD));
  for (const {server} of sites) await until(150, 'the time is not ahead', async () => await upTo(server) > Date.now() + (AHEAD - 15) * 1000);
  decant('cluster', 'cut', east.site);
  await sleep(1);
  must((await call(east, 'PUT', `${path}/docs/k`, {v: 1})).status === 200, 'no write');
  const written = Date.now();
  say('written in', east.site);
  await sleep(5);
  if (outage) await Promise.all(sites.map(it => kill(it.node)));
  for (const {trial, server, mover, node} of sites) {
    skew(node, 0);
    skew(server, 0);
    if (trial === 'restart') await kill(mover);
    if (trial !== 'in-turn') skew(mover, 0);
    if (trial === 'restart') decant('cluster', 'start', mover.name);
  }
  [east, of('mover')[0], of('storage')[0]].forEach(p => skew(p, 0));
  if (outage) { await sleep(10); await Promise.all(sites.map(it => start(it.node))); }
  say('the catalogs are up');
  await sleep(15);
  sites.filter(it => it.trial === 'in-turn').forEach(it => skew(it.mover, 0));
  say('all clocks are right');
  await sleep(Math.max(10, AHEAD + 5 - (Date.now() - written) / 1000));
  const wrong = [];
  for (const {trial, server} of sites) {
    const plain = (await upTo(server) - written) / 1000, timed = (await upTo(server, {'decant-time': Date.now()}) - written) / 1000;
    const {status} = await call(server, 'GET', `${path}/docs/k`);
    say(`${trial} (${server.site}): replicatedUpTo is ${plain} s after the write, ${timed} s with Decant-Time; the document is ${status}`);
    must(status === 404, 'the write is not stranded');
    if (plain > 0) wrong.push(`${trial} ${plain} s`);
  }
  promise(!wrong.length, `replicatedUpTo is after a write that the site lacks: ${wrong.join(', ')}`);
});
