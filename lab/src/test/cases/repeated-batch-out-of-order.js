// A batch with reservations deletes a key if it is there, and then puts it. The ballot groups have no quorum for a few seconds, so the
// first op gets 503, and the client sends the batch again. If the put has gone ahead, the deletion now runs after it.
// CONTROL=1 pauses no node, and sends the batch twice all the same.
// cluster: --sites 1 --nodes 3 --servers 1 --movers 1 --lease 30s --node-heap 384 --frugal
const {of, east, sleep, must, say, call, until, table, nameOf, promise, probe} = require('./lib');
const {signal} = require('./lib-returning-node');
probe('repeated-batch-out-of-order', async () => {
  const path = await table('t', 'cold'), paused = process.env.CONTROL ? [] : of('storage', undefined, 'hot').slice(0, 2);
  const ops = [{op: 'delete', key: 'a', ifMatch: '*'}, {op: 'patch', key: 'b', doc: {by: 'first op'}}, {op: 'put', key: 'a', doc: {by: 'second op'}}, {op: 'put', key: 'b', doc: {by: 'second op'}}].map(it => ({...it, table: nameOf(path)}));
  for (const key of 'ab') must((await call(east, 'PUT', `${path}/docs/${key}`, {by: 'nobody'})).status === 200, 'a put failed');
  const reserved = (await call(east, 'POST', '/v1/batch', {ops: ops.map(({table, key}) => ({op: 'reserve', table, key}))})).json.results;
  must(reserved?.every(it => it.reservation), 'no reservations');
  const send = async () => {
    const {results} = (await call(east, 'POST', '/v1/batch?reserved=true', {ops: ops.map((op, i) => ({...op, reservation: reserved[i].reservation}))})).json;
    say('the batch got', results?.map(it => it.status).join(' '));
    return results?.every(it => it.status < 500 && it.status !== 429) && results;
  };
  paused.forEach(p => signal(p, 'SIGSTOP'));
  try { await send(); } finally { paused.forEach(p => signal(p, 'SIGCONT')); }
  await sleep(2);
  let results;
  await until(60, 'the batch keeps failing', async () => results = await send());
  const wrong = [];
  for (const [i, key] of [...'ab'].entries()) {
    const read = await call(east, 'GET', `${path}/docs/${key}`);
    must([200, 404].includes(read.status), 'a read failed');
    if (results[2 + i].status === 200 && read.json.by !== 'second op') wrong.push(`${key} is ${read.status === 200 ? read.text : 404}`);
  }
  promise(!wrong.length, `the batch's last ops put a and b and got 200, and nobody else wrote, but ${wrong.join(' and ')}`);
});
