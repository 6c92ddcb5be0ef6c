// cluster: --sites 2 --nodes 3 --servers 1 --movers 1 --node-heap 256 --frugal
// A large table moves between two rings again and again, while clients change rows all over it. In the midst of each fill comes one fault.
// Afterwards both sites must have every row, also without the replica that was spared. MB is the table's size, and FAULTS chooses among those below.
'use strict';
const {fs, crypto, spawnSync, of, sleep, say, must, fresh, range, noise, listens, reboot, probe} = require('../lib');
const {note, chance, between, pick, shuffled, drawingApart, tally, check, checkLogs, judge, sites, ask, isDefinite, insist, read, settle, list, eventually, createTable} = require('../lib-record');
const {verb, freeze, restart} = require('../lib-storm'), {log} = require('../lib-returning-node');

const MB = +(process.env.MB ?? 160), PARTS = Math.ceil(MB / 1.5), table = fresh('large'), path = `/v1/tables/${table}`, [east, west] = sites();
const wanted = new Map(), busy = new Set(), rotten = [], withoutBallots = new Set();
const keyOf = (part, i) => i % 4 ? `${part}-${i}/` : `one/${part}-${i}`;
const stateOf = (version, doc) => `${version} ${crypto.createHash('md5').update(doc.text).digest('hex')} ${doc.n}`;
const filesOf = (node, ending) => fs.readdirSync(node.dataDir, {recursive: true}).filter(name => name.endsWith(ending)).map(name => `${node.dataDir}/${name}`);
const empty = node => restart(node, () => fs.rmSync(node.dataDir, {recursive: true}));
const rot = node => restart(node, () => {
  const [file] = filesOf(node, '.sst').sort((a, b) => fs.statSync(b).size - fs.statSync(a).size);
  if (!file) return say('there was no file to damage');
  const bytes = fs.readFileSync(file);
  bytes[Math.floor(bytes.length * between(0.1, 0.9))] ^= 0x55;
  fs.writeFileSync(file, bytes);
  rotten.push(node);
});
async function setBack(node) {
  await freeze(node, () => spawnSync('cp', ['-a', node.dataDir, `${node.dataDir}.old`]));
  await sleep(between(2, 6));
  await restart(node, () => { fs.rmSync(node.dataDir, {recursive: true}); fs.renameSync(`${node.dataDir}.old`, node.dataDir); });
}

/** Each gets one site's nodes of the two rings, and its mover. */
const FAULTS = {
  'kill-both-ends': (from, to) => Promise.all([from[0], to[0], to[1]].map(p => restart(p, () => {}))),
  'empty-target': (from, to) => empty(to[0]),
  'old-target': (from, to) => setBack(to[0]),
  'two-empty-targets': (from, to) => Promise.all(to.slice(0, 2).map(empty)),
  'rotten-source': from => rot(from[0]),
  'rotten-target': (from, to) => rot(to[0]),
  'empty-source': from => empty(from[0]),
  'reboot-targets': (from, to, mover) => Promise.all([...to, mover].map(p => restart(p, () => p !== mover && reboot(p)))),
  /** It wakes with a piece in its hands once the move is over. */
  'frozen-source': (from, to, mover, ended) => freeze(from[0], ended),
  'dead-target': (from, to, mover, ended) => restart(to[0], ended),
};

async function load() {
  const parts = range(PARTS);
  await Promise.all(range(3).map(async () => {
    for (let part; (part = parts.pop()) !== undefined;) {
      const post = async ops => { for (let results; ; await sleep(0.3)) if ((results = (await ask(east, 'POST', '/v1/batch?reserved=true', {ops})).json.results)?.every(isDefinite)) return results; };
      const keys = range(500).map(i => keyOf(part, i)), reserved = await post(keys.map(key => ({op: 'reserve', table, key})));
      const ops = keys.map((key, i) => ({op: 'put', table, key, doc: {text: noise(i ? 2000 : 500000)}, reservation: reserved[i].reservation}));
      for (const [i, {version}] of (await post(ops)).entries()) wanted.set(keys[i], stateOf(version, ops[i].doc));
    }
  }));
}

/** Each site has keys of its own. */
async function keepChanging(site, isOn) {
  for (; isOn(); await sleep(0.05)) {
    const key = keyOf(pick(range(PARTS).filter(part => sites()[part % 2] === site)), Math.floor(between(0, 550)));
    if (busy.has(key)) continue;
    busy.add(key);
    const found = await read(site, table, key);
    let op = pick(['put', 'put', 'delete', ...found.status === 200 ? ['patch'] : []]);
    check('an acknowledged write is read', (found.status === 200 ? stateOf(found.version, found.json) : undefined) === wanted.get(key), site, key, found.status, found.version, wanted.get(key));
    let doc = {put: {text: noise(chance(0.02) ? 200000 : 2000)}, patch: {n: Math.floor(between(0, 1e9))}}[op], answer = await settle(site, {op, table, key, doc});
    // Two lost disks of a site's catalog end its patches' reservations, and nobody can tell whether an earlier try took effect. A put makes the state known again.
    if (op === 'patch' && answer.json.code === 'reservation-expired' && withoutBallots.has(site)) {
      const left = await read(site, table, key), states = [wanted.get(key), stateOf(left.version, {...found.json, ...doc})];
      check('an expired patch is there whole, or not at all', left.status === 200 && states.includes(stateOf(left.version, left.json)), site, key, left.status, left.version);
      [op, doc] = ['put', {text: noise(2000)}];
      answer = await settle(site, {op, table, key, doc});
    }
    check('a write is taken', answer.status === 200, key, answer);
    if (doc) wanted.set(key, stateOf(answer.version, op === 'put' ? doc : {...found.json, ...doc})); else wanted.delete(key);
    busy.delete(key);
  }
}

async function scan(site, after) {
  const found = await list(site, table), wrong = found.filter(it => stateOf(it.version, it.doc) !== wanted.get(it.key));
  check('a scan is whole', found.length === wanted.size && new Set(found.map(it => it.key)).size === wanted.size && !wrong.length, after, site, found.length, wanted.size, wrong.slice(0, 5).map(it => it.key));
}
/**
 * Damage that nobody has found yet is a fault that still goes on. Once a scan finds it, the frozen node is a second one, and the site rightly refuses.
 * That node is then woken, the scans that had begun must still be whole, and they are made again without it after the rebuilding.
 */
async function scanWithout(spared, after) {
  const neighbours = rotten.filter(p => p.site === spared.site && p.ring === spared.ring && p.name !== spared.name);
  const finds = () => neighbours.reduce((sum, p) => sum + log(p).split('replica-set-aside').length - 1, 0);
  for (let isOver = false; !isOver;) {
    const before = finds();
    if (!await eventually('a damaged replica is rebuilt', 400, async () => (await Promise.all(neighbours.map(listens))).every(Boolean))) judge();
    let scans;
    await freeze(spared, async () => {
      scans = Promise.all([east, west].map(it => scan(it, after)));
      while (!isOver && finds() === before) isOver = await Promise.race([scans, sleep(1)]);
    });
    await scans;
    if (!isOver) say('a scan has met the damage');
  }
}
async function repair() {
  const {id} = (await insist(() => ask(east, 'POST', '/v1/repairs', {tables: [table]}))).json;
  await eventually('a repair ends', 240, async () => (await ask(east, 'GET', `/v1/repairs/${id}`)).json.state === 'done');
}

async function moveThrough(fault, from, to) {
  const site = pick(sites()), [sources, targets] = [from, to].map(ring => shuffled(of('storage', site, ring))), share = between(0.1, 0.45);
  const order = {placement: to, shards: pick([1, 4, 16, 256]), retain: '0s'}, key = {'idempotency-key': fresh('move')};
  const {json: {id}, text} = await insist(() => ask(east, 'POST', `${path}/moves`, order, key));
  must(id, `the move was refused: ${text}`);
  let on = true, move;
  const look = async () => move = (await insist(() => ask(east, 'GET', `${path}/moves/${id}`))).json;
  const ended = () => eventually('a move ends', 400, async () => (await look()).state === 'purged', look);
  const clients = sites().flatMap(it => range(2).map(i => drawingApart(`${it} ${i}`, () => keepChanging(it, () => on))));
  await eventually('a fill begins', 240, async () => (await look()).progress.fraction > share, look);
  say(fault, site, JSON.stringify(order), `at ${move.state}, ${move.progress.fraction}`);
  note({fault, site, move});
  const wasFilling = move.state === 'created';
  // The catalog is on the ring `hot`.
  if (fault === 'two-empty-targets' && to === 'hot') withoutBallots.add(site);
  await FAULTS[fault](sources, targets, of('mover', site)[0], ended);
  await ended();
  on = false;
  await Promise.all(clients);
  withoutBallots.clear();
  await repair();
  await scanWithout(targets[2], fault);
  judge();
  return wasFilling;
}

probe('faults-amid-large-fills', async () => {
  await createTable(table, {keySeparator: '/'});
  await load();
  await repair();
  // So that a fill lasts, however fast the machine is.
  await verb('background', 'set', '--node-share', '100', '--max-rate', `${Math.ceil(MB / 8)}MB/s`);
  const rings = ['hot', 'cold'], faults = process.env.FAULTS?.split(',') ?? shuffled(Object.keys(FAULTS)), late = [];
  for (const fault of faults) {
    if (!await drawingApart(fault, () => moveThrough(fault, ...rings))) late.push(fault);
    rings.reverse();
  }
  checkLogs();
  say(JSON.stringify(tally), `after the fill: ${late}`);
  judge();
  must(late.length <= faults.length / 2, `these came after the fill: ${late}`);
});
