// Promise: "The power is lost: survived, on any number of nodes at once", and a whole site comes back by itself. A cut-off site may wait until it hears another.
// Real losses of power on one machine (lib-power.js: whatever the device was not told to flush is gone), amid writes and moves with retain 0:
// of both sites; then of a cut-off site in which only two replicas hold the writes. ROUNDS=n repeats both, FS=xfs. Needs root.
// CONTROL=1 syncs the write-ahead logs only every 10 s, and must FAIL: that is the case power-loss-control.
// needs: loop perl
// cluster: --sites 2 --nodes 3 --servers 1 --movers 1 --shared-ring --node-heap 384 --frugal --delay 10ms
'use strict';
const {fs, dir, cluster, of, east, west, sleep, decant, must, range, say, noise, call, until, table, nameOf, batch, write, promise, probe} = require('./lib');
const {ext4, xfs, nodesOf, signal, launch, allListen, install, cutPower} = require('./lib-power'), {shim} = require('./lib-returning-node'), {setAside} = require('./lib-own-files');

const PERIODIC_SYNC = `
  #include <stdio.h>
  #include <string.h>
  #include <time.h>
  #include <unistd.h>
  #include <sys/syscall.h>
  int fdatasync(int fd) {
    static time_t synced[65536];
    char link[32], path[1024] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/replicas/") && strstr(path, ".log") && time(0) < synced[fd & 65535] + 10
        && access("${dir}/careless", F_OK) == 0) return 0;
    synced[fd & 65535] = time(0);
    return syscall(SYS_fdatasync, fd);
  }`;

probe('power-loss', async () => {
  const sites = cluster().sites, servers = [east, west];
  if (process.env.CONTROL) process.env.LD_PRELOAD = shim('periodic', PERIODIC_SYNC);
  await install(nodesOf(sites), process.env.FS === 'xfs' ? xfs : ext4);
  say('the nodes run on disks that can lose their power');
  // Every key is written once, so no later write can hide a lost one. The first two tables move by file, the others through the write-ahead log.
  const tables = await Promise.all(range(5).map(i => table(`t${i}`, 'hot', 2))), acked = [];
  for (const path of tables.slice(0, 2)) {
    const docs = new Map(range(200).map(i => [`big${i}`, {x: noise(12000)}]));
    await write(path, 'put', [...docs.keys()], key => docs.get(key), 20);
    docs.forEach((doc, key) => acked.push({path, key, x: doc.x, site: east.site}));
  }
  // Nodes that do not sync can lose a moving table's whole shard, and then rightly refuse its reads, which shows no lost write.
  // So the control also writes to a table that stays where it is, made while they still sync, and compares only that one.
  const written = process.env.CONTROL ? [await table('still', 'hot', 2), ...tables] : tables;
  if (process.env.CONTROL) fs.writeFileSync(`${dir}/careless`, '');
  let next = 0, moves = 0, busy;
  const client = async server => {
    while (busy) {
      const path = written[next % written.length], key = `k${next++}`, x = noise(200);
      if ((await call(server, 'PUT', `${path}/docs/${key}`, {x})).status === 200) acked.push({path, key, x, site: server.site}); else await sleep(0.2);
      await sleep(0.02);
    }
  };
  const operator = async path => {
    for (; busy; await sleep(0.5)) {
      const {primary} = (await call(east, 'GET', path)).json;
      if (primary && (await call(east, 'POST', `${path}/moves`, {placement: primary.placement === 'hot' ? 'cold' : 'hot', shards: 1 << Math.random() * 3, retain: '0s'})).status === 202) moves++;
    }
  };
  async function missing(server, writes) {
    const lacking = [];
    for (const path of written) for (let all = writes.filter(w => w.path === path), some; (some = all.splice(0, 100)).length;) {
      let results;
      await until(120, `${server.site} fails reads`, async () => (results = (await batch(server, path, 'get', some.map(w => w.key))).json.results)?.every(r => r.status < 500));
      lacking.push(...some.filter((w, i) => results[i].doc?.x !== w.x));
    }
    return lacking;
  }
  async function round(what, dark, meanwhile) {
    busy = true;
    const work = [...servers.flatMap(server => range(3).map(() => client(server))), ...tables.map(operator)], before = acked.length;
    await meanwhile();
    const off = cutPower(dark);
    busy = false;
    const processes = await off, nodes = nodesOf(dark);
    await Promise.all(work);
    must(acked.length > before + 20, 'hardly any write was acknowledged');
    await launch(processes);
    if (dark.length < sites.length) {
      await sleep(35); // By then the cut has dropped what it held, so the last writes are on the dark site's disks alone.
      decant('cluster', 'heal');
    }
    const back = await allListen(nodes, 300);
    say(`${what}: ${acked.length - before} writes, ${moves} moves so far`);
    promise(back, `${what}: not every node came back within 5 minutes`);
    for (const path of process.env.CONTROL ? [written[0]] : tables) for (const server of servers) {
      const own = acked.filter(w => w.site === server.site && w.path === path), lost = await missing(server, own);
      promise(!lost.length, `${what}: ${lost.length} of ${own.length} writes that ${server.site} acknowledged are gone there, such as ${nameOf(lost[0]?.path ?? '')}/${lost[0]?.key}`);
    }
  }
  for (const _ of range(+(process.env.ROUNDS ?? 1))) {
    await round('both sites lost their power', sites, async () => { const first = moves; await until(180, 'no moves', () => moves > first + 12); await sleep(Math.random() * 3); });
    await round('a cut-off site lost its power', [east.site], async () => {
      await sleep(8);
      decant('cluster', 'cut', east.site);
      signal([of('storage')[Math.floor(Math.random() * 3)]], 'SIGSTOP');
      await sleep(4 + Math.random() * 2);
    });
  }
  let lost = [], unfinished = [];
  for (const end = Date.now() + 240e3; Date.now() < end; await sleep(2)) {
    unfinished = (await Promise.all(tables.map(path => call(east, 'GET', path)))).filter(t => t.json.storages?.length !== 1);
    lost = [...await missing(east, acked), ...await missing(west, acked)];
    if (!lost.length && !unfinished.length) break;
  }
  promise(!lost.length, `${lost.length} acknowledged writes are not in both sites 4 minutes after healing`);
  promise(!unfinished.length, `moves are unfinished 4 minutes after healing: ${unfinished.map(t => `${t.json.move?.state} ${t.json.move?.waitingFor}`)}`);
  promise(!nodesOf(sites).some(setAside), 'a loss of power was taken for damage');
  say(`all ${acked.length} acknowledged writes are in both sites, after ${moves} moves`);
});
