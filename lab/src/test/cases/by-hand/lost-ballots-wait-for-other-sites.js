// A site loses two disks of its ballots while a replica of the table is dead in the other site. Its patches wait for that replica.
// cluster: --sites 2 --nodes 3 --servers 1 --movers 1 --node-heap 256 --frugal
'use strict';
const {fs, cluster, of, sleep, say, call, until, table, kill, reboot, start, promise, probe} = require('../lib');

probe('lost-ballots-wait-for-other-sites', async () => {
  // The ring hot holds the catalog, and so the ballots.
  const [server] = of('server'), doc = `${await table('far', 'cold')}/docs/k`;
  const lost = of('storage', server.site, 'hot').slice(1), [far] = of('storage', cluster().sites[1], 'cold');
  const patch = () => call(server, 'PATCH', doc, {n: 1}, {'content-type': 'application/merge-patch+json'});
  await until(60, 'no first put', async () => (await call(server, 'PUT', doc, {v: 1})).status === 200);
  await until(60, 'no first patch', async () => (await patch()).status === 200);

  await Promise.all([far, ...lost].map(kill));
  for (const p of lost) {
    fs.readdirSync(p.dataDir).forEach(name => fs.rmSync(`${p.dataDir}/${name}`, {recursive: true}));
    reboot(p);
  }
  await Promise.all(lost.map(p => start(p)));
  await until(120, 'no plain write', async () => (await call(server, 'PUT', doc, {v: 2})).status === 200);
  await sleep(15);
  const waiting = await patch();
  promise(waiting.status === 503, `beside a dead replica in the other site, a patch got ${waiting.text}`);
  say(waiting.json.detail);
  await start(far);
  await until(120, 'patches did not resume', async () => (await patch()).status === 200);
});
