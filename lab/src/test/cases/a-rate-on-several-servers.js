// A token's burst on four servers is one second's worth, and a client below its rate is never refused, wherever it goes.
// Both hold again while each node in turn is dead, and so that with the token's counter. The rate is low, so that a slow machine can still exceed it.
// cluster: --sites 1 --nodes 3 --servers 4 --movers 1 --shared-ring --node-heap 384 --frugal
'use strict';
const {east, of, say, call, range, sleep, table, fresh, kill, start, must, promise, probe} = require('./lib');
const RATE = 20, servers = of('server');

async function check(path, token, when) {
  const get = async server => (await call(server, 'GET', `${path}/docs/k`, undefined, {authorization: `Bearer ${token}`})).status;
  for (const turn of range(30)) {
    const status = await get(servers[Math.floor(turn / 5) % servers.length]);
    promise(status !== 429, `${when}, a client below its rate got 429`);
    await sleep(1.1 / RATE);
  }
  const began = Date.now(), statuses = await Promise.all(range(8 * RATE).map(turn => get(servers[turn % servers.length])));
  const seconds = (Date.now() - began) / 1000, served = statuses.filter(it => it !== 429).length;
  say(`${when}: ${served} served in ${seconds} s`);
  must(statuses.includes(404), `nothing was served: ${[...new Set(statuses)]}`);
  return served <= RATE * (1.5 + seconds) ? '' : `${when}, a rate of ${RATE} let in ${served} requests in ${seconds} s`;
}

probe('a-rate-on-several-servers', async () => {
  const path = await table('t', 'hot', 1, servers);
  for (const server of servers) await Promise.all(range(40).map(() => call(server, 'GET', `${path}/docs/k`)));
  const {token} = (await call(east, 'POST', '/v1/tokens', {name: fresh('rated'), role: 'reader', rate: RATE})).json;
  const excess = await check(path, token, 'at first');
  promise(!excess, excess);
  for (const node of of('storage')) {
    await kill(node);
    // The token saves up again.
    await sleep(1);
    const excess = await check(path, token, `without ${node.name}`);
    promise(!excess, excess);
    await start(node);
  }
});
