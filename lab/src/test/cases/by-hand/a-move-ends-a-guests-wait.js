// A guest's last puts reach its host and one replica of the next storing site. The host is lost and retired while that replica is down, and the
// guest rightly refuses patches and conditions. The operator moves the tables to a placement in all sites. From the promotion on the guest
// acknowledges patches and conditional writes, though it has never caught up. The replica returns, and the guest's earlier puts erase them.
// Expected: they stay, or are refused until the replica has answered (B1, C3, C27, C29).
// CONTROL=1: the tables move only after the replica is back.
// cluster: --sites 3 --nodes 3 --servers 1 --movers 1 --shared-ring --node-heap 256 --frugal
'use strict';
const {cluster, of, sleep, decant, must, range, say, call, until, kill, start, promise, probe} = require('../lib');
const {lose, retire} = require('../lib-sites');
const {CONTROL} = process.env;

probe('a-move-ends-a-guests-wait', async () => {
  const [guest, second, host] = cluster().sites.map(site => of('server', site)[0]), [last, ...others] = of('storage', second.site);
  decant('placement', 'add', 'two', '--ring', 'hot', '--sites', `${host.site},${second.site}`);
  const tables = [{path: '/v1/tables/patched', home: second.site}, {path: '/v1/tables/decided', home: guest.site}], docs = [];
  for (const {path, home} of tables) {
    await until(30, 'the table was refused', async () => (await call(guest, 'PUT', path, {placement: 'two', shards: 2, home})).status === 202);
    for (const server of [guest, second, host]) await until(90, 'no table', async () => (await call(server, 'GET', path)).json.primary);
    for (const url of range(10).map(i => `${path}/docs/k${i}`)) {
      const {version} = (await call(guest, 'PUT', url, {state: 'new'})).json;
      must((await call(second, 'GET', `${url}?atLeast=${version}&wait=20s`)).status === 200, 'a put did not arrive');
      docs.push({url, headers: home === guest.site ? {'if-match': `"${version}"`} : {}});
    }
  }

  await Promise.all(others.map(kill));
  for (const {url, headers} of docs) must((await call(guest, 'PUT', url, {state: 'earlier put'}, headers)).status === 200, 'a put failed');
  await sleep(5);
  await lose(host.site);
  await kill(last);
  await Promise.all(others.map(node => start(node)));
  await retire(host.site, [guest, second]);
  say('retired');

  const won = new Set();
  async function patchAll(when) {
    const statuses = [];
    for (const it of docs.filter(it => !won.has(it))) {
      statuses.push((await call(guest, 'PATCH', it.url, {paid: true}, it.headers)).status);
      if (statuses.at(-1) === 200) won.add(it);
    }
    say(`${when}, the guest's patches got ${statuses}`);
  }
  async function move() {
    for (const {path} of tables) must((await call(guest, 'POST', `${path}/moves`, {placement: 'hot', shards: 2})).status === 202, 'the move was refused');
    for (const {path} of tables) await until(25, 'the move waits', async () => (await call(guest, 'GET', path)).json.move?.promotedEverywhere).catch(() => say('the move waits'));
  }
  await sleep(5);
  await patchAll('after the retirement');
  if (CONTROL) await start(last);
  await move();
  await sleep(2);
  await patchAll('after the move');
  if (!CONTROL) await start(last);

  let lost = [];
  for (const end = Date.now() + 45e3; !lost.length && Date.now() < end;) {
    await sleep(5);
    for (const {url} of won) {
      const found = await call(guest, 'GET', url);
      if (found.status === 200 && !found.json.paid) lost.push(`${url} is ${found.text}`);
    }
  }
  promise(!lost.length, `${lost.length} of ${won.size} acknowledged patches are gone: ${lost[0]}, ${lost.at(-1)}`);
});
