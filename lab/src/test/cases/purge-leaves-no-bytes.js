// cluster: --sites 2 --nodes 3 --shared-ring --servers 1 --movers 1 --node-heap 256 --frugal
// One node is dead while a table of large documents moves three times, and another table is deleted. A second node gets the disk
// that it had before the first move. Both must then answer rightly without the third, and every disk must give the old copies back.
'use strict';
const {fs, execFileSync, cluster, of, east, west, call, until, table, say, range, noise, write, kill, start, reboot, documents, promise, probe} = require('./lib');

const LARGE = 40, SMALL = 2000;
const bytesOn = node => +execFileSync('sh', ['-c', 'du -sb "$0" 2>/dev/null || true', node.dataDir]).toString().split('\t')[0];

probe('purge-leaves-no-bytes', async () => {
  const path = await table('kept', 'hot', 4), doomed = await table('doomed', 'hot', 4), [absent, setBack, holder] = of('storage'), expected = {};
  const put = (keys, bytes, size) => write(path, 'put', keys, key => expected[key] ??= {text: noise(bytes)}, size);
  await put(range(LARGE).map(i => `large-${i}`), 1e6, 2);
  await put(range(SMALL).map(i => `small-${i}`), 200, 500);
  await write(doomed, 'put', range(LARGE).map(String), () => ({text: noise(1e6)}), 2);
  await kill(setBack);
  execFileSync('cp', ['-a', setBack.dataDir, `${setBack.dataDir}.old`]);
  await start(setBack);
  await kill(absent);
  await call(east, 'DELETE', `${doomed}?retain=0s`);
  for (const [turn, shape] of [{shards: 65536}, {placement: 'cold', shards: 1}, {placement: 'hot', shards: 64}].entries()) {
    const gone = range(100).map(i => `small-${turn * 100 + i}`).concat(`large-${turn}`), {id} = (await call(east, 'POST', `${path}/moves`, {...shape, retain: '0s'})).json;
    await write(path, 'delete', gone);
    gone.forEach(key => delete expected[key]);
    await put(range(100).map(i => `turn-${turn}-${i}`), 200, 500);
    await until(400, 'a move did not end', async () => (await call(east, 'GET', `${path}/moves/${id}`)).json.state === 'purged');
    say('moved', JSON.stringify(shape));
  }
  await start(absent);
  await kill(setBack);
  fs.rmSync(setBack.dataDir, {recursive: true});
  fs.renameSync(`${setBack.dataDir}.old`, setBack.dataDir);
  reboot(setBack);
  await start(setBack);
  await kill(holder);
  for (const server of [east, west]) {
    const found = await documents(path, server), wrong = Object.keys({...found, ...expected}).filter(key => found[key]?.text !== expected[key]?.text);
    promise(!wrong.length, `${wrong.length} documents are wrong in ${server.site}, such as ${wrong[0]}`);
  }
  await start(holder);
  const nodes = cluster().sites.flatMap(site => of('storage', site)), live = LARGE * 1e6, sizes = () => nodes.map(node => `${node.name} ${Math.round(bytesOn(node) / 1e6)} MB`).join(', ');
  say(sizes());
  await until(180, '', () => nodes.every(node => bytesOn(node) < 1.5 * live)).catch(() => promise(false, `${live / 1e6} MB are live, and the disks hold: ${sizes()}`));
  say(sizes());
});
