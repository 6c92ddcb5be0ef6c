// cluster: --sites 1 --nodes 3 --servers 1 --movers 1 --shared-ring
// Under writes, a node reboots while a hundred tables are being filled into its groups. It votes, and is ready, within 10 s of its start.
'use strict';
const {of, east, sleep, must, range, say, noise, call, until, create, write, kill, reboot, start, probe, promise} = require('../lib');
const {waitsFor} = require('../lib-returning-node');

async function votes(node) {
  const metrics = await fetch(`${node.url}/metrics`).then(reply => reply.text()).catch(() => '');
  const gauge = name => Number(metrics.match(new RegExp(`^decant_storage_${name}\\b\\S* (\\S+)`, 'm'))?.[1]);
  return gauge('replicas') > 0 && gauge('replicas') === gauge('replicas_voting');
}

probe('a-reboot-amid-fills', async () => {
  const [node] = of('storage'), paths = await Promise.all(range(100).map(i => create(`t${i}`, 'cold', 4)));
  for (const path of paths) await write(path, 'put', range(1500).map(i => `k${i}`), () => ({v: noise(4000)}), 200);
  say('loaded');
  (async () => {
    for (let i = 0; ; i++, await sleep(0.01)) await write(paths[i % 100], 'put', range(10).map(k => `w${i}-${k}`), () => ({v: noise(1000)}));
  })().catch(e => say(e.message));

  const copied = async () => (await call(east, 'GET', '/v1/moves?limit=1000')).json.moves.filter(it => !['queued', 'created'].includes(it.state)).length;
  await Promise.all(paths.map(path => call(east, 'POST', `${path}/moves`, {placement: 'hot', shards: 16, retain: '0s'})));
  await until(240, 'no table was filled', async () => await copied() > 0);
  await kill(node);
  must(await copied() < 100, 'the fills were over before the reboot');
  reboot(node);
  await sleep(3);

  const began = Date.now(), telling = setInterval(async () => say(`${await copied()} are filled:`, (await waitsFor(node)).replaceAll('\n', ' ')), 2000);
  const ready = start(node);
  await until(180, 'it never voted', () => votes(node));
  say(`it votes after ${(Date.now() - began) / 1000} s`);
  await ready;
  clearInterval(telling);
  const seconds = (Date.now() - began) / 1000;
  say(`it is ready after ${seconds} s`);
  promise(seconds < 10, `the reboot took ${seconds} s`);
});
