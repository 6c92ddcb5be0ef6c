// What the cases on faulty devices share. Not a case itself.
'use strict';
const {execFileSync, spawnSync, dir, east, sleep, range, noise, call, until, table, batch, alive, reboot, promise} = require('./lib');
const {ext4, xfs, log, signal, launch, allListen} = require('./lib-power');
const {device} = require('./lib-device');
const sh = (script, ...args) => execFileSync('sh', ['-ec', script, 'sh', ...args], {stdio: ['ignore', 'pipe', 'pipe']});
const unmount = at => until(60, `${at} stays mounted`, () => spawnSync('umount', [at]).status === 0);
async function stop(nodes, how) { signal(nodes, how); await until(120, 'a node does not end', () => !nodes.some(alive)); }

/** Moves the folder of a stopped node onto a device of its own, with ext4, or with XFS=1 with that. */
async function diskFor(node) {
  const folder = node.dataDir, image = `${dir}/${node.name}.img`, at = `${dir}/data/zz-${node.name}`, mount = () => sh('mount -o "loop,$3" "$1" "$2"', at, folder, process.env.XFS ? 'nouuid' : 'noinit_itable');
  (process.env.XFS ? xfs : ext4)(image);
  const disk = await device(image, at);
  sh('mv "$1" "$2"; mkdir "$1"', folder, `${image}.was`);
  mount();
  process.on('exit', () => spawnSync('umount', ['-l', folder, at]));
  sh('rm -rf "$1/lost+found"; cp -a "$2/." "$1"; sync -f "$1"', folder, `${image}.was`);
  reboot(node);
  return {...disk, async mountAgain() { await unmount(folder); disk.set('sound'); await sleep(0.5); mount(); }};
}

/** Gives what each node made of its disk. */
async function startAll(nodes) {
  const skip = nodes.map(p => log(p).length);
  await launch(nodes);
  const back = await allListen(nodes, 240), disks = nodes.map((p, i) => /replica-set-aside/.test(log(p).slice(skip[i])) ? 'damaged' : 'sound');
  promise(back, `not every node came back; the disks were ${disks}`);
  return disks;
}

/** Writes each key once, and keeps the tables moving, so that fills, flushes and compactions are under way. */
async function traffic() {
  await sleep(4); // The server connects again.
  const tables = await Promise.all(range(3).map(i => table(`t${i}`, 'hot', 2))), acked = [];
  let next = 0, busy = false, moves = 0;
  const client = async () => { for (; busy; await sleep(0.02)) {
    const path = tables[next % tables.length], key = `k${next++}`, x = noise(next % 4 ? 2000 : 40000);
    if ((await call(east, 'PUT', `${path}/docs/${key}`, {x})).status === 200) acked.push({path, key, x});
  } };
  const operator = async path => { for (; busy; await sleep(0.5)) {
    const placement = (await call(east, 'GET', path)).json.primary?.placement === 'hot' ? 'cold' : 'hot';
    if ((await call(east, 'POST', `${path}/moves`, {placement, shards: 1 << Math.random() * 3, retain: '0s'})).status === 202) moves++;
  } };
  return {
    async during(fault) {
      const before = acked.length;
      busy = true;
      range(4).forEach(client);
      tables.forEach(operator);
      try { await until(90, 'no writes', () => acked.length > before + 150); await sleep(Math.random() * 4); return await fault(); } finally { busy = false; }
    },
    async check() {
      let lost = 0;
      const all = [...acked];
      for (const path of tables) for (let rest = all.filter(w => w.path === path), some; (some = rest.splice(0, 50)).length;) {
        let results;
        await until(120, 'reads fail', async () => (results = (await batch(east, path, 'get', some.map(w => w.key))).json.results)?.every(r => r.status < 500));
        lost += some.filter((w, i) => results[i].doc?.x !== w.x).length;
      }
      promise(!lost, `${lost} of ${all.length} acknowledged writes are gone`);
      return `all ${all.length} writes are there, after ${moves} moves`;
    },
  };
}
module.exports = {stop, diskFor, startAll, traffic};
