// cluster: --sites 3 --nodes 1 --servers 1 --movers 1 --shared-ring --delay 10ms --node-heap 384 --frugal
// The third site's last writes reach the first site and not the second. It is lost and retired. "Sites agree up to" must not pass those
// writes while one remaining site serves them and the other does not (R3), and the two must converge unasked (R4, B2).
// CONTROL=1: no link is cut.
'use strict';
const {of, cluster, east, west, table, write, batch, range, kill, call, until, decant, sleep, say, promise, must, probe} = require('./lib');
probe('agreement-after-retirement', async () => {
  const [, second, lost] = cluster().sites, third = of('server', lost)[0];
  const path = await table('t', 'hot', 4, [east, west, third]), keys = range(100).map(i => `k${i}`);
  await write(path, 'put', keys, () => ({v: 'old'}));
  decant('repair', 'start', '--wait');
  await sleep(60);
  if (!process.env.CONTROL) decant('cluster', 'cut', lost, '--to', second);
  await write(path, 'put', keys, () => ({v: 'new'}), 50, third);
  const written = new Date();
  await sleep(2);
  await Promise.all(cluster().processes.filter(p => p.site === lost).map(kill));
  await sleep(32);
  say(decant('site', 'retire', lost, '--yes'));
  const fresh = async server => (await batch(server, path, 'get', keys)).json.results.filter(it => it.doc.v === 'new').length;
  let lie;
  for (const _ of range(process.env.CONTROL ? 4 : 13)) {
    await sleep(15);
    const status = (await call(west, 'GET', '/v1/status')).text, times = [...status.matchAll(/"(?:agree\w*|upTo)":"([^"]+)"/gi)].map(it => new Date(it[1]));
    if (!times.length) say(status);
    const [a, b] = [await fresh(east), await fresh(west)];
    say('written', written.toISOString(), 'agree up to', times.map(it => it.toISOString()).join(), 'new in east', a, 'in west', b);
    must(a === 100, 'the east did not get them');
    if (b < 100 && times.length && times.every(it => it > written)) lie = `the sites were said to agree up to ${Math.round((Math.min(...times) - written) / 1000)} s after the writes, and the west lacked ${100 - b} of 100`;
  }
  say(decant('status'));
  promise(!lie, lie);
});
