// cluster: --sites 2 --nodes 3 --shared-ring --servers 1 --movers 1 --node-heap 256 --frugal
// The clocks of a site's storage nodes are over a year ahead for some seconds, and are then put right.
// The audit record, a token that expires, and a finished move must all be there afterwards.
'use strict';
const {of, east, call, until, table, decant, sleep, must, say, promise, probe} = require('./lib');

probe('fast-clocks-erase-the-catalog', async () => {
  const path = await table('t'), nodes = of('storage');
  const made = await call(east, 'POST', '/v1/tokens', {name: 'brief', role: 'reader', expiresIn: '30d'});
  must(made.status < 300, `no token: ${made.text}`);
  const order = () => call(east, 'POST', `${path}/moves`, {shards: 2, retain: '0s'}, {'idempotency-key': 'once'});
  const move = (await order()).json.id;
  await until(180, 'the move did not end', async () => (await call(east, 'GET', `${path}/moves/${move}`)).json.state === 'purged');
  const look = async () => ({
    token: (await call(east, 'GET', '/v1/tokens')).text.includes('"brief"'),
    audit: (await call(east, 'GET', '/v1/audit?limit=1000')).json.entries?.length,
    move: (await call(east, 'GET', `${path}/moves/${move}`)).status,
    moves: (await call(east, 'GET', `/v1/moves`)).json.moves?.length,
    use: (await call(east, 'GET', `${path}/docs/none`, undefined, {authorization: `Bearer ${made.json.token}`})).status,
  });
  const before = await look();
  say(JSON.stringify(before));
  nodes.forEach(node => decant('cluster', 'skew', node.name, '400d'));
  for (let i = 0; i < 4; i++) { await sleep(3); say('ahead', JSON.stringify(await look())); }
  nodes.forEach(node => decant('cluster', 'skew', node.name, '0s'));
  await sleep(15);
  const {id} = (await call(east, 'POST', '/v1/repairs', {})).json;
  await until(120, 'the repair did not end', async () => (await call(east, 'GET', `/v1/repairs/${id}`)).json.state === 'done');
  const after = await look(), again = await order();
  say(JSON.stringify(after), again.status, again.json.id === move);
  promise(after.token && after.use === before.use && after.audit >= before.audit && after.move === 200 && again.json.id === move, `before ${JSON.stringify(before)}, after ${JSON.stringify(after)}`);
});
