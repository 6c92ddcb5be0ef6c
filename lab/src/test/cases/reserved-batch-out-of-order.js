// Ops on one key apply in order, also if another client writes the key between a batch's reservations and the batch. A round builds on
// that write, and a plain op keeps the version of its reservation, so the first op once overruled the acknowledged second.
// CONTROL=1 has the other client put before the reservations are taken.
// cluster: --sites 1 --nodes 3 --servers 1 --movers 1 --shared-ring --node-heap 384 --frugal
const {east, must, say, call, table, nameOf, promise, probe} = require('./lib');
const PAIRS = {
  'patch-delete': [{op: 'patch', doc: {by: 'first op'}}, {op: 'delete'}],
  'refused-put': [{op: 'put', ifNoneMatch: '*', doc: {by: 'first op'}}, {op: 'put', doc: {by: 'second op'}}],
  'get-put': [{op: 'get'}, {op: 'put', doc: {by: 'second op'}}],
  'patch-put': [{op: 'patch', doc: {by: 'first op'}}, {op: 'put', doc: {by: 'second op'}}],
  'put-if-present-put': [{op: 'put', ifMatch: '*', doc: {by: 'first op'}}, {op: 'put', doc: {by: 'second op'}}],
  'delete-if-present-put': [{op: 'delete', ifMatch: '*'}, {op: 'put', doc: {by: 'second op'}}],
};
probe('reserved-batch-out-of-order', async () => {
  const path = await table('t'), wrong = [];
  for (const [key, pair] of Object.entries(PAIRS)) {
    const at = {table: nameOf(path), key}, put = async by => must((await call(east, 'PUT', `${path}/docs/${key}`, {by})).status === 200, 'a put failed');
    if (key !== 'refused-put') await put('nobody');
    if (process.env.CONTROL) await put('the other client');
    const reserved = (await call(east, 'POST', '/v1/batch', {ops: pair.map(() => ({op: 'reserve', ...at}))})).json.results;
    must(reserved?.every(it => it.reservation), 'no reservations');
    if (!process.env.CONTROL) await put('the other client');
    const {results} = (await call(east, 'POST', '/v1/batch?reserved=true', {ops: pair.map((op, i) => ({...op, ...at, reservation: op.op === 'get' ? undefined : reserved[i].reservation}))})).json;
    const read = await call(east, 'GET', `${path}/docs/${key}`);
    must(results && [200, 404].includes(read.status), 'no answer');
    say(key, results.map(it => `${it.status} ${it.version}`).join(', '), 'and then', read.status, read.status === 200 ? read.text : '');
    // Either the other client's put came last, or the batch's last op did.
    const hasMetOther = results[0].code === 'condition-failed' || results[0].doc?.by === 'the other client';
    const isRight = read.json.by === 'the other client' && !hasMetOther || (pair[1].op === 'delete' ? read.status === 404 : read.json.by === 'second op');
    if (process.env.CONTROL && results.some(it => it.code === 'reservation-overtaken')) wrong.push(`${key} was refused`);
    if (results[1].status === 200 && !isRight) wrong.push(`${key} ends as ${read.status === 200 ? read.text : 404}`);
  }
  promise(!wrong.length, `a batch's first op overruled its acknowledged second: ${wrong.join('; ')}`);
});
