// cluster: --sites 2 --nodes 3 --shared-ring --servers 2 --movers 1 --node-heap 256 --frugal
// A move collects the markers of deleted documents, while some disk or site still has the documents. None may ever return, nothing else may be lost,
// and once the move shows `erased`, no node's files may hold them. PARTS chooses among the parts below, with commas between them.
'use strict';
const {fs, crypto, spawnSync, cluster, of, sleep, say, must, range, kill, start, reboot, starting, command} = require('../lib');
const {check, checkLogs, servers, sites, ask, insist, isDefinite, reserve, list, eventually} = require('../lib-record');
const {verb, freeze, restart, rebuilt, becomes} = require('../lib-storm');
const {east, west, gets, equal, aTable, inACut, repair, move, playParts} = require('../lib-letter');

const AGE = +(process.env.AGE ?? 5), collect = `${AGE}s`, gone = new Set();
const secret = () => crypto.randomBytes(24).toString('base64url');
const nodesOf = site => of('storage', site).filter(p => !gone.has(p.name));
const age = () => sleep(AGE + 2);
const keepCopy = node => freeze(node, () => spawnSync('cp', ['-a', node.dataDir, `${node.dataDir}.old`]));
const putBack = node => { fs.rmSync(node.dataDir, {recursive: true}); fs.renameSync(`${node.dataDir}.old`, node.dataDir); };
/** The ends of the texts, since a file may leave out what a key shares with the one before it. */
const filesWith = (texts, nodes = sites().flatMap(nodesOf)) => spawnSync('grep', ['-rlaF', '-f', '-', ...nodes.map(p => p.dataDir)],
  {input: texts.map(it => it.slice(-20)).join('\n'), env: {...process.env, LC_ALL: 'C'}}).stdout.toString().split('\n').filter(Boolean);

/** A table with documents that stay, and others that are to be deleted. It knows what each site must answer. */
async function filled() {
  const t = await aTable({home: 'any'}), wanted = new Map(), doomed = range(100).map(secret), secrets = [...doomed];
  async function batch(site, ops) {
    for (let results; ; await sleep(0.3)) if ((results = (await ask(site, 'POST', '/v1/batch?reserved=true', {ops: ops.map(op => ({...op, table: t.table}))})).json.results)?.every(isDefinite)) return results;
  }
  async function write(op, keys, site = east, more = () => {}) {
    const reserved = await batch(site, keys.map(key => ({op: 'reserve', key})));
    const ops = keys.map((key, i) => ({op, key, reservation: reserved[i].reservation, ...op === 'put' && {doc: {text: secret()}}, ...more(i)})), results = await batch(site, ops);
    for (const [i, {status, version}] of results.entries()) {
      if (!check('a new write is taken', status === 200, op, results[i])) continue;
      if (op === 'put') wanted.set(keys[i], `${version} ${ops[i].doc.text}`); else wanted.delete(keys[i]);
    }
    return results;
  }
  async function holds(when, site) {
    const found = new Map((await list(site, t.table)).map(it => [it.key, `${it.version} ${it.doc.text}`])), absent = doomed.filter(key => !wanted.has(key));
    const scanned = [...found.keys()].filter(key => !wanted.has(key)), got = (await batch(site, absent.map(key => ({op: 'get', key})))).filter(it => it.status !== 404);
    check(`a deleted document stays deleted ${when}`, !scanned.length && !got.length, t.table, site, scanned.length, got.length, scanned[0]);
    equal(`the other documents keep their versions ${when}`, [...wanted].filter(([key, state]) => found.get(key) !== state).slice(0, 3), []);
  }
  await write('put', [...doomed, ...range(100).map(secret)]);
  secrets.push(...doomed.map(key => wanted.get(key)));
  await repair(t);
  must(nodesOf(west).some(node => filesWith(secrets, [node]).length), 'the documents cannot be seen in the files');
  return {...t, doomed, secrets, wanted, write,
    /** Half of the deletions have a condition. */
    deleteAll: site => write('delete', doomed, site, i => i % 2 && {ifMatch: '*'}),
    /** Asks every pair of replicas, before a repair and after it. */
    async verify(when) {
      await Promise.all(sites().map(async site => {
        for (const node of nodesOf(site)) {
          let asked;
          // A replica that finds its damage only now needs the frozen one to catch up.
          await freeze(node, () => Promise.race([asked = holds(when, site), sleep(20)]));
          await asked;
        }
      }));
      await repair(t);
      for (const site of sites()) await holds(when, site);
      checkLogs();
    }};
}

async function collecting(t, order, where = east) {
  const {id} = (await gets(202, 'a collecting move', ask(where, 'POST', `${t.path}/moves`, {collect, retain: '0s', ...order}))).json;
  must(id, 'a collecting move was refused');
  const look = async (site = east) => (await insist(() => ask(site, 'GET', `${t.path}/moves/${id}`))).json;
  const isErased = async () => (await Promise.all(sites().map(it => look(it)))).some(it => it.erased === true);
  return {id, look, isErased,
    promoted: () => eventually('a collecting move is promoted', 240, async () => (await look()).promotedEverywhere, look),
    /** It may wait for a dead node at any step. */
    async goesAsFarAsItCan() {
      for (let turns = 90; turns && (await look()).state !== 'purged'; turns--) await sleep(0.5);
      await sleep(5);
      const {state, waitingFor} = await look();
      say(state, waitingFor);
    },
    async erased(when, secrets = t.secrets) {
      if (await eventually(`a move shows erased ${when}`, 300, isErased, look)) equal(`no file holds what is erased ${when}`, filesWith(secrets), []);
    }};
}
/** What a returning disk had may lie hidden until a later move carries it. */
async function staysDeleted(t, when) {
  await t.verify(when);
  await sleep(10);
  await move(t, {shards: 32});
  await t.verify(`${when}, and one more move`);
}
const forgets = (t, when) => eventually(`a returning disk forgets what is erased ${when}`, 180, () => !filesWith(t.secrets).length, () => filesWith(t.secrets));

/** Disks from before the deletions come back once all is erased. */
async function oldDisks(when, nodes, meanwhile = () => {}) {
  const t = await filled();
  // A start moves the write-ahead log's rows into a file.
  await restart(nodes[0], () => {});
  for (const node of nodes) await keepCopy(node);
  await t.deleteAll();
  await age();
  await (await collecting(t)).erased(`before ${when}`);
  await Promise.all(nodes.map(kill));
  await Promise.all(nodes.map(node => restart(node, () => { putBack(node); meanwhile(node, t); })));
  await staysDeleted(t, `after ${when}`);
  return t;
}

const PARTS = {
  async letter() {
    const t = await filled(), feed = `/v1/feeds/${t.table}`, [plain, conditional, late] = t.doomed;
    for (const bad of ['', 'x', '-1s', '7', 7, true, {}, '9'.repeat(30) + 'd']) await gets(400, `collect ${JSON.stringify(bad)}`, ask(east, 'POST', `${t.path}/moves`, {shards: 8, collect: bad}));
    await gets(200, 'a feed', ask(west, 'PUT', feed, {tablePrefix: t.table}));
    const reservations = await Promise.all(sites().map(site => reserve(site, {table: t.table, key: late})));
    await sleep(1);
    const deletions = await t.deleteAll();
    await age();
    const it = await collecting(t);
    await it.goesAsFarAsItCan();
    const reported = new Set();
    await eventually('a feed that is behind reports the deletions, or has expired', 30, async () => {
      const {status, json: {changes = [], ack}} = await ask(west, 'GET', `${feed}/changes?limit=1000`);
      for (const {key, deleted} of changes) if (deleted) reported.add(key);
      if (ack) await ask(west, 'POST', `${feed}/acks`, {ack});
      return status === 410 || t.doomed.every(key => reported.has(key));
    }, () => reported.size);
    await it.erased('without faults');
    await t.verify('without faults');
    await ask(west, 'DELETE', feed);
    for (const shards of [undefined, 16]) {
      if (shards) await move(t, {shards});
      for (const [i, site] of sites().entries()) {
        await gets(410, 'a put from before its deletion', t.put(late, {}, {reservation: reservations[i]}, site));
        await gets(410, 'a deletion from before the collection', t.remove(late, {reservation: reservations[i]}, site));
        for (const at of [0, 1]) await gets(404, 'atLeast a collected deletion', t.get(t.doomed[at], {atLeast: deletions[at].version}, site));
        await gets(404, 'a patch of a collected document', t.patch(plain, {a: 1}, {}, site));
        await gets(412, 'If-Match on a collected document', t.put(plain, {}, {ifMatch: '*'}, site));
      }
    }
    const again = await t.write('put', [plain, conditional, ...t.doomed.slice(4, 6)], east, i => i > 1 && {ifNoneMatch: '*'});
    for (const [i, at] of [0, 1, 4, 5].entries()) check('a write is above a collected deletion', again[i].version > deletions[at].version, again[i], deletions[at]);
    await repair(t);
    await t.verify('after new writes');
  },

  /** The try that made the document is repeated after its marker has gone. */
  async 'repeated-creation'() {
    const t = await filled(), key = secret(), reservation = await reserve(east, {table: t.table, key}), create = () => t.put(key, {text: key}, {reservation, ifNoneMatch: '*'});
    const {version} = await gets(200, 'a creation', create());
    await t.write('delete', [key]);
    await age();
    await (await collecting(t)).erased('of a conditional write', [key]);
    const again = await gets('200|410', 'a repeated creation', create());
    if (again.status === 200) equal('a repeated creation has its version', again.version, version);
    await t.verify('after a repeated creation');
  },

  async 'young-markers'() {
    const t = await filled(), [key] = t.doomed, reservation = await reserve(east, {table: t.table, key});
    await sleep(1);
    await t.deleteAll();
    await move(t, {collect: '1h'});
    await gets(200, 'a young reservation', t.put(key, {}, {reservation}));
    await t.verify('while its marker is young');
  },

  /** An earlier move's copy, which never heard of the deletions, is kept for a rollback. */
  async 'retained-copies'() {
    const t = await filled();
    await move(t, {shards: 8, retain: '1h'}, it => it.promotedEverywhere);
    const earlier = (await ask(east, 'GET', t.path)).json.move.id;
    await sleep(12);
    await t.deleteAll();
    await age();
    const it = await collecting(t);
    await it.goesAsFarAsItCan();
    if (await it.isErased()) equal('no retained copy holds what is erased', filesWith(t.secrets), []);
    const back = await gets('202|409', 'a rollback past a collection', ask(east, 'POST', `${t.path}/moves/${earlier}/cancel`));
    if (back.status === 202) await eventually('a rollback ends', 240, async () => (await ask(east, 'GET', `${t.path}/moves/${back.json.id}`)).json.promotedEverywhere);
    await staysDeleted(t, `after a rollback past a collection got ${back.status}`);
  },

  async rollback() {
    const t = await filled();
    await t.deleteAll();
    await age();
    const it = await collecting(t, {retain: '1h'});
    await it.promoted();
    check('nothing is erased while the old copy is kept', !await it.isErased(), await it.look());
    await t.write('put', t.doomed.slice(0, 8), east, i => i > 3 && {ifNoneMatch: '*'});
    const back = await gets(202, 'the rollback of a collection', ask(east, 'POST', `${t.path}/moves/${it.id}/cancel`));
    await eventually('a rollback ends', 240, async () => (await ask(east, 'GET', `${t.path}/moves/${back.json.id}`)).json.promotedEverywhere);
    await t.verify('after a rollback');
  },

  async 'dead-node'() {
    const tables = [await filled(), await filled()], dead = sites().map(site => nodesOf(site)[0]);
    await Promise.all(dead.map(kill));
    for (const t of tables) await t.deleteAll();
    // The dead nodes' copy of this one is then two moves old.
    await Promise.all([move(tables[1], {placement: 'cold'}), age()]);
    const moves = await Promise.all(tables.map(t => collecting(t, {placement: 'hot', shards: 2})));
    await Promise.all(moves.map(it => it.goesAsFarAsItCan()));
    for (const it of moves) check('erasure waits for a dead node', !await it.isErased(), await it.look());
    reboot(dead[1]);
    await Promise.all(dead.map(node => start(node)));
    for (const [i, it] of moves.entries()) await it.erased('once a dead node is back', tables[i].secrets);
    for (const t of tables) await staysDeleted(t, 'after a dead node is back');
  },

  'old-disk': async () => forgets(await oldDisks('an old disk', [nodesOf(east)[1], nodesOf(west)[2]]), 'on one node'),
  'old-site': async () => forgets(await oldDisks('a site of old disks', nodesOf(west), reboot), 'in a whole site'),
  'damaged-old-disk': () => oldDisks('a damaged old disk', [nodesOf(east)[2]], (node, t) => {
    const files = filesWith(t.secrets, [node]).filter(it => it.endsWith('.sst'));
    must(files.length, 'no file of rows has the documents');
    for (const file of files) {
      const bytes = fs.readFileSync(file);
      bytes[10] ^= 0x55;
      fs.writeFileSync(file, bytes);
    }
  }),

  /** Beyond the cut are older puts of the deleted keys, other deletions, and new documents. All are older than what is collected. */
  async 'cut-site'() {
    const t = await filled(), others = [...t.wanted.keys()].slice(-20);
    const it = await inACut(async () => {
      await t.write('put', t.doomed.filter((_, i) => i % 4 === 0), west);
      await t.write('delete', others, west);
      await t.write('put', range(20).map(secret), west);
      await sleep(1);
      await t.deleteAll();
      await age();
      const ordered = await collecting(t);
      // Longer than the network keeps bytes.
      await sleep(35);
      check('erasure waits for a cut site', (await ordered.look()).erased !== true);
      return ordered;
    });
    await it.erased('after a cut', [...t.secrets, ...others]);
    await staysDeleted(t, 'after a cut');
  },

  /** The order is taken by a clock that is ahead, and then a site's clocks are behind. */
  async clocks() {
    const t = await filled(), [server] = of('server'), western = cluster().processes.filter(p => p.site === west && !gone.has(p.name));
    const deletions = await t.deleteAll();
    await age();
    await verb('cluster', 'skew', server.name, '2h');
    await sleep(2);
    const it = await collecting(t, {}, server);
    await verb('cluster', 'skew', server.name, '0s');
    await it.goesAsFarAsItCan();
    await Promise.all(western.map(p => verb('cluster', 'skew', p.name, '-2h')));
    for (const [from, site] of [[0, east], [8, west]]) {
      const again = await t.write('put', t.doomed.slice(from, from + 8), site, i => i > 3 && {ifNoneMatch: '*'});
      check('a write is above a collected deletion, whatever clocks show', again.every(({version}, i) => version > deletions[from + i].version), site, again);
    }
    await Promise.all(western.map(p => verb('cluster', 'skew', p.name, '0s')));
    await repair(t);
    await t.verify('with wrong clocks');
  },

  /** A removed node that starts again hands over what only it has. */
  async 'removed-node'() {
    const t = await filled(), [node] = nodesOf(east);
    await kill(node);
    await t.deleteAll();
    await Promise.all([verb('cluster', 'add-node', '--site', east, '--ring', node.ring), age()]);
    const it = await collecting(t);
    await becomes(node, 'down');
    await eventually('a dead node is removed', 120, async () => (await ask(east, 'DELETE', `/v1/nodes/${node.name}`)).status === 202);
    gone.add(node.name);
    await it.erased('once a dead node is removed');
    await rebuilt(east);
    say('it returns:', (await command(starting(node))).said);
    await sleep(30);
    await staysDeleted(t, 'after a removed node is back');
  },

  /** A site that has missed the deletions is retired while the move waits for it, and is then heard again. No part can follow this one. */
  async 'retired-site'() {
    const t = await filled();
    await t.write('put', range(20).map(secret), west);
    await repair(t);
    await inACut(async () => {
      await t.deleteAll();
      await age();
      const it = await collecting(t);
      delete servers[west];
      await gets(202, 'a retirement', insist(() => ask(east, 'POST', '/v1/retirements', {sites: [west]})));
      await it.erased('after a retirement');
    });
    await staysDeleted(t, 'after a retirement');
  },
};

playParts('collected-documents-stay-deleted', PARTS);
