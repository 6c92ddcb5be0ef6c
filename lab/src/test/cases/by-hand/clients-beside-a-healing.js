// A cut heals with a backlog behind it, while both sites serve a steady 100 requests a second of another table. None of those may fail,
// no lease may lapse, and the sites must agree within a minute. It is timed, so it needs three quiet cores.
// The backlog is 200,000 documents. With PATCHES=1 it is rows of nearly 4 MiB of removed names, which both sites go on patching.
// cluster: --sites 2 --nodes 3 --shared-ring --servers 1 --movers 1 --node-heap 384 --frugal
'use strict';
const {spawnSync, dir, east, west, sleep, must, range, say, noise, call, table, nameOf, write, command, dead, promise, probe} = require('../lib');

const removals = (prefix, count) => Object.fromEntries(range(count).map(i => [`${prefix}${i}`, null]));

probe(require('node:path').basename(process.argv[1], '.js'), async () => {
  const [steady, behind] = await Promise.all([table('steady', 'hot', 8), table('behind', 'hot', 8)]);
  const large = process.env.PATCHES ? range(8).map(i => `${behind}/docs/large-${i}`) : [];
  const patch = async (server, doc, body) => {
    const {status, text} = await call(server, 'PATCH', doc, body);
    must(status === 200, `a patch got ${status} ${text}`);
  };
  await write(steady, 'put', range(1000).map(i => `k${i}`), key => ({key}));
  for (const doc of large) await call(east, 'PUT', doc, {});
  const agree = async () => {
    for (const path of [behind, steady]) must((await command(['repair', 'start', nameOf(path), '--wait'])).exit === 0, 'a repair did not end');
  };
  await agree();
  must((await command(['cluster', 'cut', west.site])).exit === 0, 'no cut');
  if (!large.length) await write(behind, 'put', range(200e3).map(i => `k${i}`), () => ({text: noise(400)}), 500, west);
  await Promise.all([east, west].map(async (server, site) => {
    for (const doc of large) for (const part of 'abc') await patch(server, doc, removals(`${part}${site}`, 46e3));
  }));

  let isOn = true;
  const answers = [], began = Date.now();
  const clients = [east, west].map(async server => {
    const requests = [];
    for (let i = 0; isOn; await sleep(Math.max(0, began + 10 * ++i - Date.now()) / 1000)) {
      const at = Date.now(), doc = `${steady}/docs/k${i * 7 % 1000}`;
      requests.push((i % 4 ? call(server, 'GET', doc) : call(server, 'PUT', doc, {i})).then(({status}) => answers.push({server, status, at, took: Date.now() - at})));
    }
    await Promise.all(requests);
  });
  const patchers = [east, west].flatMap(server => large.slice(0, 4).map(async doc => {
    while (isOn) await call(server, 'PATCH', doc, {[`a${server === east ? 0 : 1}0`]: null});
  }));
  await sleep(10);
  must((await command(['cluster', 'heal'])).exit === 0, 'no healing');
  const healed = Date.now();
  await agree();
  const seconds = (Date.now() - healed) / 1000;
  await sleep(10);
  isOn = false;
  await Promise.all([...clients, ...patchers]);

  for (const server of [east, west]) {
    const windows = range(Math.floor((Date.now() - began) / 5000)).map(i => answers.filter(it => it.server === server && Math.floor((it.at - began) / 5000) === i).map(it => it.took).sort((a, b) => a - b));
    say(server.site, 'median/longest in ms, every 5 s:', windows.map(it => `${it[it.length >> 1]}/${it.at(-1)}`).join(' '));
  }
  const failed = answers.filter(it => it.status !== 200);
  say(`${failed.length} of ${answers.length} requests failed, and the sites agreed after ${seconds} s`);
  promise(!failed.length, `requests got ${[...new Set(failed.map(it => it.status))]}`);
  promise(spawnSync('grep', ['-rqE', 'lease-lapsed|invariant-broken', `${dir}/logs`]).status === 1 && !dead().length, 'a lease lapsed, or a process broke');
  promise(seconds < 60, `the sites agreed only after ${seconds} s`);
  promise(answers.every(it => it.took < 5000), `${answers.filter(it => it.took >= 5000).length} requests took 5 s or more`);
});
