// Sends requests, records each with its answer in logs/history.jsonl, and gathers the promises that the answers break.
// All draws follow from SEED. The timing of real processes does not, so a seed repeats a plan of faults, and not a history.
'use strict';
const {AsyncLocalStorage} = require('node:async_hooks');
const {fs, crypto, spawnSync, dir, cluster, token, sleep, say, promise} = require('./lib');

const {ca} = cluster(), http = require(ca ? 'node:https' : 'node:http');
const history = fs.openSync(`${dir}/logs/history.jsonl`, 'a'), agent = new http.Agent({keepAlive: true, ...ca && {ca: fs.readFileSync(ca)}});
const clock = () => performance.now();
const note = event => fs.writeSync(history, `${JSON.stringify(event)}\n`);
const seed = process.env.SEED ?? '1', draws = new AsyncLocalStorage(), commonDraws = {name: seed, made: 0};
const ownDraws = () => draws.getStore() ?? commonDraws;
/** What `act` draws then depends on no draw that is made beside it. */
const drawingApart = (name, act) => draws.run({name: `${ownDraws().name}/${name}`, made: 0}, act);
const draw = () => crypto.createHash('md5').update(`${ownDraws().name} ${ownDraws().made++}`).digest().readUInt32BE() / 2 ** 32;
const chance = share => draw() < share, between = (least, most) => least + draw() * (most - least);
const pick = items => items[Math.floor(draw() * items.length)];
const shuffled = items => items.map(it => [draw(), it]).sort(([a], [b]) => a - b).map(([, it]) => it);
const same = require('node:util').isDeepStrictEqual;

const tally = {}, broken = {};
const count = what => tally[what] = (tally[what] ?? 0) + 1;
/** Holds an answer to a rule. A run goes on after a broken one, to show the others too. */
function check(rule, holds, ...evidence) {
  count(rule);
  if (holds) return true;
  broken[rule] = (broken[rule] ?? 0) + 1;
  note({broken: rule, t1: clock(), evidence});
  if (broken[rule] <= 3) say(`BROKEN ${rule}:`, JSON.stringify(evidence).slice(0, 1500));
  return false;
}
function checkLogs() {
  const alarms = spawnSync('grep', ['-rE', '-m1', '--include=*.log', 'invariant-broken|replicas-differed', `${dir}/logs`]).stdout.toString();
  check('no process finds an invariant broken', !alarms, alarms);
}
const judge = () => promise(!Object.keys(broken).length, `broken: ${JSON.stringify(broken)}`);

/** The servers that clients use, by site. */
const servers = {};
const useSite = site => servers[site] = cluster().processes.filter(p => p.role === 'server' && p.site === site);
const sites = () => Object.keys(servers);
cluster().sites.forEach(useSite);

/** One request, to a server or to any of a site. Status 0 is no answer. */
const ask = (where, method, path, body, headers, seconds = 40) => new Promise(done => {
  const server = where.url ? where : pick(servers[where]), t0 = clock();
  const sent = body === undefined ? '' : typeof body === 'string' || Buffer.isBuffer(body) ? body : JSON.stringify(body);
  const end = (status, text = '', got = {}) => {
    let json = {};
    try { json = JSON.parse(text); } catch { /* no body */ }
    const answer = {status, json, version: got.etag?.slice(1, -1) ?? json.version, server: server.name, t0, t1: clock()};
    note({...answer, json: undefined, method, path, headers: {...headers, authorization: undefined}, sent: `${sent}`.slice(0, 4000), text: text.slice(0, 20000)});
    count(`status ${status}`);
    if (json.code === 'internal-error') check('there is no internal error', false, method, path, answer);
    done(Object.defineProperties(answer, {text: {value: text}, headers: {value: got}}));
  };
  http.request(server.url + path, {method, agent, signal: AbortSignal.timeout(Math.ceil(seconds * 1000)), headers: {authorization: `Bearer ${token}`,
    'content-type': method === 'PATCH' ? 'application/merge-patch+json' : 'application/json', 'content-length': Buffer.byteLength(sent), ...headers}}, reply => {
    const parts = [];
    reply.on('data', part => parts.push(part)).on('error', () => end(0)).on('end', () => end(reply.statusCode, Buffer.concat(parts).toString(), reply.headers));
  }).on('error', () => end(0)).end(sent);
});

const isDefinite = ({status}) => status >= 200 && status < 500 && status !== 429;
/** No fault lasts nearly so long. */
const SECONDS_TO_INSIST = 420;
async function insist(send) {
  const end = clock() + SECONDS_TO_INSIST * 1000;
  for (let rest = 0.05; ; rest = Math.min(1, rest * 2)) {
    const answer = await send();
    if (isDefinite(answer)) return answer;
    if (answer.json.code !== 'not-yet') count('failed requests');
    if (clock() > end && !check('a request is answered in the end', false, answer)) judge();
    await sleep(rest);
  }
}

const query = fields => Object.entries(fields).filter(([, value]) => value != null).map(([name, value], i) => `${i ? '&' : '?'}${name}=${encodeURIComponent(value)}`).join('');
const docPath = ({table, key}) => `/v1/tables/${table}/docs/${encodeURIComponent(key)}`;

/** Sends an op, which has the fields of a batch's, as a call of its own. */
function alone(where, op, seconds) {
  const {reservation, ttl, atLeast, wait} = op, tag = version => version === '*' ? version : `"${version}"`;
  return ask(where, op.op.toUpperCase(), docPath(op) + query({reservation, ttl, atLeast, wait}), op.doc,
    {...op.ifMatch && {'if-match': tag(op.ifMatch)}, ...op.ifNoneMatch && {'if-none-match': tag(op.ifNoneMatch)}}, seconds);
}
async function inABatch(where, op, seconds) {
  const answer = await ask(where, 'POST', `/v1/batch${op.reservation ? '?reserved=true' : ''}`, {ops: [op]}, {}, seconds), result = answer.json.results?.[0];
  return result ? {...answer, status: result.status, version: result.version, json: result.doc ?? result} : answer;
}
const send = (...all) => (chance(0.25) ? inABatch : alone)(...all);
const read = (where, table, key, atLeast) => insist(() => send(where, {op: 'get', table, key, atLeast}));
const reserve = async (site, {table, key}) => (await insist(() => ask(site, 'POST', `/v1/tables/${table}/reservations/${encodeURIComponent(key)}`))).json.reservation;

/**
 * Writes as a careful client does, with one reservation until there is an answer. Some tries are given up at once, some race each other,
 * and some arrive long afterwards, as if a proxy had held them up.
 */
async function settle(site, unreserved) {
  const t0 = clock(), op = {...unreserved, reservation: await reserve(site, unreserved)};
  const hasty = chance(0.1) && await send(site, op, between(0.001, 0.03));
  const rival = chance(0.15) && send(site, op), answer = await insist(() => send(site, op));
  const compare = other => isDefinite(other) && other.status !== 410 && answer.status !== 410
    && check('all tries of a reservation get one answer', other.status === answer.status && other.version === answer.version, op, answer, other);
  if (hasty) compare(hasty);
  if (rival) rival.then(compare);
  if (chance(0.1)) sleep(pick([0.1, 1, 10, 30])).then(() => send(site, op)).then(compare);
  // A flag in the reservation's first byte says that the table's writes took rounds by then.
  return {...answer, t0, isForRounds: (Buffer.from(op.reservation ?? '', 'base64url')[0] & 8) > 0};
}

/** All pages of a scan or of a prefix's list, each from any server of the site. */
async function list(site, table, fields = {limit: 1000}, betweenPages = () => {}) {
  const docs = [];
  for (let cursor; cursor !== null; await betweenPages()) {
    const page = await insist(() => ask(site, 'GET', `/v1/tables/${table}/docs${query({...fields, cursor})}`));
    if (!check('a page is not refused', page.status === 200, table, fields, page)) break;
    docs.push(...page.json.docs);
    ({cursor} = page.json);
  }
  return docs;
}

/** Checks that something comes true in time. */
async function eventually(rule, seconds, holds, evidence = () => {}) {
  let held;
  for (const end = clock() + seconds * 1000; !(held = await holds()) && clock() < end;) await sleep(0.5);
  return check(rule, held, held || await evidence());
}

async function createTable(name, fields) {
  const create = more => insist(() => ask(sites()[0], 'PUT', `/v1/tables/${name}`, {placement: 'hot', shards: 4, ...fields, ...more}));
  let made = await create();
  // A server of 0.6.0 refuses the field. While one runs, no table has a home.
  if (made.status === 400 && fields?.home === 'any') made = await create({home: undefined});
  if (made.status > 202) throw new Error(`${name} was refused: ${made.text}`);
  for (const server of Object.values(servers).flat()) await eventually('a table becomes usable', 120, async () => (await ask(server, 'GET', `/v1/tables/${name}`)).json.primary);
  return name;
}

/** RFC 7396. */
function patched(target, patch) {
  const isObject = it => it !== null && typeof it === 'object' && !Array.isArray(it);
  if (!isObject(patch)) return patch;
  const result = isObject(target) ? {...target} : {};
  for (const [name, value] of Object.entries(patch)) if (value === null) delete result[name]; else result[name] = patched(result[name], value);
  return result;
}

module.exports = {clock, note, seed, drawingApart, chance, between, pick, shuffled, same, tally, count, check, checkLogs, judge, servers, useSite, sites, ask, isDefinite, insist, query, docPath, alone, inABatch, send, read,
  reserve, settle, list, eventually, createTable, patched};
