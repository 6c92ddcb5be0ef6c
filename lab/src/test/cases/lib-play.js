// Plays a storm: clients, moves and faults at once, and then the last checks.
// SEED chooses the plan, and MINUTES says how long. CALLS and FAULTS choose among those below and in lib-storm.js, with commas between them. CALLS also takes `collect`.
// With STEADY=1 no request may fail. SHORT=1, as in CI, leaves out the bulk rows: with them a drain or a feed meets its limit only on quiet cores.
'use strict';
const {cluster, sleep, say, fresh, range, probe} = require('./lib');
const {clock, seed, drawingApart, chance, between, pick, same, tally, count, check, checkLogs, judge, sites, ask, insist, list, eventually, createTable} = require('./lib-record');
const {WORKLOADS, openFeeds} = require('./lib-workloads');
const {storm, FAULTS, CHANGES} = require('./lib-storm');

const {env} = process, minutes = +(env.MINUTES ?? 4);
const calls = ['plain', ...(env.CALLS ?? 'atLeast,prefixes,feeds,conditions,patches,expiry,some-sites,bulk').split(',')].filter(call => call !== 'bulk' || !env.SHORT);
const expected = new Map(), placements = ['hot', 'cold'];
const run = {name: fresh('storm'), on: true, has: call => calls.includes(call), rest: () => sleep(between(0, 0.4)),
  expect: (table, key, state) => expected.set(`${table} ${key}`, state), forget: (table, key) => expected.delete(`${table} ${key}`)};

async function addPlacementsInSomeSites() {
  for (const left of sites()) {
    const name = `not-${left}`, {ring} = cluster().processes.find(p => p.role === 'storage');
    const answer = await insist(() => ask(left, 'PUT', `/v1/placements/${name}`, {ring, sites: sites().filter(site => site !== left)}));
    if (check('a placement is added', answer.status === 202, answer)) placements.push(name);
  }
}

async function keepMoving(table) {
  for (const path = `/v1/tables/${table}/moves`; run.on; await sleep(between(0, 4))) {
    const site = pick(sites()), order = {placement: pick(placements), shards: pick([1, 2, 8, 64]), retain: pick(['0s', '0s', '20s'])};
    if (run.has('collect') && chance(0.5)) order.collect = '30s';
    const {status, json: {id}} = await ask(site, 'POST', path, order), cancelAt = pick([undefined, undefined, undefined, 'created', 'mirroring', 'copied', 'promoted']);
    for (; status === 202 && run.on; await sleep(0.3)) {
      const {json: {state, promotedEverywhere}} = await ask(site, 'GET', `${path}/${id}`);
      if (state && state === cancelAt && (await ask(site, 'POST', `${path}/${id}/cancel`)).status === 202) count(`cancels at ${state}`);
      else if (promotedEverywhere || ['purged', 'superseded'].includes(state)) count('moves');
      else continue;
      break;
    }
  }
}

/** Gives the state of every key, once all sites have the same. */
async function agreedStates() {
  const scan = async site => new Map((await Promise.all(run.tables.map(async table => (await list(site, table)).map(({key, ...state}) => [`${table} ${key}`, state])))).flat());
  let scans;
  const differing = () => [...new Set(scans.flatMap(it => [...it.keys()]))].filter(id => scans.some(it => !same(it.get(id), scans[0].get(id))));
  await eventually('the sites agree unasked', 180, async () => { scans = await Promise.all(sites().map(scan)); return !differing().length; },
    () => differing().slice(0, 5).map(id => [id, scans.map(it => it.get(id)?.version)]));
  for (const [id, state] of expected) check('the last write stays', scans.every(it => same(it.get(id) ?? {}, state)), id, state.version, scans.map(it => it.get(id)?.version));
  return new Map([...expected, ...scans[0]]);
}

async function playAndCheck(faults) {
  const checkFeeds = run.has('feeds') && await openFeeds(run);
  if (run.has('some-sites')) await addPlacementsInSomeSites();
  run.tables = await Promise.all(range(3).map(i => createTable(`${run.name}-${i}`, {home: 'any', ...i === 2 && run.has('prefixes') && {keySeparator: '/'}})));
  const end = clock() + minutes * 60e3;
  const [lastChecks] = await Promise.all([
    Promise.all(WORKLOADS.filter(([call]) => run.has(call)).map(([, workload]) => workload(run))),
    ...run.tables.map((table, i) => drawingApart(`moves ${i}`, () => keepMoving(table))),
    Promise.all([storm(faults, () => clock() < end), sleep(minutes * 60)]).then(() => { run.on = false; say('the faults have ended'); })]);
  for (const table of run.tables) {
    const move = async () => (await insist(() => ask(sites()[0], 'GET', `/v1/tables/${table}`))).json.move;
    await eventually('every move ends', 240, async () => { const it = await move(); return !it || it.promotedEverywhere || it.state === 'purged'; }, move);
  }
  const states = await agreedStates();
  for (const lastCheck of lastChecks.flat().filter(Boolean)) await lastCheck();
  if (checkFeeds) await checkFeeds(states);
  checkLogs();
  if (env.STEADY) check('no request fails', !tally['failed requests'], tally['failed requests']);
}

const play = (name, usualFaults = Object.keys({...FAULTS, ...CHANGES}), prepare = () => {}) => probe(name, async () => {
  say(`SEED=${seed}`);
  await prepare();
  try {
    await playAndCheck(env.FAULTS?.split(',') ?? usualFaults);
  } finally {
    // A storm that could not be played to its end still fails by what it has seen.
    say(JSON.stringify(tally));
    judge();
  }
});

module.exports = {play};
