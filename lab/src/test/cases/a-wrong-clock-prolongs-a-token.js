// A token for 3 s must be refused 15 s later, though its issuer's clock was an hour ahead, or that of the server that checks it is an hour behind.
// CONTROL=1 sets no clock wrong.
// cluster: --sites 1 --nodes 3 --servers 2 --movers 1 --shared-ring --node-heap 384 --frugal
const {of, sleep, must, call, decant, table, promise, probe} = require('./lib');
const [right, wrong] = of('server'), skew = by => process.env.CONTROL || decant('cluster', 'skew', wrong.name, by);
probe('a-wrong-clock-prolongs-a-token', async () => {
  const path = await table('t', 'hot', 1, [right, wrong]);
  const put = async (server, token) => (await call(server, 'PUT', `${path}/docs/k`, {}, {authorization: `Bearer ${token}`})).status;
  const issue = async (server, name) => (await call(server, 'POST', '/v1/tokens', {name, role: 'writer', expiresIn: '3s'})).json.token;
  skew('1h');
  await sleep(1);
  const first = await issue(wrong, 'first'), second = await issue(right, 'second');
  must(first && second, 'no token');
  skew('0s');
  await sleep(15);
  const ahead = await put(right, first);
  skew('-1h');
  await sleep(1);
  const behind = await put(wrong, second);
  promise(ahead === 401 && behind === 401, `after 15 s, puts with tokens for 3 s got ${ahead} (its issuer's clock had been ahead) and ${behind} (the server's is behind)`);
});
