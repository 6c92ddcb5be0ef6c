// Prints what one token's 32 scans cost another's reads, in turns of 5 s, and what a token with a rate gets from two servers.
// It fails only if a request fails, or the rate is far out. Its times are for a person to read, on a quiet machine.
// cluster: --sites 1 --nodes 3 --servers 2 --movers 1 --shared-ring --frugal=false
'use strict';
const {http, of, east, call, table, write, range, noise, say, sleep, promise, probe} = require('../lib');
const agent = new http.Agent({keepAlive: true});
const get = (server, path, token) => new Promise((done, fail) =>
  http.get(server.url + path, {agent, headers: {authorization: `Bearer ${token}`}}, reply => reply.resume().on('end', () => done(reply.statusCode))).on('error', fail));
async function repeat(seconds, clients, step) {
  const end = Date.now() + seconds * 1000;
  await Promise.all(range(clients).map(async client => { while (Date.now() < end) await step(client); }));
}

probe('a-greedy-tenant', async () => {
  const path = await table('shared', 'hot', 16);
  await write(path, 'put', range(20000).map(i => `k${i}`), () => ({x: noise(1000)}));
  const issue = async (name, rate) => (await call(east, 'POST', '/v1/tokens', {name, role: 'reader', rate})).json.token;
  const modest = await issue('modest'), greedy = await issue('greedy');
  for (const scanners of [32, 32, 0, 32, 0, 32, 0, 32]) {
    const millis = [];
    let pages = 0;
    await Promise.all([
      repeat(5, scanners, async () => { promise(await get(east, `${path}/docs?limit=1000`, greedy) === 200, 'a scan failed'); pages++; }),
      repeat(5, 4, async () => {
        const began = performance.now();
        promise(await get(east, `${path}/docs/k${Math.random() * 20000 | 0}`, modest) === 200, 'a read failed');
        millis.push(performance.now() - began);
        await sleep(0.005);
      })]);
    const at = share => millis.sort((a, b) => a - b)[millis.length * share | 0].toFixed(1);
    say(`${scanners} scans, ${pages / 5} pages a second: the other token's p50 is ${at(0.5)} ms, and its p99 ${at(0.99)}`);
  }
  const limited = await issue('limited', 200);
  let served;
  for (const _ of range(4)) {
    served = 0;
    await repeat(5, 8, async client => { if (await get(of('server')[client % 2], `${path}/docs/k1`, limited) === 200) served++; await sleep(0.005); });
    say(`a token with a rate of 200 gets ${served / 5} a second`);
  }
  promise(Math.abs(served / 5 - 200) < 40, 'the servers do not keep to the rate');
});
