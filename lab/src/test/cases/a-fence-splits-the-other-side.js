// cluster: --sites 3 --nodes 1 --servers 1 --movers 1 --shared-ring --catalog-ring --node-heap 384 --frugal
// The promise: two sides that retire each other "become two clusters, which cannot harm each other".
// One site retires the two others, and is lost halfway through its fence, which has reached them. The two must still hear each other, and be able to retire it.
'use strict';
const {cluster, of, east, west, sleep, must, say, call, table, kill, promise, probe} = require('./lib');
const {within} = require('./lib-returning-node');
const {lose, stateOf, interruptFence} = require('./lib-sites');

probe('a-fence-splits-the-other-side', async () => {
  const lost = cluster().sites[2], [far] = of('server', lost), path = await table('plain', 'hot', 1, [east, west, far]);
  const order = async () => must((await call(far, 'POST', '/v1/retirements', {sites: [east.site, west.site]})).status === 202, 'the retirement was refused');
  await interruptFence(lost, order, () => kill(of('mover', lost)[0]));
  await sleep(3);
  await lose(lost);
  await sleep(12);
  for (const server of [east, west]) must((await call(server, 'GET', '/readyz')).status === 200, 'the other side has heard the notice, and stopped');

  const answer = await call(east, 'POST', '/v1/retirements', {sites: [lost]});
  say('the other side retires it:', answer.status, answer.json.detail ?? '');
  must((await call(east, 'PUT', `${path}/docs/k`, {v: 1})).status === 200, 'the write failed');
  const seen = async () => (await call(west, 'GET', `${path}/docs/k`)).status === 200;
  const ended = await within(90, async () => await seen() && await stateOf(lost) === 'retired');
  promise(ended, `90 s later, with no cut, a write in ${east.site} is ${await seen() ? '' : 'not '}in ${west.site}, and ${lost} is ${await stateOf(lost)}`);
});
