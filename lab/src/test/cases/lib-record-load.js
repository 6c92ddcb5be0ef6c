// Every kind of document call on the same keys, from every site, amid moves and faults. It gives a record. Not a case itself.
'use strict';
const {fs, http, execFileSync, cluster, of, token, sleep, fresh, must, range, now, alive, say, until, kill, listens, reboot, starting, command} = require('./lib');
const {patchOf, isOpen, isPlain} = require('./lib-record-check');
const pick = list => list[Math.floor(Math.random() * list.length)], chance = p => Math.random() < p, between = (a, b) => a + Math.random() * (b - a);
const clock = () => Math.round(performance.now() * 1000) / 1000, agent = new http.Agent({keepAlive: true}), enc = encodeURIComponent;
const {sites, rings} = cluster(), servers = sites.map(site => of('server', site)), signal = (p, name) => alive(p) && process.kill(now(p).pid, name);

async function play({seconds, faults, moves = true, collects = 0.5, tables = 3, workers = 5, pause = 0.02, placements = ['hot', 'cold'], padding = 0}) {
  const record = {sites: sites.length, writes: [], reads: [], notes: [], story: [], counts: {}, began: Date.now() - clock()}, prefix = fresh('rec');
  const count = what => record.counts[what] = (record.counts[what] ?? 0) + 1, note = (id, key, what) => record.notes.push({id, key, what: `${what} (at ${clock()})`});
  const tell = (...words) => record.story.push([clock(), words.join(' ')]);
  const send = (site, method, path, body, headers, patience = 15000) => new Promise(done => {
    const sent = body === undefined ? '' : typeof body === 'string' ? body : JSON.stringify(body), t0 = clock(), server = pick(servers[site]);
    const end = reply => { clearTimeout(timer); done({json: {}, t0, t1: clock(), server: server.name, ...reply}); };
    const request = http.request(server.url + path, {method, agent, headers: {authorization: `Bearer ${token}`, 'content-type': 'application/json', 'content-length': Buffer.byteLength(sent), ...headers}}, reply => {
      const parts = [];
      reply.on('data', part => parts.push(part)).on('error', () => end({status: 0})).on('end', () => {
        const text = Buffer.concat(parts).toString(), json = text ? JSON.parse(text) : {};
        if (text.includes('"internal-error"')) note('D15', path, text.slice(0, 300));
        end({status: reply.statusCode, text, json, etag: reply.headers.etag?.slice(1, -1)});
      });
    }).on('error', () => end({status: 0})), timer = setTimeout(() => request.destroy(), patience);
    count('requests');
    request.end(sent);
  });
  // A key's first letter says how often it is used, and its second which site writes it: x for all.
  const owners = ['x', ...sites.keys()], pool = (heat, n) => owners.flatMap(owner => range(n).map(i => `${heat}${owner}-${i % 3}/${['', 'é', '\u{1F600}', '\uFF5E'][i % 4]}${i}`));
  const pools = [pool('h', 1), pool('w', 12), pool('c', 120)], keys = pools.flat(), names = range(tables).map(i => `${prefix}-${i}`), isOrdered = name => names.indexOf(name) % 2 === 0;
  for (const name of names) await send(0, 'PUT', `/v1/tables/${name}`, {placement: placements[0], shards: 2, home: 'any', ...isOrdered(name) && {keySeparator: '/'}});
  for (const name of names) for (const site of sites.keys()) for (const _ of range(6)) await until(90, 'no table', async () => (await send(site, 'GET', `/v1/tables/${name}`)).json.primary);
  for (const site of sites.keys()) await until(60, 'no feed', async () => (await send(site, 'PUT', `/v1/feeds/${prefix}`, {tablePrefix: prefix})).status === 200);

  let isLoading = true, isFeeding = true, hasCollected = false, ids = 0;
  const known = sites.map(() => new Map()), late = [], withRounds = new Set();
  const place = (site, writes) => { for (const heat = pick([0, 0, 1, 2]); ;) { const name = pick(pools[heat]); if (!writes || name[1] === 'x' || +name[1] === site) return {table: pick(names), name}; } };
  const keyOf = at => `${at.table} ${at.name}`, pathOf = (at, kind = 'docs') => `/v1/tables/${at.table}/${kind}/${enc(at.name)}`;
  const short = text => text?.replace(/"pad":"(x*)"/, (_, pad) => `"pad":${pad.length}`);
  const saw = (site, at, via, {t0, t1}, version, text, more) => {
    record.reads.push({key: keyOf(at), site, via, t0, t1, version, text: short(text), ...more});
    if (version && text) known[site].set(keyOf(at), version);
  };
  function newWrite(site, at) {
    const id = ++ids, kind = pick(['put', 'put', 'put', 'patch', 'patch', 'patch', 'delete', 'delete']), w = {id, key: keyOf(at), site, kind, t0: clock(), tries: [], isEarly: !withRounds.has(`${site} ${at.table}`)};
    // Some keys never see a plain write, and so keep the least root.
    if (chance(kind === 'patch' ? 0.3 : 0.65) || kind !== 'patch' && /[15]$/.test(at.name)) kind === 'put' && chance(0.5) ? w.absent = true : w.match = chance(0.7) && known[site].get(w.key) || '*';
    if (kind === 'put' && chance(0.2)) w.ttl = pick([1, 2, 10]);
    const doc = kind === 'put' ? {id, deep: {kept: id, gone: 1}, ...chance(padding) && {pad: 'x'.repeat(pick([5e3, 2e4, 7e4, 3e5]))}} : kind === 'patch' ? patchOf(id) : undefined;
    if (kind === 'put') w.text = short(JSON.stringify(doc));
    record.writes.push(w);
    return {w, at, doc};
  }
  const reserved = (w, reservation) => (w.micros = Buffer.from(reservation, 'base64url').toString('hex', 5, 13), reservation);
  const tried = (w, {t0, t1, server}, status, {version, code}) => {
    w.tries.push({t0, t1, server, status, version, code});
    count(`${w.match || w.absent ? 'conditional ' : ''}${w.kind} ${status}`);
    if (version && w.kind !== 'delete') known[w.site].set(w.key, version);
    if (version && !isPlain(w)) withRounds.add(`${w.site} ${w.key.split(' ')[0]}`);
    // Nothing has recorded the tries of a plain write from before its table's first round.
    if (status === 410 ? !hasCollected && !(isPlain(w) && w.isEarly && w.micros) : !isOpen(status) && ![200, 412, 429].includes(status) && code !== 'document-not-found') note(status === 410 ? 'D21' : 'T1', w.key, `${w.kind} ${w.id} got ${status} ${code}`);
  };
  const patience = () => chance(0.06) ? between(1, 25) : chance(0.5) ? 1500 : 15000;
  /** Sends until it is answered, and now and then twice at once, or again much later. */
  async function insist(once) {
    if (chance(0.1)) late.push(once());
    for (let left = 40; !await once() && left--;) await sleep(left > 37 ? 0.01 : 0.5);
    if (chance(0.1)) late.push(sleep(between(0, 20)).then(() => isLoading && once()));
  }
  async function writeOne(site) {
    const {w, at, doc} = newWrite(site, place(site, true)), headers = {...w.match && {'if-match': w.match === '*' ? '*' : `"${w.match}"`}, ...w.absent && {'if-none-match': '*'}};
    const once = async (query, wait) => {
      const text = new URLSearchParams({...query, ...w.ttl && {ttl: `${w.ttl}s`}}).toString(), reply = await send(site, w.kind.toUpperCase(), pathOf(at) + (text && `?${text}`), doc, headers, wait);
      tried(w, reply, reply.status, reply.json);
      return !isOpen(reply.status) && reply.status !== 429;
    };
    // A deletion whose outcome stays unknown would excuse many a missing document, so only hot keys get those.
    if (chance(0.4) && (at.name[0] === 'h' || w.kind !== 'delete' && !w.ttl)) return once({}, w.kind === 'delete' || w.ttl ? 15000 : patience());
    const {reservation} = (await send(site, 'POST', pathOf(at, 'reservations'), undefined, {}, 1500)).json;
    if (!reservation) return;
    const all = () => insist(() => once({reservation: reserved(w, reservation)}, patience()));
    chance(0.03) ? late.push(sleep(between(0, 10)).then(() => isLoading && all())) : await all();
  }
  async function getOne(site) {
    const at = place(site), atLeast = chance(0.3) ? pick(known).get(keyOf(at)) : undefined, had = chance(0.2) && known[site].get(keyOf(at));
    const reply = await send(site, chance(0.05) ? 'HEAD' : 'GET', pathOf(at) + (atLeast ? `?atLeast=${atLeast}&wait=150ms` : ''), undefined, had ? {'if-none-match': `"${had}"`} : {}, patience());
    count(`get ${reply.status}`);
    if (reply.etag && (reply.status === 304) !== (reply.etag === had)) note('D12', keyOf(at), `${reply.status} for ${had}, with ${reply.etag}`);
    if (reply.json.code === 'table-not-found') note('T1', keyOf(at), reply.text);
    else if ([200, 304, 404].includes(reply.status)) saw(site, at, 'get', reply, reply.etag, reply.status === 200 && reply.text || undefined, {atLeast, server: reply.server});
  }
  async function batch(site) {
    const few = range(pick([1, 2, 5])).map(() => place(site, true)), t0 = clock();
    const items = range(pick([2, 4, 10])).map(() => pick(few)).map(at => chance(0.35) ? {at} : newWrite(site, at)), writing = items.filter(it => it.w);
    const isReserved = writing.length && (chance(0.5) || writing.some(({w, at}) => at.name[0] !== 'h' && (w.kind === 'delete' || w.ttl)));
    if (isReserved) {
      const {results} = (await send(site, 'POST', '/v1/batch', {ops: writing.map(({at}) => ({op: 'reserve', table: at.table, key: at.name}))}, {}, 1500)).json;
      if (!results?.every(it => it.reservation)) return;
      writing.forEach((it, i) => it.reservation = reserved(it.w, results[i].reservation));
      if (writing.some((it, i) => writing.slice(0, i).some(earlier => earlier.w.key === it.w.key && earlier.w.micros >= it.w.micros))) note('D20', '', 'reservations do not rise');
    }
    const ops = items.map(({w, at, doc, reservation}) => ({op: w?.kind ?? 'get', table: at.table, key: at.name, doc, reservation, ifMatch: w?.match, ifNoneMatch: w?.absent && '*', ttl: w?.ttl && `${w.ttl}s`}));
    let tries = 0;
    const once = async () => {
      const nth = ++tries, reply = await send(site, 'POST', `/v1/batch${isReserved ? '?reserved=true' : ''}`, {ops}, {}, isReserved ? patience() : 15000), {results} = reply.json, latest = new Map();
      items.forEach(({w, at}, i) => {
        const result = results?.[i] ?? {status: reply.status}, before = latest.get(keyOf(at));
        if (w) tried(w, reply, result.status, result);
        else if (result.status === 200 || result.code === 'document-not-found') saw(site, at, 'batch', reply, result.version, JSON.stringify(result.doc));
        if (!w && result.code === 'reservation-overtaken' && !(isReserved && items.some((it, j) => it.w?.key === keyOf(at) && j > i))) note('T1', keyOf(at), `op ${i} of a batch of ${t0} had nothing to keep in order`);
        if (result.version < before?.version) note('D11', keyOf(at), `in try ${nth} of a batch of ${t0}, op ${i} (${ops[i].op} ${w?.id}) got ${result.version}, after ${before.w.kind} ${before.w.id} (${before.w.tries.map(t => t.status)}) got ${before.version}`);
        if (!w && result.version && items.slice(i + 1).some((it, j) => it.w?.key === keyOf(at) && results[i + 1 + j].version === result.version)) note('D11', keyOf(at), `in try ${nth} of a batch of ${t0}, get ${i} showed a later op`);
        if (w && result.version) latest.set(keyOf(at), {w, version: result.version});
      });
      const failed = i => isOpen(results[i].status) || results[i].status === 429;
      return results && !items.some((it, i) => it.w && failed(i));
    };
    await (isReserved ? insist(once) : once());
  }
  async function scan(site, table = pick(names), via = 'scan') {
    const listed = via === 'scan' && isOrdered(table) && chance(0.7) && pick(keys).replace(/\/.*/, '/'), isDescending = chance(0.5), segments = listed ? 1 : pick([1, 1, 3, 7]), limit = pick(listed ? [1, 5, 100] : [40, 200, 1000]);
    const order = (a, b) => Buffer.compare(Buffer.from(a), Buffer.from(b)) * (isDescending ? -1 : 1), after = listed && chance(0.3) && pick(keys.filter(it => it.startsWith(listed)));
    const wanted = new Set(keys.filter(it => !listed || it.startsWith(listed) && (!after || order(after, it) < 0))), t0 = clock();
    let previous;
    for (const segment of range(segments)) for (let cursor = '', failures = 0; cursor !== null;) {
      const exact = chance(0.3), query = {limit, ...listed ? {prefix: listed, order: isDescending ? 'desc' : 'asc', ...after && {after}} : {segments, segment}, ...cursor && {cursor}, ...exact && {exact}};
      const reply = await send(site, 'GET', `/v1/tables/${table}/docs?${new URLSearchParams(query)}`, undefined, {}, 5000);
      if (reply.status !== 200) {
        if (!isOpen(reply.status) && reply.status !== 429) note('D10', table, reply.text);
        if (++failures > 20) return false;
        await sleep(0.3);
        continue;
      }
      if (reply.json.docs.length > limit) note('D25', table, 'a page is over its limit');
      for (const {key: name, version, doc} of reply.json.docs) {
        if (!wanted.delete(name)) note('D9', `${table} ${name}`, `a scan gave it twice, or unasked: ${JSON.stringify(query)}`);
        if (listed && previous && order(previous, name) >= 0) note('C2', `${table} ${name}`, `it came after ${previous}`);
        saw(site, {table, name: previous = name}, via, reply, version, exact ? doc : JSON.stringify(doc));
      }
      ({cursor} = reply.json);
    }
    for (const name of wanted) saw(site, {table, name}, via, {t0, t1: clock()});
    count(listed ? 'lists' : 'scans');
    return true;
  }
  const fed = sites.map(() => new Map());
  async function follow(site, isLast) {
    const segments = isLast ? 1 : pick([1, 1, 2]), query = `limit=${pick([20, 1000, 1000])}&segments=${segments}&segment=${pick(range(segments))}`;
    let reply = await send(site, 'GET', `/v1/feeds/${prefix}/changes?${query}`, undefined, {}, 5000);
    if (reply.status === 410) note('C24', prefix, reply.text);
    if (reply.status !== 200) return false;
    const take = page => page.json.changes.forEach(({table, key: name, version, doc, deleted}) => {
      count('changes');
      saw(site, {table, name}, 'feed', page, version, JSON.stringify(doc), {deleted});
      if (!(fed[site].get(`${table} ${name}`)?.version > version)) fed[site].set(`${table} ${name}`, {version, deleted});
    });
    take(reply);
    const {caughtUp} = reply.json;
    if (caughtUp && segments === 1 && (isLast || chance(0.1))) for (const table of names) for (const name of keys) {
      const {version, deleted} = fed[site].get(`${table} ${name}`) ?? {};
      if (isLast || name[0] !== 'c') saw(site, {table, name}, 'caught-up', reply, version, undefined, {deleted, isLast});
    }
    const next = chance(0.2) && await send(site, 'POST', `/v1/feeds/${prefix}/changes?${query}`, {ack: reply.json.ack}, {}, 5000);
    if (next.status === 200) take(reply = next);
    const ack = () => send(site, 'POST', `/v1/feeds/${prefix}/acks`, {ack: reply.json.ack}, {}, 3000);
    if (chance(0.05)) late.push(sleep(between(0, 10)).then(ack));
    await ack();
    return caughtUp;
  }
  async function operate(table) {
    const site = pick([...sites.keys()]), path = `/v1/tables/${table}`, collect = chance(collects) ? pick(['1ms', '1s', '5s', '20s']) : undefined;
    const order = {placement: pick(placements), shards: pick([1, 2, 4, 8]), retain: pick(['0s', '5s', '40s']), hold: chance(0.2), collect};
    hasCollected ||= Boolean(collect);
    const reply = await send(site, 'POST', `${path}/moves`, order);
    tell(table, 'move in site', site, JSON.stringify(order), reply.status, reply.json.id ?? reply.json.code);
    if (reply.status === 202) count(collect ? 'collecting moves' : 'moves');
    const act = async (verb, move) => { const {status} = await send(chance(0.8) ? site : pick([...sites.keys()]), 'POST', `${path}/moves/${move.id}/${verb}`); tell(table, verb, move.id, 'at', move.state, status); return status === 202; };
    const STATES = ['queued', 'created', 'mirroring', 'copied', 'consistent', 'promoted', 'expired', 'dropped', 'purged'];
    let undoAt = chance(0.5) ? pick([1, 2, 3, 4, 5, 5, 5]) : Infinity, state;
    while (isLoading) {
      await sleep(0.15);
      const {move} = (await send(site, 'GET', path, undefined, {}, 3000)).json;
      if (!move) { if (reply.status !== 202) return; continue; }
      if (state !== (state = `${move.id} ${move.state}`)) tell(table, move.kind, state);
      if (STATES.indexOf(move.state) >= undoAt) {
        await sleep(chance(0.5) ? 0 : between(0, 3));
        if (await act('cancel', move)) count(move.state === 'promoted' ? 'rollbacks' : 'cancels');
        undoAt = chance(0.3) ? pick([2, 4, 5]) : Infinity;
      } else if (move.hold && !move.released && move.state === 'consistent') await sleep(between(0, 4)).then(() => act('promote', move));
      else if (STATES.indexOf(move.state) >= 5) { await sleep(chance(0.4) ? 0 : between(0, 6)); if (chance(0.3)) await act('expire', move); return; }
    }
  }
  const run = (...words) => command(['cluster', ...words]), any = role => pick(of(role, pick(sites)));
  const revive = async p => { await command(starting(p)); await until(180, `${p.name} did not come back`, () => p.role === 'mover' || listens(p)); };
  const restart = async (p, harm) => { tell('kill', p.name); await kill(p); await harm?.(p); await sleep(between(0, 5)); await revive(p); };
  const freeze = async (some, most = 9) => { tell('pause', some.map(p => p.name)); some.forEach(p => signal(p, 'SIGSTOP')); await sleep(between(0.5, most)); some.forEach(p => signal(p, 'SIGCONT')); };
  const trouble = async (...words) => { tell(...words); await run(...words); await sleep(between(3, 14)); await run('heal'); };
  const ring = () => pick(Object.values(rings)), neighbours = () => of('storage', pick(sites), ring()).sort(() => Math.random() - 0.5);
  const FAULTS = {
    kill: () => restart(any(pick(['storage', 'storage', 'server', 'mover']))),
    killAll: () => Promise.all(neighbours().map(p => restart(p))),
    reboot: () => restart(any('storage'), reboot),
    pause: () => freeze([any(pick(['storage', 'server', 'server', 'mover']))], 14),
    pauseTwo: () => freeze(neighbours().slice(0, 2)),
    flicker: async () => { const some = neighbours(); for (const _ of range(8)) await freeze([pick(some)], 1.5); },
    cut: () => trouble('cut', pick(sites)),
    lag: () => trouble('lag', ring(), pick(['1s', '3s', '8s'])),
    isolate: () => trouble('isolate', any(pick(['server', 'mover'])).name),
    skew: async () => { const p = any(pick(['storage', 'server', 'mover'])), by = pick(['-1h', '-5s', '5s', '1h']); tell('skew', p.name, by); await run('skew', p.name, by); await sleep(between(4, 10)); await run('skew', p.name, '0s'); },
    emptyDisk: () => restart(any('storage'), p => fs.readdirSync(p.dataDir).forEach(it => fs.rmSync(`${p.dataDir}/${it}`, {recursive: true}))),
    oldDisk: async () => {
      const p = any('storage');
      await restart(p, () => execFileSync('cp', ['-a', p.dataDir, `${p.dataDir}.old`]));
      await sleep(between(3, 15));
      await restart(p, () => { fs.rmSync(p.dataDir, {recursive: true}); fs.renameSync(`${p.dataDir}.old`, p.dataDir); });
    },
  };
  const loop = async (step, rest, goesOn = () => isLoading) => { while (goesOn()) { await step(); await sleep(between(0, 2 * rest)); } };
  const feeding = [...sites.keys()].map(site => loop(async () => { await follow(site); if (chance(0.004)) await sleep(25); }, 0.15, () => isFeeding));
  await Promise.all([sleep(seconds).then(() => isLoading = false),
    ...[...sites.keys()].flatMap(site => [loop(() => scan(site), 0.3), ...range(workers).map(() => loop(() => {
      const step = pick([writeOne, writeOne, writeOne, getOne, getOne, batch])(site);
      late.push(step);
      return Promise.race([step, sleep(0.5)]);
    }, pause))]),
    ...moves ? names.map(table => loop(() => operate(table), 0.3)) : [],
    faults.length && loop(async () => { const name = pick(faults); tell('fault', name); count(`fault ${name}`); await FAULTS[name](); tell('healed'); }, 2)]);
  await Promise.all(late);
  say('the load has ended');
  const quiet = clock(), settle = async () => {
    const {id} = (await send(0, 'POST', '/v1/repairs', {tables: names})).json;
    await until(240, 'no', async () => (await send(0, 'GET', `/v1/repairs/${id}`)).json.state === 'done').catch(() => note('R2', '', 'a repair did not end'));
  };
  for (const table of names) {
    let shown;
    await until(Math.max(1, 120 - (clock() - quiet) / 1000), 'no', async () => {
      shown = await Promise.all([...sites.keys(), ...sites.keys()].map(async site => (await send(site, 'GET', `/v1/tables/${table}`)).json));
      if (shown[0].move?.hold && !shown[0].move.released) await send(0, 'POST', `/v1/tables/${table}/moves/${shown[0].move.id}/promote`);
      return shown.every(it => it.primary && JSON.stringify(it.primary) === JSON.stringify(shown[0].primary) && (!it.move || it.move.promotedEverywhere));
    }).catch(() => note('B7', table, `two minutes after the last fault: ${shown.map(it => `${it.move?.id} ${it.move?.state} ${it.move?.waitingFor}`)}`));
  }
  const mortal = new Set(record.writes.filter(w => w.ttl).map(w => w.id));
  await settle();
  for (const table of names) await until(Math.max(1, 90 - (clock() - quiet) / 1000), 'no', async () => {
    const from = record.reads.length;
    return await sleep(1), await scan(0, table, 'whole') && !record.reads.slice(from).some(r => r.via === 'whole' && r.text && mortal.has(JSON.parse(r.text).id));
  }).catch(() => {});
  await settle();
  isFeeding = false;
  await Promise.all(feeding);
  for (const site of sites.keys()) {
    await until(60, 'no', () => follow(site, true)).catch(() => note('C10', prefix, `the feed of site ${site} does not catch up`));
    for (const table of names) must(await scan(site, table, 'last'), 'the last scan failed');
    await send(site, 'DELETE', `/v1/feeds/${prefix}`);
  }
  return record;
}
module.exports = {play};
