// A token with a rate of 100 a second sends 100 batches of 1,000 puts at once, as a parallel loader does. Most must be refused.
// CONTROL=1 sends them one after another.
// cluster: --sites 1 --nodes 1 --servers 1 --movers 1 --shared-ring --node-heap 384 --frugal
const {east, must, say, call, range, table, nameOf, promise, probe} = require('./lib');
probe('first-batches-escape-a-rate', async () => {
  const name = nameOf(await table('t')), {token} = (await call(east, 'POST', '/v1/tokens', {name: 'loader', role: 'writer', rate: 100})).json, began = Date.now();
  const send = i => call(east, 'POST', '/v1/batch', {ops: range(1000).map(j => ({op: 'put', table: name, key: `${i}-${j}`, doc: {}}))}, {authorization: `Bearer ${token}`});
  const replies = [];
  for (const i of range(100)) replies.push(process.env.CONTROL ? await send(i) : send(i));
  const done = (await Promise.all(replies)).flatMap(it => it.json.results ?? []).filter(it => it.status === 200).length, seconds = (Date.now() - began) / 1000;
  say(`${done} puts`);
  must(done, 'nothing was put');
  // It allows for 32 batches, which is the most that a server runs at once.
  promise(done <= 100 * seconds + 32000, `a token with a rate of 100 a second made ${done} puts in ${seconds} s`);
});
