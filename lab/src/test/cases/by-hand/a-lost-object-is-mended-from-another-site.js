// One site loses the objects of an archived table during a cut, in which it also takes writes to that table and to others of its group.
// Once the cut has healed, the table must serve again with nobody's help, and both sites must show every write.
// CONTROL=1 loses no object.
// cluster: --sites 2 --nodes 3 --shared-ring --servers 1 --movers 1 --node-heap 256 --frugal --bucket
'use strict';
const {fs, dir, east, west, say, must, sleep, range, noise, call, table, write, documents, decant, until, promise, probe} = require('../lib');

probe('a-lost-object-is-mended-from-another-site', async () => {
  const paths = await Promise.all(range(4).map(() => table('reviews'))), keys = range(2000).map(i => `k${i}`), later = keys.slice(0, 200);
  const texts = Object.fromEntries(keys.map(key => [key, noise(400)]));
  for (const path of paths) await write(path, 'put', keys, key => ({text: texts[key]}));
  await sleep(3);
  const [damaged] = await Promise.all(paths.map(async path => {
    const {id, to} = (await call(east, 'POST', `${path}/moves`, {placement: 'archive', retain: '0s'})).json;
    await until(120, 'a move did not end', async () => (await call(east, 'GET', `${path}/moves/${id}`)).json.state === 'purged');
    return (await call(east, 'GET', path)).json.primary.id ?? to.id;
  }));
  const objects = fs.readdirSync(`${dir}/bucket/archive`, {recursive: true}).filter(it => new RegExp(`/${east.site}/.*/rows/${damaged}[^/]*/[0-9a-f]{64}$`).test(it));
  must(objects.length, 'the table has no object');

  decant('cluster', 'cut', west.site);
  await sleep(40); // A short cut only holds back what is sent.
  for (const path of paths) await write(path, 'put', later, () => ({isLater: true}));
  if (!process.env.CONTROL) objects.forEach(it => fs.rmSync(`${dir}/bucket/archive/${it}`));
  const get = async () => (await call(east, 'GET', `${paths[0]}/docs/k1`)).status;
  must(await get() === (process.env.CONTROL ? 200 : 503), 'the loss does not show');
  await sleep(15);
  decant('cluster', 'heal');
  say('the cut has healed');

  let wrong;
  const isRight = (found, key, i) => i < later.length ? found[key]?.isLater : found[key]?.text === texts[key];
  for (const end = Date.now() + 90e3; wrong !== '' && Date.now() < end; await sleep(1)) {
    wrong = '';
    for (const server of [east, west]) {
      for (const path of paths) {
        const found = await documents(path, server).catch(() => ({})), count = keys.filter((key, i) => !isRight(found, key, i)).length;
        if (count) wrong += ` ${count} of ${path} in ${server.site};`;
      }
    }
  }
  say(wrong || 'both sites show every write');
  promise(!wrong, `90 s after the healing these documents are unreadable or old:${wrong}`);
});
