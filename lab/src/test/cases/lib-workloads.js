// Clients that know what each answer must be. A workload runs while `run.on`, and then gives a function that checks what is left.
// `run.has(CALL)` says whether to use a kind of call. `run.expect` names a document's last state, which every site must reach.
'use strict';
const {sleep, range, noise} = require('./lib');
const {clock, chance, between, pick, same, count, check, sites, ask, isDefinite, insist, query, alone, send, read, settle, list, eventually, patched} = require('./lib-record');

let serial = 0;
/** The ledger's writes, each with the site that acknowledged it, and when. */
const acknowledged = [];
/** Also in a site that is added meanwhile. */
async function inEverySite(run, clients, client) {
  const started = {};
  for (; run.on; await sleep(0.1)) for (const site of sites()) started[site] ??= range(clients).map(i => client(site, `${site}-${i}`));
  return Promise.all(Object.values(started).flat());
}
const stateOf = answer => answer.status === 200 ? {doc: answer.json, version: answer.version} : {};

function anyWrite(run, table, key, {version}, stale) {
  const w = ++serial, put = {op: 'put', doc: {w, nested: {a: w}, ...chance(0.02) && {large: noise(40000)}}};
  const patch = {op: 'patch', doc: {[pick(['a', 'b', 'c'])]: w, [pick(['a2', 'w', 'nested'])]: pick([null, {[pick(['a', 'b'])]: pick([null, w])}, [w]])}};
  const op = {table, key, ...pick([put, put, put, {op: 'delete'}, ...run.has('patches') ? [patch, patch] : []])};
  if (!run.has('conditions') || chance(0.35)) return op;
  return {...op, ...op.op === 'put' && chance(version ? 0.1 : 0.7) ? {ifNoneMatch: '*'} : {ifMatch: pick([version, version, version, stale, '*']) ?? '*'}};
}

const isPlain = op => ['put', 'delete'].includes(op.op) && !op.ifMatch && !op.ifNoneMatch;

/** The state after an op that got that answer, or nothing if it cannot get that answer in this state. */
function after(state, {op, answer}) {
  if (op.op === 'get') return [200, 404].includes(answer.status) && same(stateOf(answer), state) && state;
  const isFalse = op.ifNoneMatch ? state.doc : op.ifMatch && (!state.doc || ![state.version, '*'].includes(op.ifMatch)), isAbsent = op.op === 'patch' && !state.doc;
  if (isFalse || isAbsent) return (isFalse && answer.status === 412 || isAbsent && answer.status === 404) && state;
  if (answer.status !== 200) return false;
  return op.op === 'delete' ? {} : {doc: op.op === 'put' ? op.doc : patched(state.doc, op.doc), version: answer.version};
}
const hasAnOrder = (state, calls) => !calls.length || calls.some(first => {
  const next = !calls.some(other => other.answer.t1 < first.answer.t0) && after(state, first);
  return next && hasAnOrder(next, calls.filter(it => it !== first));
});

/** Up to six calls on one key at once, and then a read: one order must explain all their answers. */
const bursts = run => inEverySite(run, 3, async (site, client) => {
  const anew = () => ({table: pick(run.tables), key: `burst-${client}/${++serial}`, state: {}, greatest: ''}), keys = range(4).map(anew);
  while (run.on) {
    const it = pick(keys), {table, key, state} = it;
    const call = async op => ({op, answer: await (op.op === 'get' ? read(site, table, key) : settle(site, op))});
    const calls = await Promise.all(range(pick([1, 1, 2, 4, 6])).map(i => sleep(between(0, 0.05)).then(() => call(i && chance(0.3) ? {op: 'get'} : anyWrite(run, table, key, state, it.stale)))));
    // Only a patch or a conditional write overtakes a plain one. That then changes nothing, or gets 410 if the table's first came after its reservation.
    const mayBeOvertaken = ({op}) => isPlain(op) && calls.some(other => other.op.op !== 'get' && !isPlain(other.op) && other.answer.status === 200);
    const overtaken = calls.filter(each => each.answer.json.code === 'reservation-overtaken' && mayBeOvertaken(each));
    if (calls.some(each => each.answer.status === 410 && (run.has('collect') || mayBeOvertaken(each) && !each.answer.isForRounds))) {
      // An earlier try of that write may have landed, so the key's state is no longer known.
      count('keys given up after a 410');
      run.forget(table, key);
      keys[keys.indexOf(it)] = anew();
      continue;
    }
    const last = await call({op: 'get'}), writes = calls.filter(({op, answer}) => op.op !== 'get' && answer.status === 200);
    check('the calls on a key are linearizable', hasAnOrder(state, [...calls.filter(each => !overtaken.includes(each)), last]), state, calls, last);
    for (const {op, answer} of writes) check('a write gets a greater version', answer.version > it.greatest, it.greatest, op, answer);
    Object.assign(it, {state: stateOf(last.answer), stale: state.version, greatest: [it.greatest, ...writes.map(({answer}) => answer.version)].sort().pop()});
    it.existed ||= Boolean(it.state.doc);
    if (it.existed) run.expect(table, key, it.state);
    if (run.has('atLeast') && it.greatest && chance(0.2)) {
      const far = await alone(pick(sites()), {op: 'get', table, key, atLeast: it.greatest, wait: pick(['0s', '50ms', '1s'])});
      if (isDefinite(far)) check('atLeast gives that write', same(stateOf(far), it.state), it, far);
    }
    await run.rest();
  }
});

/** Keys that are written once, so that no later write hides a loss. */
const ledger = run => inEverySite(run, 2, async (site, client) => {
  for (const written = []; run.on; await run.rest()) {
    const op = {op: 'put', table: pick(run.tables), key: `ledger-${++serial}/${client}`, doc: {text: noise(pick([40, 400, 4000]))}, ...run.has('conditions') && chance(0.3) && {ifNoneMatch: '*'}};
    const answer = await settle(site, op);
    if (answer.status === 410 || !check('a new key is written', answer.status === 200, op, answer)) continue;
    written.push([op.table, op.key, {doc: op.doc, version: answer.version}]);
    run.expect(...written.at(-1));
    acknowledged.push({site, id: `${op.table} ${op.key}`, at: answer.t1});
    const [table, key, state] = pick(chance(0.5) ? written.slice(-50) : written), found = await read(site, table, key);
    check('an acknowledged write is read', same(stateOf(found), state), table, key, state.version, found);
  }
});

/** Four writers of one site raise one number by If-Match. */
const counters = run => inEverySite(run, 1, async site => {
  const table = pick(run.tables), key = `counter-${site}`, writerOf = new Map(), refused = new Set();
  let least = 0;
  await settle(site, {op: 'put', table, key, doc: {n: 0, w: 0}});
  const saw = ({n, w}, evidence) => {
    check('each number has one writer', (writerOf.get(n) ?? w) === w && !refused.has(w), table, key, n, w, writerOf.get(n), evidence);
    writerOf.set(n, w);
    least = Math.max(least, n);
  };
  await Promise.all(range(4).map(async () => {
    for (let lostWith; run.on; await run.rest()) {
      const before = least, found = await read(site, table, key);
      if (!check('a counter never goes back', found.json.n >= before, table, key, before, found)) continue;
      check('a 412 had its cause', found.version !== lostWith, table, key, found);
      saw(found.json, found);
      const op = {op: 'put', table, key, doc: {n: found.json.n + 1, w: ++serial}, ifMatch: found.version}, answer = await (chance(0.5) ? settle : send)(site, op);
      if (answer.status === 200) saw(op.doc, answer);
      if (answer.status !== 412) continue;
      check('a refused write is never read', writerOf.get(op.doc.n) !== op.doc.w, op, answer);
      refused.add(op.doc.w);
      lostWith = op.ifMatch;
    }
  }));
  return async () => { for (const other of sites()) check('no count is lost', (await read(other, table, key)).json.n >= least, table, key, other, least); };
});

/** Clients of all sites patch a field each of one document. */
async function sharedPatches(run) {
  const table = pick(run.tables), key = 'patched', textOf = new Map(), last = {}, least = {};
  await settle(sites()[0], {op: 'put', table, key, doc: {}});
  for (const site of sites()) while ((await read(site, table, key)).status !== 200) await sleep(0.2);
  const raise = (known, version, fields) => {
    if (version > known.version) known.version = version;
    for (const [name, n] of Object.entries(fields)) known.fields[name] = Math.max(known.fields[name] ?? 0, n);
  };
  await inEverySite(run, 2, async (site, client) => {
    least[site] ??= {version: '', fields: {}};
    for (let n = 1; run.on; n++, await run.rest()) {
      const greatest = least[site].version, answer = await settle(site, {op: 'patch', table, key, doc: {[client]: n}});
      if (answer.status === 410 || !check('a patch raises the version', answer.version > greatest, table, greatest, answer)) continue;
      raise(least[site], answer.version, {[client]: last[client] = n});
      const where = run.has('atLeast') && chance(0.3) ? pick(Object.keys(least)) : site, before = structuredClone(least[where]);
      const found = await alone(where, {op: 'get', table, key, atLeast: where === site ? undefined : answer.version});
      if (!isDefinite(found)) continue;
      check('no patch is taken back', found.version >= before.version && Object.entries({...before.fields, [client]: n}).every(([name, i]) => found.json[name] >= i), table, client, n, before, found);
      if (found.status !== 200) continue;
      check('one version has one text', (textOf.get(found.version) ?? found.text) === found.text, table, textOf.get(found.version), found);
      textOf.set(found.version, found.text);
      raise(least[where], found.version, found.json);
    }
  });
  return async () => { for (const site of sites()) check('all patches are merged', same((await read(site, table, key)).json, last), table, site, last); };
}

/** Each client changes the keys of one prefix, and lists them in slow, small pages. */
const lists = run => inEverySite(run, 1, async (site, client) => {
  const table = run.tables.at(-1), head = `list-${client}/`, held = new Map(), byBytes = (a, b) => Buffer.compare(Buffer.from(a), Buffer.from(b));
  const anyKey = (most = 3) => head + range(Math.floor(between(0, most + 1))).map(() => pick(['a', 'b', '/', 'é', '\uffee', '😀'])).join('');
  while (run.on) {
    await Promise.all([...new Set(range(4).map(() => anyKey()))].map(async key => {
      const doc = chance(0.7) ? {w: ++serial} : undefined;
      let answer;
      do answer = await settle(site, {op: doc ? 'put' : 'delete', table, key, doc}); while (answer.status === 410);
      if (doc || held.has(key)) run.expect(table, key, doc ? {doc, version: answer.version} : {});
      if (doc) held.set(key, answer.version); else held.delete(key);
    }));
    const prefix = anyKey(1), order = pick(['asc', 'desc']), sign = order === 'asc' ? 1 : -1, from = chance(0.3) ? prefix + anyKey(2).slice(head.length) : undefined;
    const wanted = [...held].filter(([key]) => key.startsWith(prefix) && (!from || sign * byBytes(key, from) > 0)).sort(([a], [b]) => sign * byBytes(a, b));
    const found = (await list(site, table, {prefix, order, after: from, limit: pick([3, 10, 1000])}, () => sleep(0.03))).map(it => [it.key, it.version]);
    check('a prefix is listed whole and in order', same(found, wanted), prefix, order, from, found.length, wanted.length, wanted.find((it, i) => !same(it, found[i])));
    await run.rest();
  }
});

/** Documents with a ttl, of which some are patched, renewed or made to stay. */
const expiries = run => inEverySite(run, 1, async site => {
  const leases = [], look = async lease => {
    const found = await read(site, lease.table, lease.key);
    if (found.status === 404 && !lease.gone) check('nothing expires early', found.t1 >= lease.earliest, lease, found);
    check('what has expired stays away', !lease.gone || found.status === 404, lease, found);
    return lease.gone = found.status === 404;
  };
  const put = async (lease, seconds, condition) => {
    const {table, key} = lease, answer = await settle(site, {op: 'put', table, key, doc: {w: ++serial}, ttl: seconds && `${seconds}s`, ...condition});
    if (answer.status === 200) Object.assign(lease, {earliest: answer.t0 + (seconds ?? 1e9) * 1000, stays: !(seconds < 100), gone: false});
    else if (answer.status === 410) leases.splice(leases.indexOf(lease), 1);
    else check('nothing expires early', answer.status === 412 && answer.t1 >= lease.earliest, lease, answer);
  };
  for (; run.on; await sleep(0.4)) {
    leases.push({table: pick(run.tables), key: `lease-${++serial}`});
    await put(leases.at(-1), pick([1, 5, 20, 60]));
    const lease = pick(leases);
    if (chance(0.3)) await put(lease, pick([undefined, 30, 3600]), chance(0.5) && {ifMatch: '*'});
    else if (chance(0.3)) await settle(site, {op: 'patch', table: lease.table, key: lease.key, doc: {touched: ++serial}});
    for (const _ of range(Math.min(4, leases.length))) await look(pick(leases));
  }
  const end = clock() + 240e3;
  for (const lease of leases) {
    if (lease.stays) await look(lease);
    else if (await eventually('a ttl ends its document', (end - clock()) / 1000, () => look(lease), () => lease)) run.expect(lease.table, lease.key, {});
  }
});

/** Enough rows for moves to go by files and in pieces: plain, patched, deleted and expiring ones, half of them under one prefix. They are scanned again and again. */
async function bulk(run) {
  const [site] = sites(), wanted = new Map(run.tables.map(table => [table, new Map()]));
  async function writeAll(ops) {
    const post = async some => {
      for (let results; ; await sleep(0.3)) if ((results = (await ask(site, 'POST', '/v1/batch?reserved=true', {ops: some})).json.results)?.every(isDefinite)) return results;
    };
    const reserved = await post(ops.map(({table, key}) => ({op: 'reserve', table, key})));
    for (const [i, {status, version}] of (await post(ops.map((op, at) => ({...op, reservation: reserved[at].reservation})))).entries()) {
      const {op, table, key, doc, ttl} = ops[i], rows = wanted.get(table);
      if (status === 410) await writeAll([ops[i]]);
      else if (op === 'delete') rows.delete(key);
      else if (!ttl) rows.set(key, {version, doc: op === 'put' ? doc : patched(rows.get(key).doc, doc)});
    }
  }
  await Promise.all(run.tables.map(async table => {
    for (const part of range(40)) {
      const rows = range(500).map(i => ({table, key: i % 2 ? `bulk/${part}-${i}` : `bulk-${part}-${i}/`}));
      await writeAll(rows.map((row, i) => ({...row, op: 'put', doc: {text: noise(i ? 1200 : 600000)}})));
      await writeAll(rows.slice(10, 40).map((row, i) => ({...row, ...[{op: 'delete'}, {op: 'patch', doc: {i}}, {op: 'put', key: `bulk/brief-${row.key}`, doc: {}, ttl: '40s'}][i % 3]})));
    }
  }));
  const scan = async table => {
    const found = (await list(site, table)).filter(it => it.key.startsWith('bulk')), lasting = found.filter(it => !it.key.includes('brief')), rows = wanted.get(table);
    const wrong = lasting.filter(({key, ...state}) => !same(state, rows.get(key)));
    check('a scan is whole', lasting.length === rows.size && !wrong.length, table, lasting.length, rows.size, wrong.slice(0, 5).map(it => it.key));
    return found.length === lasting.length;
  };
  for (; run.on; await sleep(5)) await scan(pick(run.tables));
  for (const table of run.tables) await eventually('a ttl ends its document', 200, () => scan(table), () => table);
}

/** Opens a feed in each site. Its consumers drop some pages unacknowledged, repeat old acks, and stall now and then while the faults last. Gives the check of what they have. */
async function openFeeds(run) {
  const checks = await Promise.all(sites().map(async site => {
    const path = `/v1/feeds/${run.name}`, index = new Map(), segments = pick([1, 2, 3]);
    const caughtUpAt = range(segments).map(() => 0);
    let on = true;
    const made = await insist(() => ask(site, 'PUT', path, {tablePrefix: run.name}));
    if (made.status !== 200) throw new Error(`the feed was refused: ${made.text}`);
    const consumers = range(segments).map(async segment => {
      let stallAt = clock() + between(10e3, 60e3), page;
      for (const acks = []; on; await sleep(page.json.more ? 0 : 0.3)) {
        if (run.on && clock() > stallAt) {
          for (const end = clock() + between(5e3, 30e3); run.on && clock() < end;) await sleep(0.1);
          stallAt = clock() + between(10e3, 60e3);
        }
        page = await ask(site, 'GET', `${path}/changes${query({segment, segments, limit: pick([7, 100, 1000]), wait: pick(['0s', '2s'])})}`);
        if (!isDefinite(page) || !check('a feed is not refused', page.status === 200, page)) continue;
        if (chance(0.15)) {
          // Reading past a page does not acknowledge it.
          if (chance(0.5)) await ask(site, 'POST', `${path}/changes${query({segment, segments, limit: 100})}`, {ack: page.json.ack});
          continue;
        }
        for (const change of page.json.changes) {
          const id = `${change.table} ${change.key}`;
          count('changes');
          if (!(index.get(id)?.version > change.version)) index.set(id, change);
        }
        if (page.json.caughtUp) {
          caughtUpAt[segment] = page.t0;
          const upTo = Math.min(...caughtUpAt), left = acknowledged.filter(it => it.site === site && it.at < upTo && !index.has(it.id));
          check('caughtUp covers what the site had acknowledged', !left.length, site, upTo, left.length, left.slice(0, 5));
        }
        acks.push(page.json.ack);
        for (const ack of [page.json.ack, ...chance(0.1) ? [pick(acks)] : []]) {
          const answer = await ask(site, 'POST', `${path}/acks`, {ack});
          if (isDefinite(answer)) check('an ack is taken', answer.status === 200, answer);
        }
      }
    });
    return async states => {
      const missed = () => [...states].filter(([id, {doc, version}]) => doc ? !(index.get(id)?.version === version && same(index.get(id).doc, doc)) : !index.get(id)?.deleted);
      const agreedAt = clock(), isCaughtUp = () => caughtUpAt.every(at => at > agreedAt);
      const hasAll = () => {
        const left = missed(), own = left.filter(([id]) => id.includes(site));
        if (isCaughtUp()) check('a feed that has caught up has all writes of its site', !own.length, site, own.slice(0, 5).map(([id]) => id));
        return !left.length;
      };
      await eventually('a feed misses no change', 120, hasAll, () => [site, missed().length, missed().slice(0, 5).map(([id, state]) => [id, state.version, index.get(id)?.version])]);
      await eventually('a feed says that it has caught up', 120, isCaughtUp, () => site);
      on = false;
      await Promise.all(consumers);
      await ask(site, 'DELETE', path);
    };
  }));
  return states => Promise.all(checks.map(it => it(states)));
}

/** Each with the kind of call that it needs. */
const WORKLOADS = [['plain', bursts], ['plain', ledger], ['conditions', counters], ['patches', sharedPatches], ['prefixes', lists], ['expiry', expiries], ['bulk', bulk]];
module.exports = {WORKLOADS, openFeeds};
