// What the simulator's stories show of failed writes and lost ballots, once on real processes: a pending put comes before a later patch,
// a patch is not applied again on old ballots, and conditions wait for a dead replica after the ballots were lost.
// cluster: --sites 1 --nodes 3 --servers 2 --movers 1 --node-heap 256 --frugal
'use strict';
const {fs, of, sleep, must, say, call, until, table, kill, reboot, start, promise, probe} = require('../lib');
const {signal, files} = require('../lib-returning-node');

probe('failed-writes-keep-their-order', async () => {
  // The ring hot holds the catalog, and so the ballots.
  const [one, two] = of('server'), cold = of('storage', undefined, 'cold'), catalog = of('storage', undefined, 'hot'), path = await table('order', 'cold');
  const doc = key => `${path}/docs/${key}`, merging = {'content-type': 'application/merge-patch+json'};
  const reserved = async key => `${doc(key)}?reservation=${(await call(one, 'POST', `${path}/reservations/${key}`)).json.reservation}`;
  const patch = (target, body) => call(two, 'PATCH', target, body, merging);
  const answered = async send => { let reply; await until(120, 'no answer', async () => (reply = await send()).status && reply.status < 500); return reply; };
  for (const key of ['k', 'j', 'untried']) await call(one, 'PUT', doc(key), {v: 'first'});

  const put = await reserved('k');
  cold.slice(1).forEach(p => signal(p, 'SIGSTOP'));
  const failed = await call(one, 'PUT', put, {v: 'failed'});
  promise(failed.json.code === 'write-pending', `the put got ${failed.text}`);
  await Promise.all([one, ...cold].map(kill));
  await Promise.all(cold.slice(1).map(p => start(p)));
  must((await answered(() => patch(doc('k'), {patched: true}))).status === 200, 'no patch');
  await Promise.all([start(cold[0]), start(one)]);
  await sleep(5);
  const read = await answered(() => call(two, 'GET', doc('k')));
  promise(read.json.v === 'failed' && read.json.patched, `the patch did not build on the pending put: ${read.text}`);
  say('the patch came after the pending put');

  await Promise.all(catalog.map(kill));
  catalog.forEach(p => fs.cpSync(p.dataDir, `${p.dataDir}.old`, {recursive: true}));
  await Promise.all(catalog.map(p => start(p)));
  await answered(() => call(one, 'GET', doc('j')));
  const mine = await reserved('j'), untried = await reserved('untried');
  must((await answered(() => patch(mine, {n: 1}))).status === 200, 'no first try');
  await Promise.all(of('storage').map(kill));
  for (const p of catalog) {
    fs.rmSync(p.dataDir, {recursive: true});
    fs.renameSync(`${p.dataDir}.old`, p.dataDir);
    reboot(p);
  }
  of('storage').flatMap(p => files(p.dataDir, /^witnessed/)).forEach(file => fs.rmSync(file));
  await Promise.all([...cold, ...catalog].map(p => start(p)));
  const again = await answered(() => patch(mine, {n: 1})), first = await answered(() => patch(untried, {n: 1}));
  promise(again.status === 410, `the repeated patch got ${again.text}`);
  promise(first.status === 200, `a patch that had not been tried got ${first.text}`);
  say('old ballots refused only the patch that they had forgotten');

  await Promise.all([cold[0], ...catalog.slice(1)].map(kill));
  for (const p of catalog.slice(1)) {
    fs.readdirSync(p.dataDir).forEach(name => fs.rmSync(`${p.dataDir}/${name}`, {recursive: true}));
    reboot(p);
  }
  await Promise.all(catalog.slice(1).map(p => start(p)));
  await answered(() => call(two, 'PUT', doc('k'), {v: 'plain'}));
  await sleep(15);
  const waiting = await patch(doc('k'), {n: 2});
  promise(waiting.status === 503, `beside a dead replica, a patch got ${waiting.text}`);
  say(waiting.json.detail);
  await start(cold[0]);
  promise((await answered(() => patch(doc('k'), {n: 2}))).status === 200, 'the patch was refused after the replica had returned');
});
