// cluster: --sites 3 --nodes 1 --shared-ring --servers 1 --movers 1 --node-heap 256 --frugal
// A table is given a home while clients of all sites raise one number by If-Match, and that home is then cut off and retired.
// From when the table shows a home, no number has two writers, and the successor goes on from the last that a remaining site has read.
'use strict';
const {sleep, fresh, probe} = require('./lib');
const {check, checkLogs, judge, sites, ask, alone, eventually, createTable} = require('./lib-record');
const {verb} = require('./lib-storm');

probe('a-home-is-retired', async () => {
  const [first, second, doomed] = sites(), table = await createTable(fresh('counted'), {home: 'any'}), key = 'n';
  const homeIn = async site => (await ask(site, 'GET', `/v1/tables/${table}`)).json.home;
  const winners = new Map(), wins = {[first]: 0, [second]: 0, [doomed]: 0}, named = {};
  let isHomed = false, writers = sites();
  await alone(first, {op: 'put', table, key, doc: {n: 0}});
  const clients = Object.fromEntries(sites().map(site => [site, (async () => {
    for (; writers.includes(site); await sleep(0.02)) {
      const isJudged = isHomed, found = await alone(site, {op: 'get', table, key});
      if (found.status !== 200) continue;
      const answer = await alone(site, {op: 'put', table, key, doc: {n: found.json.n + 1}, ifMatch: found.version});
      if (answer.status === 409) named[site] = answer.json.home;
      if (answer.status !== 200) continue;
      if (isJudged) check('one version has one winner', !winners.has(found.version), site, winners.get(found.version), found);
      winners.set(found.version, site);
      wins[site]++;
    }
  })()]));
  const goesOn = async (home, others) => {
    const before = {...wins};
    await eventually('the home decides', 120, () => wins[home] > before[home] + 20);
    for (const site of others) {
      await eventually('the other sites name the home', 120, () => named[site] === home, () => named);
      // One answer may still have been on its way.
      check('no other site decides', wins[site] <= before[site] + 1, site, before, wins);
    }
  };

  await eventually('every site decides for itself', 120, () => sites().every(site => wins[site] > 0), () => wins);
  await verb('table', 'set-home', table, doomed);
  isHomed = true;
  await goesOn(doomed, [first, second]);

  writers = [first, second];
  await clients[doomed];
  const last = await alone(doomed, {op: 'get', table, key});
  await eventually('the last write arrives', 120, async () => (await alone(second, {op: 'get', table, key})).version === last.version);
  await verb('cluster', 'cut', doomed);
  check('the retirement is accepted', (await ask(second, 'POST', '/v1/retirements', {sites: [doomed]})).status === 202);
  for (const site of writers) await eventually('the first remaining site succeeds the home', 180, async () => await homeIn(site) === first);
  await goesOn(first, [second]);

  writers = [];
  await Promise.all(Object.values(clients));
  check('the count goes on', (await alone(first, {op: 'get', table, key})).json.n > last.json.n, last);
  checkLogs();
  judge();
});
