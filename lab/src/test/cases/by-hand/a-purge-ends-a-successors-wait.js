// A home's last conditional puts reach one replica of the other site. The home is lost and retired while that replica is down, and the successor
// rightly waits. The table then moves to another ring, and its old copy is purged without that replica. The successor opens, and lets patches
// win from the same versions. The replica returns, hands over its old copy, and the puts erase the patches. No node was replaced.
// Expected: the patches stay, or are refused until the replica has answered or been replaced (B1, C27, C29).
// CONTROL=1: the old copy is retained.
// cluster: --sites 2 --nodes 3 --servers 1 --movers 1 --node-heap 256 --frugal
'use strict';
const {of, east, west, sleep, must, range, say, call, until, kill, start, promise, probe} = require('../lib');
const {lose, retire} = require('../lib-sites');
const {CONTROL} = process.env;

probe('a-purge-ends-a-successors-wait', async () => {
  const path = '/v1/tables/orders', [last, ...others] = of('storage', east.site, 'hot'), docs = [];
  must((await call(east, 'PUT', path, {placement: 'hot', shards: 2, home: west.site})).status === 202, 'the table was refused');
  for (const server of [east, west]) await until(90, 'no table', async () => (await call(server, 'GET', path)).json.primary);
  for (const url of range(10).map(i => `${path}/docs/k${i}`)) {
    const {version} = (await call(east, 'PUT', url, {state: 'new'})).json;
    must((await call(west, 'GET', `${url}?atLeast=${version}&wait=20s`)).status === 200, 'a put did not arrive');
    docs.push({url, headers: {'if-match': `"${version}"`}});
  }

  await Promise.all(others.map(kill));
  for (const {url, headers} of docs) must((await call(west, 'PUT', url, {state: 'old home'}, headers)).status === 200, 'the home refused a put');
  await sleep(5);
  await lose(west.site);
  await kill(last);
  await Promise.all(others.map(node => start(node)));
  await retire(west.site);

  const won = new Set();
  async function patchAll(when) {
    await until(25, '', async () => (await call(east, 'GET', path)).json.home === east.site).catch(() => {});
    const statuses = [];
    for (const it of docs.filter(it => !won.has(it))) {
      statuses.push((await call(east, 'PATCH', it.url, {paid: true}, it.headers)).status);
      if (statuses.at(-1) === 200) won.add(it);
    }
    say(`${when}, the conditional patches got ${statuses}`);
  }
  await patchAll('after the retirement');
  must((await call(east, 'POST', `${path}/moves`, {placement: 'cold', shards: 2, retain: CONTROL ? '1h' : '0s'})).status === 202, 'the move was refused');
  await until(25, 'the move waits', async () => (await call(east, 'GET', path)).json.move?.promotedEverywhere).catch(() => say('the move waits'));
  await patchAll('after the move');
  await start(last);
  await patchAll('with the replica back');

  let lost = [];
  for (const end = Date.now() + 45e3; won.size && !lost.length && Date.now() < end;) {
    await sleep(5);
    for (const {url} of won) {
      const found = await call(east, 'GET', url);
      if (found.status === 200 && !found.json.paid) lost.push(`${url} is ${found.text}`);
    }
  }
  promise(!lost.length, `${lost.length} of ${won.size} conditional patches that the successor acknowledged are gone: ${lost[0]}`);
});
