// cluster: --sites 2 --nodes 1 --servers 1 --movers 1 --node-heap 384 --frugal
// The promise: at a steady rate a fraction is within 0.2 of the share of the time, and from a quarter of the way on the ETA is within a factor of 1.5.
// It times a move of one large prefix and a batch of small tables under a greatest rate, and then a large move without one. It needs quiet cores.
'use strict';
const {east, sleep, must, range, say, fresh, noise, call, until, table, nameOf, write, promise, probe} = require('../lib');

const limit = async maxBytesPerSecond => { must((await call(east, 'PUT', '/v1/background', {maxBytesPerSecond})).status === 200, 'the rate was refused'); await sleep(2); };
const fill = (path, count, keyOf, bytes) => write(path, 'put', range(count).map(keyOf), () => ({v: noise(bytes)}), 200);

/** Gives what was wrong. The last three seconds are too short for a factor. */
async function watch(what, path, hasEnded) {
  const looks = [], began = Date.now();
  await until(300, `${what} did not end`, async () => {
    const {json} = await call(east, 'GET', path);
    looks.push({at: Date.now() - began, fraction: json.progress.fraction, eta: json.etaMillis});
    return hasEnded(json);
  });
  const total = looks.at(-1).at, off = Math.max(...looks.map(it => Math.abs(it.fraction - it.at / total)));
  const factors = looks.filter(it => it.at >= total / 4 && total - it.at > 3000).map(it => it.eta / (total - it.at));
  const [least, most] = [Math.min(...factors), Math.max(...factors)];
  const told = `${what} took ${total / 1000} s: the fraction was up to ${off.toFixed(2)} off, and the ETA ${least.toFixed(2)} to ${most.toFixed(2)} of the truth`;
  say(told);
  return off <= 0.2 && least >= 1 / 1.5 && most <= 1.5 ? [] : [told];
}
const move = async (what, path, placement) => watch(what, `${path}/moves/${(await call(east, 'POST', `${path}/moves`, {placement})).json.id}`, it => it.promotedEverywhere);

probe('progress-keeps-step', async () => {
  const skewed = `/v1/tables/${fresh('skewed')}`, small = await Promise.all(range(40).map(() => table('small'))), large = await table('large', 'hot', 4);
  await call(east, 'PUT', skewed, {placement: 'hot', shards: 16, keySeparator: '/'});
  await until(60, 'no table', async () => (await call(east, 'GET', skewed)).json.primary);
  await fill(skewed, 3000, i => `big/${i}`, 10_000);
  for (const path of small) await fill(path, 150, i => `k${i}`, 10_000);
  await fill(large, 30_000, i => `k${i}`, 10_000);
  await sleep(5);

  await limit(1.5e6);
  const wrong = await move('one prefix under a rate', skewed, 'cold');
  await limit(3e6);
  const {json} = await call(east, 'POST', '/v1/batches', {plan: small.map(path => `${nameOf(path)} placement=cold`).join('\n')});
  wrong.push(...await watch('a batch under a rate', `/v1/batches/${json.name}`, it => it.state === 'done'));
  await call(east, 'PUT', '/v1/background', {nodeSharePercent: 5});
  await sleep(2);
  wrong.push(...await move('a large table within a share of the nodes', large, 'cold'));
  promise(!wrong.length, wrong.join('; '));
});
