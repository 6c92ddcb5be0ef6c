// cluster: --sites 2 --nodes 3 --shared-ring --servers 2 --movers 1 --node-heap 256 --frugal
// The edges of the newer calls, as the API's page words them: bad input, limits, tokens, backups, and what two sites keep after a cut.
// PARTS chooses among the parts below, with commas between them.
'use strict';
const {fs, dir, sleep, say, fresh, range, noise} = require('./lib');
const {clock, same, check, servers, ask, query, alone, inABatch, read, reserve, list, eventually} = require('./lib-record');
const {verb} = require('./lib-storm');
const {east, west, gets, equal, aTable, inACut, repair, move, playParts} = require('./lib-letter');

const bearer = async fields => ({authorization: `Bearer ${(await gets('2xx', 'a token', ask(east, 'POST', '/v1/tokens', {name: fresh('token'), ...fields}))).json.token}`});
async function restored({table}) {
  const folder = `${dir}/backup-${table}`, copy = fresh('restored');
  await verb('backup', folder, '--table', table);
  await verb('restore', folder, '--table', table, '--as', copy);
  fs.rmSync(folder, {recursive: true});
  equal('a restored table is the same', (await list(east, copy)).sort((a, b) => a.key < b.key ? -1 : 1), (await list(east, table)).sort((a, b) => a.key < b.key ? -1 : 1));
  return copy;
}
const NO_VERSIONS = ['', 'x', 'g'.repeat(32), '0'.repeat(31), '0'.repeat(33), '0'.repeat(4000), '-'.padEnd(32, '1')];
const NO_DURATIONS = ['', '5', '-1s', 'soon', '1e3s', '99999999999999999999d', '9223372036854775807ms'];

const PARTS = {
  async atLeast() {
    const t = await aTable(), {version} = await t.put('k', {n: 1});
    await gets(200, 'a write of another site', t.get('k', {atLeast: version, wait: '30s'}, west));
    for (const how of [alone, inABatch]) {
      for (const atLeast of NO_VERSIONS) await gets(400, 'atLeast without a version', t.get('k', {atLeast}, west, how));
      await gets(400, 'atLeast on a put', t.put('k', {}, {atLeast: version}, east, how));
    }
    for (const wait of [...NO_DURATIONS, '31s']) await gets(400, `wait=${wait}`, t.get('k', {atLeast: version, wait}));
    await gets(400, 'a wait without atLeast', t.get('k', {wait: '1s'}));
    await gets(400, 'atLeast on a scan', ask(east, 'GET', `${t.path}/docs?atLeast=${version}`));
    await gets(304, 'atLeast with If-None-Match', t.get('k', {atLeast: version, ifNoneMatch: version}));
    await gets('404 table-not-found', 'atLeast without a table', alone(east, {op: 'get', table: 'none', key: 'k', atLeast: version}));
    const deleted = await inACut(async () => {
      const gone = await t.remove('k'), made = await t.put('new', {});
      for (const how of [alone, inABatch]) await gets('503 not-yet', 'a new key beyond a cut', t.get('new', {atLeast: made.version}, west, how));
      const waited = await gets('503 not-yet', 'a deletion beyond a cut', t.get('k', {atLeast: gone.version, wait: '2s', ifNoneMatch: version}, west));
      check('not-yet comes after the wait', waited.t1 - waited.t0 >= 1950, waited);
      return gone;
    });
    await gets('404 document-not-found', 'a deletion of another site', t.get('k', {atLeast: deleted.version, wait: '30s'}, west));
  },

  async prefixes() {
    const t = await aTable({keySeparator: '/'}), plain = await aTable(), page = (fields, of = t) => ask(east, 'GET', `${of.path}/docs${query(fields)}`);
    const keysOf = async (fields, table = t.table) => (await list(east, table, fields)).map(it => it.key);
    const keys = ['p/', 'p/\0', 'p/ ', 'p/+', 'p//', 'p/a', 'p/a/b', 'p/b', 'p/\x7f', 'p/é', 'p/\uffff', 'p/😀', 'p/\u{10ffff}', `p/${'\u{10ffff}'.repeat(255)}`];
    for (const key of [...keys, 'p', 'p0', 'pp/a', '/a', '/']) await gets(200, 'a put of an odd key', t.put(key, {}, {}, east, inABatch));
    for (const limit of [1, 5, 1000]) {
      equal('a list ascends', await keysOf({prefix: 'p/', limit}), keys);
      equal('a list descends', await keysOf({prefix: 'p/', limit, order: 'desc'}), [...keys].reverse());
    }
    for (const [fields, wanted] of [[{prefix: '/'}, ['/', '/a']], [{prefix: 'p/a'}, ['p/a', 'p/a/b']], [{prefix: 'p/\u{10ffff}', order: 'desc'}, keys.slice(-2).reverse()], [{prefix: 'q/'}, []],
      [{prefix: 'p/a', after: 'p/'}, ['p/a', 'p/a/b']], [{prefix: 'p/a', after: 'p/z', order: 'desc'}, ['p/a/b', 'p/a']], [{prefix: 'p/a', after: 'p/z'}, []], [{prefix: 'p/', after: 'p/', order: 'desc'}, []]]) {
      const first = await page(fields);
      if (first.status !== 400 || !fields.after || fields.after.startsWith(fields.prefix)) equal(`the list of ${query(fields)}`, await keysOf(fields), wanted);
    }
    for (const fields of [{prefix: 'p'}, {prefix: ''}, {prefix: 'p/', segments: 2, segment: 0}, {prefix: 'p/', order: 'up'}, {order: 'desc'}, {after: 'p/a'}, {prefix: 'p/', limit: 1001},
      {prefix: 'p/', cursor: 'x'}, {prefix: `p/${'x'.repeat(1100)}`}]) await gets(400, query(fields).slice(0, 50), page(fields));
    await gets(400, 'a prefix that is not UTF-8', ask(east, 'GET', `${t.path}/docs?prefix=p/%ff`));
    await gets(400, 'a prefix on a plain table', page({prefix: 'p/'}, plain));
    const {cursor} = (await page({prefix: 'p/', limit: 2})).json, ofAScan = (await page({limit: 2})).json.cursor;
    for (const fields of [{cursor, prefix: 'pp/'}, {cursor, prefix: 'p/', order: 'desc'}, {cursor: ofAScan, prefix: 'p/'}]) await gets('4xx', 'a cursor of another list', page(fields));
    for (const keySeparator of ['', 5, ['/'], 'x'.repeat(2000), '\ud800']) await gets(400, `the separator ${JSON.stringify(keySeparator).slice(0, 9)}`, ask(east, 'PUT', `/v1/tables/${fresh('no')}`, {placement: 'hot', shards: 1, keySeparator}));
    for (const [of, keySeparator, wanted] of [[t, '/', 200], [t, ':', 409], [t, undefined, 409], [plain, '/', 409]]) await gets(wanted, `a creation again with ${keySeparator}`, ask(east, 'PUT', of.path, {placement: 'hot', shards: 4, keySeparator}));
    const large = range(12).map(i => `large/${10 + i}`), many = range(3000).map(i => `many/${1000 + i}`);
    for (const key of large) await t.put(key, {text: noise(900000)});
    for (const i of range(3)) await ask(east, 'POST', '/v1/batch', {ops: many.slice(i * 1000, i * 1000 + 1000).map(key => ({op: 'put', table: t.table, key, doc: {}}))});
    await move(t, {shards: 64});
    equal('large documents are listed', await keysOf({prefix: 'large/', order: 'desc'}), [...large].reverse());
    equal('a long list is whole', await keysOf({prefix: 'many/', limit: 700}), many);
    equal('a scan has each key once', (await Promise.all(range(3).map(segment => keysOf({limit: 333, segment, segments: 3})))).flat().length, keys.length + 5 + 3012);
    for (const table of [t.table, await restored(t)]) equal('the separator stays', (await ask(east, 'GET', `/v1/tables/${table}`)).json.keySeparator, '/');
  },

  async conditions() {
    const t = await aTable({home: 'any'});
    for (const how of [alone, inABatch]) {
      const key = how.name, put = (doc, more) => t.put(key, doc, more, east, how);
      await gets('412 condition-failed', 'If-Match on nothing', put({}, {ifMatch: '*'}));
      const {version} = await gets(200, 'a creation', put({n: 1}, {ifNoneMatch: '*'}));
      for (const ifMatch of NO_VERSIONS.slice(1)) await gets('400|412', 'If-Match without a version', put({}, {ifMatch}));
      await gets('400|412', 'both conditions', put({}, {ifMatch: version, ifNoneMatch: '*'}));
      await gets(400, 'a put with If-None-Match of a version', put({}, {ifNoneMatch: '1'.repeat(32)}));
      await gets(400, 'a delete with If-None-Match', t.remove(key, {ifNoneMatch: '*'}, east, how));
      const reservation = await reserve(east, {...t, key}), once = await gets(200, 'a true condition', put({n: 2}, {ifMatch: version, reservation}));
      equal('a repeat in the other form has the same version', (await t.put(key, {n: 2}, {ifMatch: version, reservation}, east, how === alone ? inABatch : alone)).version, once.version);
      await gets('409 reservation-reused', 'another document with a reservation', put({n: 3}, {ifMatch: version, reservation}));
      await gets('409 reservation-reused', 'another condition with a reservation', put({n: 2}, {ifMatch: '*', reservation}));
      await gets(400, 'a reservation of another site', t.put(key, {n: 2}, {ifMatch: version, reservation}, west, how));
      const refused = {ifNoneMatch: '*', reservation: await reserve(east, {...t, key})};
      await gets(412, 'a second creation', put({}, refused));
      const gone = await gets(200, 'a conditional delete', t.remove(key, {ifMatch: once.version}, east, how));
      await gets(412, 'a repeat of a refused try', put({}, refused));
      await gets(412, 'If-Match with the version of a deletion', put({}, {ifMatch: gone.version}));
    }
    const {version} = await t.put('k', {});
    for (const tag of ['', `W/"${version}"`, `"${version}", "${version}"`, `"${version}`]) await gets('400|412', `If-Match: ${tag.replaceAll(version, 'V')}`, ask(east, 'PUT', `${t.path}/docs/k`, {bad: 1}, {'if-match': tag}));
    await gets('400|412', 'a get with a false If-Match', t.get('k', {ifMatch: '1'.repeat(32)}));
    for (const _ of range(20)) {
      const ifMatch = (await t.get('k')).version, answers = await Promise.all(range(8).map(i => t.put('k', {i}, {ifMatch})));
      equal('one of eight writers wins', answers.map(it => it.status).sort(), [200, ...range(7).map(() => 412)]);
    }
    const ops = [{op: 'put', doc: {n: 1}, ifNoneMatch: '*'}, {op: 'get'}, {op: 'put', doc: {n: 2}, ifNoneMatch: '*'}, {op: 'delete'}, {op: 'put', doc: {n: 3}, ifMatch: '*'}, {op: 'put', doc: {n: 4}},
      {op: 'delete', ifMatch: '*'}, {op: 'get'}].map(op => ({...op, table: t.table, key: 'order'}));
    const statuses = async (path, all) => (await ask(east, 'POST', path, {ops: all})).json.results?.map(it => it.reservation ?? it.status);
    equal('a batch applies in order', await statuses('/v1/batch', ops), [200, 200, 412, 200, 412, 200, 200, 404]);
    const reservations = await statuses('/v1/batch?reserved=true', ops.map(({table, key}) => ({op: 'reserve', table, key})));
    equal('a reserved batch applies in order', await statuses('/v1/batch?reserved=true', ops.map((op, i) => op.op === 'get' ? op : {...op, reservation: reservations[i]})), [200, 200, 412, 200, 412, 200, 200, 404]);
    equal('a full batch of conditions is taken', new Set(await statuses('/v1/batch', range(1000).map(i => ({...ops[0], key: `full-${i}`})))), new Set([200]));
    await t.put('large', {});
    for (const answer of await Promise.all(range(8).map(() => t.put('large', {t: noise((1 << 20) - 8)}, {ifMatch: '*'})))) await gets('200|429', 'a conditional put of 1 MiB', answer);
    await gets(403, 'a condition of a reader', ask(east, 'PUT', `${t.path}/docs/k`, {}, {...await bearer({role: 'reader'}), 'if-match': '*'}));
    const base = {plain: (await t.put('plain', {})).version, both: (await t.put('both', {})).version};
    await repair(t);
    const kept = await inACut(async () => {
      for (const key of ['plain', 'made']) await gets(200, 'a put in a cut', t.put(key, {by: 'plain'}, {}, west));
      const plain = await gets(200, 'a condition in a cut', t.put('plain', {}, {ifMatch: base.plain}));
      const made = await gets(200, 'a creation in a cut', t.put('made', {}, {ifNoneMatch: '*'}));
      await gets(200, 'a creation in a cut', t.put('replaced', {}, {ifNoneMatch: '*'}));
      const replaced = await gets(200, 'a put in a cut', t.put('replaced', {by: 'plain'}, {}, west));
      const both = await Promise.all([east, west].map(site => gets(200, 'a condition in a cut', t.put('both', {site}, {ifMatch: base.both}, site))));
      return {plain: plain.version, made: made.version, replaced: replaced.version, both: both.map(it => it.version).sort().pop()};
    });
    await repair(t);
    for (const site of [east, west]) for (const key in kept) equal(`the right write of "${key}" stays`, (await t.get(key, {}, site)).version, kept[key]);
    await gets(200, 'a condition on a restored version', alone(east, {op: 'put', table: await restored(t), key: 'both', doc: {}, ifMatch: kept.both}));
  },

  async patches() {
    const t = await aTable(), raw = (body, headers) => ask(east, 'PATCH', `${t.path}/docs/k`, body, headers);
    await gets('404 document-not-found', 'a patch of nothing', t.patch('k', {a: 1}));
    for (const [doc, patch, wanted] of [[{a: {b: 'c'}}, {a: {b: 'd', c: null}}, {a: {b: 'd'}}], [{a: [{b: 'c'}]}, {a: [1, null, {x: null}]}, {a: [1, null, {x: null}]}], [{e: null}, {a: 1}, {e: null, a: 1}],
      [{}, {a: {b: {c: null}}}, {a: {b: {}}}], [{a: 1}, {a: {b: 1}}, {a: {b: 1}}], [{a: 1}, {}, {a: 1}], [{a: 1}, {a: null, b: null}, {}], ['{"\\u0061": 1}', {a: 2}, {a: 2}], ['{"a": 1, "a": 2}', {a: null}, {}],
      ['{"a": 1, "a": 2}', {b: 1}, {a: 2, b: 1}], ['{"\\ud800": 1, "?": 2}', '{"\\ud801": 3}', {'\ud800': 1, '?': 2, '\ud801': 3}], [{}, {'': 1, '"\\\n😀': 2}, {'': 1, '"\\\n😀': 2}], [{a: {n: null}}, {a: {b: 1}}, {a: {n: null, b: 1}}]]) {
      const answers = [await t.put('k', doc), await t.patch('k', patch)];
      if (typeof doc !== 'string' || answers.every(it => it.status !== 400)) equal(`${JSON.stringify(doc)} patched by ${JSON.stringify(patch)}`, (await t.get('k')).json, wanted);
    }
    const texts = ['1.50', '1e400', '12345678901234567890123', '"\\u00e9\\/"', '[ 1,  2 ]', '-0.0'], fields = texts.map((text, i) => `"f${i}": ${text}`).join();
    await t.put('k', `{${fields}, "in": {${fields}}}`);
    await t.patch('k', '{"new": 0.10000000000000000001, "in": {"x": 1}}');
    const before = await t.get('k');
    check('untouched values keep their text', texts.every(text => before.text.split(text).length === 3) && before.text.includes('0.10000000000000000001'), before.text);
    for (const body of ['', '[]', 'null', '1', '{', '{} {}', Buffer.from('{"a":"\xff"}', 'latin1'), `${'{"a":'.repeat(50000)}1${'}'.repeat(50000)}`]) await gets(400, `the patch ${`${body}`.slice(0, 9)}`, raw(body));
    await gets('415|400', 'a JSON Patch', raw({}, {'content-type': 'application/json-patch+json'}));
    for (const how of [alone, inABatch]) for (const more of [{ttl: '1h'}, {ifNoneMatch: '*'}]) await gets(400, `a patch with ${Object.keys(more)}`, t.patch('k', {}, more, east, how));
    await gets(403, 'a patch of a reader', raw({}, await bearer({role: 'reader'})));
    await gets('403|404', 'a patch outside a prefix', raw({}, await bearer({role: 'writer', prefix: 'other'})));
    await gets(403, 'a patch in a batch of a reader', ask(east, 'POST', '/v1/batch', {ops: [{op: 'patch', table: t.table, key: 'k', doc: {}}]}, await bearer({role: 'reader'})).then(it => ({...it, ...it.json.results?.[0]})));
    equal('refused patches change nothing', (await t.get('k')).version, before.version);
    await gets('200|400', 'a deep patch', raw(`${'{"a":'.repeat(990)}1${'}'.repeat(990)}`));
    await gets('200|400', 'a deep patch of a deep document', raw(`${'{"a":'.repeat(990)}2${'}'.repeat(990)}`));
    await t.put('k', {a: noise(900000)});
    await gets(413, 'a result over 1 MiB', t.patch('k', {b: noise(200000)}));
    for (const [old, name] of ['ab', 'bc', 'cd']) await gets(200, 'a large field in place of another', t.patch('k', {[old]: null, [name]: noise(900000)}));
    await t.put('churn', {});
    for (const turn of range(24)) {
      // A removed field counts as its name and 20 bytes, so 19 turns are just under 4 MiB.
      const names = range(1000).map(i => `${turn}-${i}-`.padEnd(200, 'x'));
      for (const value of [1, null]) await gets(turn < 19 ? 200 : 413, 'a patch of a small document that has had many fields', t.patch('churn', Object.fromEntries(names.map(name => [name, value]))));
    }
    await t.put('churn', {});
    await gets(200, 'a patch once a put has cleared those names', t.patch('churn', {a: noise(900000)}));
    const wanted = {plain: {by: 'put', west: 1, same: 'later'}, conditional: {by: 'put', west: 1, same: 'later'}, deleted: undefined, both: {base: 1, east: 1, west: 1, same: 'later'}};
    for (const key of [...Object.keys(wanted), 'large']) await t.put(key, {base: 1});
    await repair(t);
    await inACut(async () => {
      await Promise.all([t.put('plain', {by: 'put'}), t.put('conditional', {by: 'put'}, {ifMatch: '*'}), t.remove('deleted', {ifMatch: '*'})]);
      const mine = await t.patch('both', {east: 1, same: 'earlier'});
      for (const key in wanted) await gets(200, 'a patch in a cut', t.patch(key, {west: 1, same: 'later'}, {}, west));
      await gets('503 not-yet', 'a lesser patch beyond a cut', t.get('both', {atLeast: mine.version}, west));
      for (const site of [east, west]) await gets(200, 'a large patch in a cut', t.patch('large', {[site]: noise(900000)}, {}, site));
    });
    await move(t, {shards: 16});
    for (const key of [...Object.keys(wanted), 'large']) {
      const [here, there] = [await t.get(key), await t.get(key, {}, west)];
      if (key in wanted) equal(`what stays of "${key}"`, here.status === 404 ? undefined : here.json, wanted[key]);
      check('sites show one version and text', here.status < 500 && here.version === there.version && (here.status === 404 || here.text === there.text), key, here.status, here.version, there.version);
    }
    await restored(t);
  },

  async expiry() {
    const t = await aTable();
    for (const how of [alone, inABatch]) {
      for (const ttl of NO_DURATIONS) await gets(400, `ttl=${ttl}`, t.put('bad', {}, {ttl}, east, how));
      for (const call of [t.get, t.remove]) await gets(400, 'a ttl without a put', call('bad', {ttl: '1s'}, east, how));
    }
    const began = clock(), going = ['plain', 'patched', 'patched-afar', 'created'], staying = ['replaced', 'replaced-afar', 'replaced-if', 'renewed'];
    for (const key of [...going, ...staying]) await gets(200, 'a put with a ttl', t.put(key, {}, {ttl: '20s', ifNoneMatch: key === 'created' ? '*' : undefined}));
    if ((await t.put('far', {}, {ttl: '100000000d'})).status === 200) staying.push('far');
    await repair(t);
    await Promise.all([t.patch('patched', {a: 1}), t.patch('patched-afar', {a: 1}, {}, west), t.put('replaced', {}), t.put('replaced-afar', {}, {}, west), t.put('replaced-if', {}, {ifMatch: '*'}), t.put('renewed', {}, {ttl: '1h', ifMatch: '*'})]);
    await ask(east, 'POST', '/v1/batch', {ops: range(1000).map(i => ({op: 'put', table: t.table, key: `many-${i}`, doc: {}, ttl: '20s'}))});
    const copy = await restored(t), keysOf = async (site, table) => (await list(site, table)).map(it => it.key).sort();
    await move(t, {shards: 16});
    for (const [site, table] of [[east, t.table], [west, t.table], [east, copy]]) {
      await eventually(`just the documents with a deadline go from ${table.split('-')[0]}`, 120, async () => same(await keysOf(site, table), staying.sort()), async () => (await keysOf(site, table)).slice(-12));
      say(`gone from ${table} in ${site}, ${Math.round((clock() - began) / 1000 - 20)} s after the deadline`);
    }
    await gets(200, 'a creation after an expiry', t.put('plain', {}, {ifNoneMatch: '*'}));
  },

  async feeds() {
    const tablePrefix = fresh('fed'), path = `/v1/feeds/${tablePrefix}`, t = await aTable({}, `${tablePrefix}-a`), other = await aTable();
    const page = (fields, headers, at = path) => ask(east, 'GET', `${at}/changes${query({wait: '1s', ...fields})}`, undefined, headers);
    async function drain(headers) {
      const seen = new Set();
      for (let quiet = 0; quiet < 3;) {
        const {changes = [], ack} = (await page({}, headers)).json;
        changes.forEach(it => seen.add(`${it.key}${it.deleted ? ' deleted' : ''}`));
        quiet = changes.length ? 0 : quiet + 1;
        if ((await ask(east, 'POST', `${path}/acks`, {ack}, headers)).status !== 200) break;
      }
      return [...seen].sort();
    }
    await t.put('before', {});
    await repair(t);
    for (const _ of range(2)) await gets(200, 'a feed', ask(east, 'PUT', path, {tablePrefix}));
    await gets(409, 'a feed with another prefix', ask(east, 'PUT', path, {tablePrefix: 'x'}));
    await gets(404, 'a feed of another site', ask(west, 'GET', `${path}/changes`));
    for (const body of [{tablePrefix: 5}, {tablePrefix, more: 1}, {tablePrefix: 'x'.repeat(5000)}, '[']) await gets(400, `the feed ${JSON.stringify(body).slice(0, 20)}`, ask(east, 'PUT', `${path}-bad`, body));
    for (const name of ['x'.repeat(2000), '%00', 'a%2Fb']) await gets('4xx', 'a feed with a bad name', ask(east, 'PUT', `/v1/feeds/${name}`, {tablePrefix}));
    for (const fields of [{segment: 2, segments: 2}, {segment: -1, segments: 2}, {segment: 0, segments: 0}, {limit: 0}, {limit: 1e6}, {wait: '1d'}, {wait: 'x'}, {cursor: 'x'}]) await gets(400, `changes${query(fields)}`, page(fields));
    const later = await aTable({}, `${tablePrefix}-b`);
    await Promise.all([t.put('here', {}), later.put('there', {}, {}, west), other.put('other', {}), t.remove('never')]);
    await repair(later);
    const {ack} = (await page()).json;
    await ask(east, 'PUT', `${path}-2`, {tablePrefix});
    await gets('4xx', 'an ack of another feed', ask(east, 'POST', `${path}-2/acks`, {ack}));
    for (const bad of [undefined, '', 5, 'AAAA', `${ack?.slice(0, 12)}${ack?.[12] === 'A' ? 'B' : 'A'}${ack?.slice(13)}`]) await gets(400, 'a changed ack', ask(east, 'POST', `${path}/acks`, {ack: bad}));
    equal('a feed has its changes', await drain(), ['here', 'never deleted', 'there']);
    await gets(200, 'a late ack', ask(east, 'POST', `${path}/acks`, {ack}));
    await move(t, {shards: 16});
    equal('a move reports nothing', await drain(), []);
    const large = range(20).map(i => `large-${10 + i}`);
    for (const key of large) await t.put(key, {text: noise(1e6)});
    await t.remove('before');
    await move(t, {shards: 2});
    equal('changes outlive a purge', await drain(), ['before deleted', ...large]);
    await Promise.all([t.put('secret', {}), later.put('open', {})]);
    const narrow = await bearer({role: 'writer', prefix: later.table}), shown = await drain(narrow);
    check('a token sees only its tables', !shown.includes('secret'), shown);
    check('a token acknowledges only what it may see', (await drain()).includes('secret'), shown);
    await gets('403|404', 'the deletion of a wider feed', ask(east, 'DELETE', path, undefined, narrow));
    const waiting = page({wait: '20s'});
    await sleep(2);
    const written = await t.put('awaited', {}), woken = await waiting;
    check('a wait ends with the change', woken.json.changes?.[0]?.version === written.version, woken);
    say(`a change came ${Math.round(woken.t1 - written.t1)} ms after its write`);
    await later.put('doomed', {});
    await ask(east, 'DELETE', `${later.path}?retain=0s`);
    await eventually('a table goes', 60, async () => (await ask(east, 'GET', later.path)).status === 404);
    await t.put('after', {});
    check('a feed goes on after a table is deleted', (await drain()).includes('after'));
    await gets(200, 'the deletion of a feed', ask(east, 'DELETE', path));
    for (const server of servers[east]) await gets(404, 'a deleted feed', ask(server, 'GET', `${path}/changes?wait=0s`));
    await gets(200, 'a feed under an old name', ask(east, 'PUT', path, {tablePrefix: other.table}));
    await Promise.all([other.put('anew', {}), t.put('old', {}), ask(east, 'POST', `${path}/acks`, {ack})]);
    equal('a feed under an old name is new', await drain(), ['anew']);
    for (const it of [path, `${path}-2`]) await ask(east, 'DELETE', it);
  },

  async rates() {
    const t = await aTable(), RATE = 20, SECONDS = 8, DIVIDED_AFTER = 12;
    for (const rate of [0, -1, 1.5, '5', 1e30, []]) await gets(400, `the rate ${JSON.stringify(rate)}`, ask(east, 'POST', '/v1/tokens', {name: fresh('token'), role: 'writer', rate}));
    await t.put('large', {text: noise(40 << 10)});
    const puts = n => range(10).map(i => ({op: 'put', table: t.table, key: `batch-${n}-${i}`, doc: {}}));
    const uses = {puts: [1, n => ['PUT', `${t.path}/docs/put-${n}`, {}]], batches: [10, n => ['POST', '/v1/batch', {ops: puts(n)}]], gets: [10, () => ['GET', `${t.path}/docs/large`, undefined]]};
    const taken = await Promise.all(Object.entries(uses).map(async ([name, [cost, call]]) => {
      const headers = await bearer({role: 'writer', rate: RATE}), began = clock();
      let sent = 0, done = 0, first = 0, late = 0;
      await Promise.all(range(8).map(async () => {
        for (; clock() < began + (DIVIDED_AFTER + SECONDS) * 1000; await sleep(0.03)) {
          const answer = await ask(east, ...call(sent++), headers);
          if (answer.status === 200 && answer.t0 < began + SECONDS * 1000) first += cost;
          if (answer.status === 200 && answer.t0 >= began + DIVIDED_AFTER * 1000) late += cost;
          if (answer.status === 200) done += cost;
          else check('a token over its rate gets 429 and Retry-After', answer.status === 429 && answer.headers['retry-after'], answer);
        }
      }));
      const seconds = (clock() - began) / 1000 - DIVIDED_AFTER;
      say(`${name}: ${Math.round(first / SECONDS)} a second at first, and then ${Math.round(late / seconds)}, of ${RATE}`);
      check('a token gets under twice its rate at first', first > RATE * SECONDS / 2 && first < RATE * SECONDS * 2, name, first);
      check('a token gets about its rate', late > RATE * SECONDS / 2 && late < RATE * seconds * 1.5, name, late, seconds);
      return done;
    }));
    equal('a 429 changes nothing', (await list(east, t.table)).length, 1 + taken[0] + taken[1]);
    const slow = await bearer({role: 'operator', rate: 1});
    await eventually('a request above the rate is served in the end', 30, async () => (await ask(east, 'POST', '/v1/batch', {ops: puts(0)}, slow)).status === 200);
  },

  async batches() {
    const tables = await Promise.all(range(4).map(() => aTable())), shapes = site => Promise.all(tables.map(async t => (await ask(site, 'GET', t.path)).json)).then(all => all.map(it => it.primary?.shards));
    const act = (name, what, site = east, body) => ask(site, 'POST', `/v1/batches/${name}/${what}`, body);
    const reach = async wanted => { for (const site of [east, west]) await eventually(`the tables get ${wanted} shards`, 90, async () => same(await shapes(site), wanted), () => shapes(site)); };
    async function apply(shards) {
      const name = fresh('batch');
      await gets(202, 'a plan', ask(east, 'POST', '/v1/batches', {plan: [`batch ${name}`, ...tables.map(t => `${t.table} shards=${shards} retain=1h`)].join('\n')}));
      await eventually('a batch ends', 120, async () => (await ask(west, 'GET', `/v1/batches/${name}`)).json.state === 'done');
      return name;
    }
    const first = await apply(8), written = await Promise.all(tables.map(t => t.put('k', {})));
    for (const what of ['rollback', 'expire']) {
      await gets(404, `${what} of no batch`, act('none', what));
      await gets(400, `${what} with a body`, act(first, what, east, {x: 1}));
      await gets(403, `${what} by a writer`, ask(east, 'POST', `/v1/batches/${first}/${what}`, undefined, await bearer({role: 'writer'})));
    }
    await move(tables[0], {shards: 32, retain: '1h'}, it => it.promotedEverywhere);
    const held = (await ask(east, 'POST', `${tables[1].path}/moves`, {shards: 32, hold: true})).json;
    await gets(202, 'a cancel', ask(east, 'POST', `${tables[1].path}/moves/${held.id}/cancel`));
    await eventually('a cancel ends', 90, async () => (await ask(west, 'GET', tables[1].path)).json.move.state === 'purged');
    await Promise.all([east, east, west].map(site => gets(202, 'a rollback', act(first, 'rollback', site))));
    await eventually('a rollback ends', 90, async () => same((await shapes(west)).slice(1), [4, 4, 4]), () => shapes(west));
    await gets(202, 'a repeated rollback', act(first, 'rollback'));
    await sleep(10);
    say('after the rollback:', await shapes(east), (await ask(east, 'GET', `/v1/batches/${first}`)).text);
    equal('a repeated rollback undoes nothing', (await shapes(east)).slice(1), [4, 4, 4]);
    const second = await apply(16);
    for (const what of ['rollback', 'expire']) await gets('202|409', `a late ${what}`, act(first, what));
    await sleep(10);
    await reach([16, 16, 16, 16]);
    for (const t of tables) check('a late expiry leaves a later move its copy', (await ask(east, 'GET', t.path)).json.move.undoable, t.table);
    await inACut(() => Promise.all([gets(202, 'an expiry', act(second, 'expire')), act(second, 'rollback', west), ...tables.map(t => t.put('cut', {}, {}, west)), sleep(5)]));
    await sleep(20);
    await eventually('sites agree after a rollback has raced an expiry', 90, async () => same(await shapes(east), await shapes(west)));
    await gets(202, 'an expiry', act(await apply(2), 'expire', west));
    for (const [i, t] of tables.entries()) {
      await eventually('an expired copy is purged', 90, async () => (await ask(east, 'GET', t.path)).json.move?.state === 'purged', async () => (await ask(east, 'GET', t.path)).json);
      for (const site of [east, west]) equal('a rollback keeps writes', [(await read(site, t.table, 'k')).version, (await read(site, t.table, 'cut')).status], [written[i].version, 200]);
    }
  },
};

// What a token gets in a second depends on the machine's speed, so CI leaves that out.
if (process.env.SHORT) delete PARTS.rates;
playParts('calls-to-the-letter', PARTS);
