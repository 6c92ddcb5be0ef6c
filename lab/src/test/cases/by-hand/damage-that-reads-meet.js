// cluster: --sites 2 --nodes 1 --servers 1 --movers 1 --shared-ring --node-heap 384 --frugal
// Journal 1092. One bit changes in the chunk where a document begins. The node must mend it at once, and not by its slow rereading.
// First a fault that passes: the bit is wrong for one read only. Then for good, in the same file. Then for good in another file (the control).
'use strict';
const {fs, of, east, west, sleep, must, range, alive, say, noise, call, until, table, write, start, listens, promise, probe} = require('../lib');
const {log, signal, files, within} = require('../lib-returning-node');
probe('damage-that-reads-meet', async () => {
  const [node] = of('storage'), path = await table('t', 'hot', 1), docs = new Map(range(400).map(i => [`k${i}`, {v: noise(8000)}])), keys = [...docs.keys()], verdicts = [];
  await write(path, 'put', keys, k => docs.get(k), 50);
  await sleep(35); // or the repair's own reads meet the damage
  const readAll = async () => { const failed = [];
    for (let i = 0; i < keys.length; i += 20) await Promise.all(keys.slice(i, i + 20).map(async k => { const r = await call(east, 'GET', `${path}/docs/${k}`);
      if (r.status >= 500 || !r.status) failed.push(k); else promise(r.status === 200 && r.json.v === docs.get(k).v, `${k} is wrong: ${r.status}`); }));
    return failed; };
  for (const trial of ['lasting', 'passing, then lasting']) {
    signal(node, 'SIGTERM'); await until(120, 'no stop', () => !alive(node)); await sleep(1); await start(node);
    await until(60, 'no reads', async () => !(await readAll()).length);
    const file = files(`${node.dataDir}/data`, /Data\.db$/).sort((a, b) => fs.statSync(b).size - fs.statSync(a).size)[0], skip = log(node).length;
    const flip = () => { const fd = fs.openSync(file, 'r+'), b = Buffer.alloc(1); fs.readSync(fd, b, 0, 1, at); b[0] ^= 4; fs.writeSync(fd, b, 0, 1, at); fs.closeSync(fd); };
    const data = fs.readFileSync(file), key = keys.find(k => data.indexOf(docs.get(k).v.slice(0, 12)) > data.length / 2), at = data.indexOf(docs.get(key).v.slice(0, 12));
    const get = async () => (await call(east, 'GET', `${path}/docs/${key}`)).status;
    if (trial !== 'lasting') {
      flip(); const read = get(); await sleep(0.15); flip();
      say('the passing fault:', await read, '; then', await get()); await sleep(2);
      must(!/Starting again/.test(log(node).slice(skip)), 'the passing fault was seen');
    }
    flip();
    const began = Date.now(), seen = [];
    await within(60, async () => { get().then(s => seen.push(s)); return /Starting again/.test(log(node).slice(skip)); });
    const line = log(node).slice(skip).match(/.*Starting again.*/)?.[0];
    say(trial, `${(Date.now() - began) / 1000} s`, seen.join(' '), line?.slice(0, 140));
    verdicts.push(/suspect-verifier|Read|Native/.test(line));
    await sleep(3); await until(180, 'no node', () => listens(node));
    await until(90, 'reads fail', async () => !(await readAll()).length);
    say('all 400 are right');
  }
  promise(verdicts.every(Boolean), `only the slow rereading found it: ${verdicts}`);
});
