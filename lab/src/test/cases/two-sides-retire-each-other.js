// cluster: --sites 2 --nodes 1 --servers 1 --movers 1 --shared-ring --catalog-ring --node-heap 384 --frugal
// protocol/README.md: sides that retire each other "become two clusters, which cannot harm each other".
// When the cut heals, neither may take the other's notice, or every site would say that it is retired, for good.
'use strict';
const {of, east, west, sleep, decant, must, say, call, until, table, promise, probe} = require('./lib');
const {within} = require('./lib-returning-node');

probe('two-sides-retire-each-other', async () => {
  const path = await table('t'), sides = [[east, west], [west, east]];
  decant('cluster', 'cut', west.site);
  await sleep(40); // Until the link has dropped what it held.
  for (const [server, other] of sides) {
    await until(60, 'a write failed', async () => (await call(server, 'PUT', `${path}/docs/${server.site}`, {v: 1})).status === 200);
    let answer;
    await until(90, 'no answer to the retirement', async () => (answer = await call(server, 'POST', '/v1/retirements', {sites: [other.site]})).status < 500);
    must(answer.status === 202, answer.text);
  }
  for (const [server, other] of sides) {
    await until(180, 'a site was not retired', async () => (await call(server, 'GET', '/v1/sites')).json.sites?.find(it => it.name === other.site).state === 'retired');
  }
  const reads = () => Promise.all(sides.map(([server]) => call(server, 'GET', `${path}/docs/${server.site}`)));
  must((await reads()).every(it => it.status === 200), 'a side does not serve before the healing');
  say('each side has retired the other, and serves');
  decant('cluster', 'heal');
  await within(120, async () => (await reads()).every(it => it.status !== 200));
  await sleep(30);
  const answers = await reads(), scans = await Promise.all(sides.map(([server]) => call(server, 'GET', `${path}/docs`)));
  promise(answers.every(it => it.status === 200), 'after the healing '
    + sides.map(([server], i) => `${server.site} answers ${answers[i].status} to a get (${answers[i].json.detail?.slice(0, 90)}) and ${scans[i].status} to a scan`).join(', and '));
});
