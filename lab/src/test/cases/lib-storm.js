// Faults and changes of machines, a few at once. Each undoes itself, and no site has two bad disks at a time.
'use strict';
const {fs, spawnSync, dir, cluster, of, now, alive, sleep, say, must, kill, readyz, listens, reboot: forgetMemory, starting, command} = require('./lib');
const {clock, note, drawingApart, chance, between, pick, shuffled, tally, count, check, judge, sites, useSite, ask, isDefinite, insist, list, eventually} = require('./lib-record');

const taken = new Set(), removed = new Set(), rebooting = new Set(), spared = new Set(), struck = new Set();
let lastFaultEnded = -Infinity;
const reboot = p => { forgetMemory(p); rebooting.add(p.name); };
const rest = (least, most) => sleep(between(least, most));
const running = (...roles) => cluster().processes.filter(p => roles.includes(p.role) && sites().includes(p.site) && !removed.has(p.name));
const free = (...roles) => running(...roles).filter(p => !taken.has(p.name) && !spared.has(p.site));
const anyProcess = () => pick(free('storage', 'server', 'mover'));
const neighbourOf = node => pick(free('storage').filter(p => p.site === node.site && p.ring === node.ring && p.name !== node.name));
const signal = (p, name) => alive(p) && process.kill(now(p).pid, name);

async function verb(...words) {
  const {exit, said} = await command(words);
  must(exit === 0, `${words.join(' ')}: ${said}`);
  return said;
}
/** A command that takes no cluster's folder. */
const run = (...words) => new Promise(done => require('node:child_process').execFile('./decant', words, (error, stdout, stderr) => done({status: error?.code ?? 0, stdout, stderr})));
/** Does nothing if another fault has any of those processes or other things. */
async function on(what, things, act) {
  const names = things.map(it => it?.name ?? it);
  if (names.some(name => !name || taken.has(name))) return;
  names.forEach(name => { taken.add(name); struck.add(name); });
  const t0 = clock();
  say(what, names.join(', '));
  await act(...things);
  note({fault: what, names, t0, t1: clock()});
  count(`fault ${what}`);
  lastFaultEnded = clock();
  names.forEach(name => taken.delete(name));
}
const caughtUp = p => p.role !== 'storage' || eventually('a node catches up', 400, () => listens(now(p)), () => p.name);
async function restart(p, whileDead) {
  await kill(p);
  await whileDead();
  await verb(...starting(p));
  await caughtUp(p);
  rebooting.delete(p.name);
}
async function freeze(p, meanwhile) {
  signal(p, 'SIGSTOP');
  await meanwhile();
  signal(p, 'SIGCONT');
}
const link = (...words) => on(words[0], ['links', words.slice(1).join(' ')], async () => {
  await verb('cluster', ...words);
  await rest(3, 20);
  await verb('cluster', 'heal');
});
/** A neighbour misses writes, so that the node has one of their two copies when it dies. */
async function dieWithACopy(node) {
  await on('miss-writes', [neighbourOf(node)], async behind => {
    await kill(behind);
    await rest(2, 6);
    await kill(node);
    await verb(...starting(behind));
  });
  await kill(node);
}
/** A node that is being added can be picked before its first start has made its folder, and until then there is no disk to copy, harm or empty. */
const hasADisk = node => eventually('a new node makes its folder', 400, () => fs.existsSync(node.dataDir), () => node.name);
function onADisk(what, act) {
  const node = pick(free('storage'));
  return on(what, [node, `a disk of ${node?.site}`], async () => {
    await hasADisk(node);
    await act(node);
  });
}
async function loseDisk(node, copy) {
  await dieWithACopy(node);
  await restart(node, () => {
    fs.rmSync(node.dataDir, {recursive: true});
    if (copy) fs.renameSync(copy, node.dataDir);
    if (chance(0.3)) reboot(node);
  });
  await on('read-without', [neighbourOf(node)], p => freeze(p, () => rest(2, 5)));
}

const shown = async node => (await ask(node.site, 'GET', '/v1/nodes')).json.nodes?.find(it => it.name === node.name);
const becomes = (node, state) => eventually(`a node becomes ${state}`, 400, async () => (await shown(node))?.state === state, () => shown(node));
const groups = async site => (await insist(() => ask(site, 'GET', '/v1/groups?limit=1000'))).json.groups;
const unsteady = async site => (await groups(site)).filter(({replicas}) => replicas.some(it => it.site === site && (it.state === 'joining' || removed.has(it.node))));
const rebuilt = site => eventually('replicas are rebuilt', 400, async () => !(await unsteady(site)).length, () => unsteady(site));
/** A command that adds machines may fail only as a fault has taken what it needs: a server that reaches the catalog, or the new node itself. */
async function tryToAdd(words, newNode = () => {}) {
  const began = clock(), {exit, said} = await command(['cluster', ...words]);
  const hadNoServer = (exit === 5 || exit === 1 && said.includes('decant: no API server ')) && (taken.size > 0 || lastFaultEnded > began - 60e3);
  if (exit !== 0) say(words[0], `ended with ${exit}:`, said);
  if (!check('only a fault keeps machines from being added', exit === 0 || hadNoServer || exit === 1 && struck.has(newNode()?.name), words, exit, said)) judge();
  return {exit, said};
}
async function addNode({site, ring}, rack) {
  const before = of('storage', site).map(p => p.name);
  const added = () => of('storage', site).find(p => !before.includes(p.name));
  let last;
  const starts = async () => { last = await tryToAdd(['add-node', '--site', site, '--ring', ring, ...rack ? ['--rack', rack] : []], added); return added(); };
  if (!await eventually('a node can be added', 400, starts, () => last)) judge();
  const node = added();
  if (last.exit !== 0) {
    const answer = await insist(() => ask(site, 'PUT', `/v1/nodes/${node.name}`, {site, ring, address: `${node.address}:7000`, rack: node.rack}));
    check('a node is added by a second call', answer.status === 202, last, answer);
  }
  await eventually('a new node takes replicas', 400, async () => (await shown(node))?.replicas > 0, () => shown(node));
}
const makeRoomFor = node => running('storage').filter(p => p.site === node.site && p.ring === node.ring).length > 3 || addNode(node);
/** No drain may leave a ring on fewer racks. */
async function makeRoomInRackOf(node) {
  const ring = running('storage').filter(p => p.site === node.site && p.ring === node.ring), rack = (await shown(node))?.rack;
  const mates = (await Promise.all(ring.map(p => shown(p)))).filter(it => it?.rack === rack);
  return ring.length > 3 && mates.length > 1 || addNode(node, rack);
}
async function remove(node, seconds) {
  for (const end = clock() + seconds * 1000; ; await sleep(1)) {
    const answer = await ask(node.site, 'DELETE', `/v1/nodes/${node.name}`);
    if (isDefinite(answer) && answer.status !== 409) return check('a removal is taken', [202, 404].includes(answer.status), answer) && removed.add(node.name);
    if (clock() > end) return void say(`${node.name} stays: ${answer.text}`);
  }
}
const waitsFor = async (node, dead) => (await fetch(`${node.url}/readyz`).then(it => it.text(), () => '')).includes(dead.name);
/** With no new faults in its site, only a neighbour that has rebooted, and so cannot vouch for its disk, may keep the node from being removed. An operator's word must then do it. */
async function removeAtLast(node) {
  const others = () => running('storage').filter(p => p.site === node.site && p.name !== node.name);
  spared.add(node.site);
  try {
    await eventually('nodes run again', 120, async () => (await Promise.all(others().map(readyz))).every(Boolean));
    if (await remove(node, 40)) return true;
    const waiting = await Promise.all(others().filter(p => rebooting.has(p.name)).map(p => waitsFor(p, node)));
    if (!check('only a rebooted neighbour that needs the node holds up its removal', waiting.includes(true), node.name)) return false;
    const spares = others().filter(p => p.ring === cluster().catalogRing).flatMap(p => ['--spare', `${new URL(p.url).hostname}:7000`]);
    const {status, stdout, stderr} = await run('node', 'give-up', '--yes', '--config', `${dir}/conf/${of('mover', node.site)[0].name}/config.json`, ...spares);
    say('give-up:', stdout, stderr);
    return check('a node can be given up', status === 0, stderr) && check('a node that is given up is removed', await remove(node, 120), node.name);
  } finally {
    spared.delete(node.site);
  }
}
/** The nodes of one rack, in a site that has three. */
async function anyRack(site) {
  const nodes = ((await ask(site, 'GET', '/v1/nodes')).json.nodes ?? []).filter(it => it.site === site), racks = [...new Set(nodes.map(it => it.rack))], rack = pick(racks);
  return racks.length < 3 ? [] : running('storage').filter(p => nodes.some(it => it.name === p.name && it.rack === rack));
}

const FAULTS = {
  kill: () => on('kill', [anyProcess()], p => restart(p, () => rest(0, 8))),
  pause: () => on('pause', [anyProcess()], p => freeze(p, () => rest(1, pick([4, 16, 30])))),
  'pause-server': () => on('pause', [pick(free('server'))], p => freeze(p, () => rest(1, pick([4, 16])))),
  isolate: () => link('isolate', pick(running('server', 'mover')).name),
  cut: () => link('cut', pick(sites())),
  lag: () => link('lag', pick(running('storage')).ring, pick(['1s', '3s', '10s'])),
  skew: () => { const p = pick(running('storage', 'server', 'mover')), by = pick(['-2h', '-600s', '-30s', '3s', '30s', '600s', '2h']); return on('skew', [`the clock of ${p.name}`, `by ${by}`], async () => {
    await verb('cluster', 'skew', p.name, by);
    await rest(5, 25);
    await verb('cluster', 'skew', p.name, '0s');
  }); },
  reboot: () => on('reboot', [pick(free('storage'))], p => restart(p, () => reboot(p))),
  'crash-site': () => {
    const site = pick(sites()), reboots = chance(0.5);
    return chance(0.5) && on('crash-site', free('storage', 'server').filter(p => p.site === site), (...all) => Promise.all(all.map(p => restart(p, () => reboots && p.role === 'storage' && reboot(p)))));
  },
  'empty-disk': () => onADisk('empty-disk', node => loseDisk(node)),
  'old-disk': () => onADisk('old-disk', async node => {
    await freeze(node, () => spawnSync('cp', ['-a', node.dataDir, `${node.dataDir}.old`]));
    await rest(3, 15);
    await loseDisk(node, `${node.dataDir}.old`);
  }),
};

/** Whole racks are frozen, killed, rebooted, or lose their disks. */
const RACK_FAULTS = {
  async rack() {
    const site = pick(sites()), nodes = await anyRack(site), seconds = between(3, 35), kind = pick(['pause', 'kill', 'reboot', 'empty', 'empty']);
    if (!nodes.length || spared.has(site)) return;
    await on(`${kind}-rack`, [`a disk of ${site}`, ...nodes], () => Promise.all(nodes.map(p => kind === 'pause' ? freeze(p, () => sleep(seconds)) : restart(p, () => {
      if (kind === 'empty') fs.rmSync(p.dataDir, {recursive: true});
      if (kind !== 'kill') reboot(p);
      return sleep(seconds);
    }))));
  },
};

/** One of a replica's files gets a flipped byte or a blank sector, is cut short, or goes. */
function harmAFile(node) {
  const kind = pick(['*.sst', '*.sst', '*.log', 'MANIFEST-*']);
  const file = pick(spawnSync('find', [`${node.dataDir}/replicas`, '-name', kind, '-size', '+1k']).stdout.toString().split('\n').filter(Boolean));
  const overwrite = (at, bytes) => { const fd = fs.openSync(file, 'r+'); fs.writeSync(fd, bytes, 0, bytes.length, at); fs.closeSync(fd); };
  const harms = {flip: at => overwrite(at, Buffer.from([~fs.readFileSync(file)[at]])), blank: at => overwrite(at, Buffer.alloc(512)), cut: at => fs.truncateSync(file, at), remove: () => fs.rmSync(file)};
  const harm = pick(Object.keys(harms));
  try {
    harms[harm](Math.floor(between(0, fs.statSync(file).size - 512)));
    say(harm, file);
  } catch { /* There is none, or a compaction has deleted it. */ }
}
const limited = (processes, limit, value) => on(`limit-${limit}`, processes, async () => {
  const prlimit = (p, ...words) => alive(p) && spawnSync('prlimit', ['--pid', `${now(p).pid}`, ...words]).stdout.toString().trim();
  const usual = processes.map(p => prlimit(p, `--${limit}`, '--output=SOFT', '--noheadings'));
  processes.forEach(p => prlimit(p, `--${limit}=${value}:`));
  await rest(2, 15);
  processes.forEach((p, i) => prlimit(p, `--${limit}=${usual[i]}:`));
  await Promise.all(processes.map(caughtUp));
});
async function votes(node) {
  const metrics = await fetch(`${node.url}/metrics`).then(reply => reply.text()).catch(() => '');
  const gauge = name => Number(metrics.match(new RegExp(`^decant_storage_${name}\\b\\S* (\\S+)`, 'm'))?.[1]);
  return gauge('replicas') > 3 && gauge('replicas') === gauge('replicas_voting');
}
const someOfASite = (...roles) => { const site = pick(sites()); return free(...roles).filter(p => p.site === site && chance(0.6)); };

/** Played only if they are named. `power` needs the disks of lib-power.js. */
const ODD_FAULTS = {
  rot: () => onADisk('rot', async node => {
    if (chance(0.5)) harmAFile(node);
    await dieWithACopy(node);
    await restart(node, () => harmAFile(node));
    await on('read-without', [neighbourOf(node)], p => freeze(p, () => rest(2, 5)));
    // By then a small replica has checked all its files.
    await sleep(35);
    await caughtUp(node);
  }),
  'short-writes': () => limited(someOfASite('storage'), 'fsize', pick([1000, 100e3, 1e6])),
  'no-descriptors': () => limited(someOfASite('storage', 'server', 'mover'), 'nofile', 20),
  'one-way-cut': () => { const from = pick(sites()); return link('cut', from, '--to', pick(sites().filter(it => it !== from))); },
  hold: () => on('hold', [pick(sites())], site => ask(site, 'POST', '/v1/background/hold', {for: pick(['2s', '8s', '15s'])})),
  /** A node misses some fills. The moment that it votes again, a neighbour loses its disk. */
  relay: () => onADisk('relay', async node => {
    await kill(node);
    await rest(5, 12);
    if (chance(0.5)) fs.rmSync(node.dataDir, {recursive: true});
    await Promise.all([restart(node, () => reboot(node)), (async () => {
      for (const end = clock() + 60e3; clock() < end; await sleep(0.05)) {
        if (await votes(node)) return on('empty-disk', [neighbourOf(node)], next => restart(next, () => fs.rmSync(next.dataDir, {recursive: true})));
      }
    })()]);
  }),
  power: () => {
    const site = pick(sites());
    return on('power', [`a disk of ${site}`, ...running('storage', 'server', 'mover').filter(p => p.site === site)], async () => {
      await Promise.all((await require('./lib-power').cutPower([site])).map(p => restart(p, () => {})));
    });
  },
};

const CHANGES = {
  /** Other faults may hit the node while it drains. */
  async drain(node = pick(running('storage'))) {
    await makeRoomInRackOf(node);
    say('drain', node.name);
    const answer = await insist(() => ask(pick(sites()), 'POST', `/v1/nodes/${node.name}/drain`));
    if (!check('a drain is taken beside a spare', answer.status === 202 || taken.size, answer) || answer.status !== 202) return;
    if (!await becomes(node, 'drained')) return;
    while (taken.has(node.name)) await sleep(0.2);
    await on('switch-off', [node], async () => {
      await kill(node);
      fs.rmSync(node.dataDir, {recursive: true});
      check('a drained node can be removed', await remove(node, 60), node.name);
      removed.add(node.name);
    });
  },
  'give-up': () => onADisk('give-up', async node => {
    await makeRoomFor(node);
    await dieWithACopy(node);
    if (!await remove(node, 60) && !await removeAtLast(node)) return restart(node, () => {});
    if (chance(0.5)) await rebuilt(node.site);
    say('returns', node.name, (await command(starting(node))).said);
    await on('read-without', [neighbourOf(node)], p => freeze(p, () => rest(5, 10)));
    await rebuilt(node.site);
  }),
  async 'add-site'() {
    const site = 'sa-east';
    if (sites().includes(site)) return;
    say('add-site');
    const {tables} = (await insist(() => ask(sites()[0], 'GET', '/v1/tables'))).json;
    const ledgerIn = async where => (await Promise.all(tables.map(it => list(where, it.name)))).flat().map(it => it.key).filter(key => key.startsWith('ledger'));
    const before = (await Promise.all(sites().map(ledgerIn))).flat();
    let last;
    if (!await eventually('a site can be added', 400, async () => (last = await tryToAdd(['add-site', site])).exit === 0, () => last)) judge();
    for (const server of of('server', site)) if (!await eventually('a new site serves', 600, async () => (await ask(server, 'GET', '/readyz')).status === 200, async () => (await ask(sites()[0], 'GET', '/v1/sites')).json)) judge();
    useSite(site);
    say('the new site serves');
    const held = new Set(await ledgerIn(site));
    check('a new site holds its tables', before.every(key => held.has(key)), before.filter(key => !held.has(key)));
  },
};

const ODD_CHANGES = {
  /** A node is drained while the others of its site fall silent in quick turns, so that its successors must take over without a neighbour. */
  async 'rough-drain'() {
    const node = pick(running('storage'));
    let isOver = false;
    await Promise.all([CHANGES.drain(node).then(() => isOver = true), (async () => {
      for (; !isOver; await rest(0, 0.25)) await on('blink', [neighbourOf(node)], p => freeze(p, () => rest(0.3, 0.9)));
    })()]);
    say('seats taken over:', spawnSync('grep', ['-rh', 'seat-taken-over', '--include=*.log', `${dir}/logs`]).stdout.toString().split('\n').length - 1);
  },
};

/** Plays those faults, two at once, and those changes, one at a time, until `isOn` ends. None comes again before all have had their turn. */
async function storm(names, isOn) {
  const turns = (kind, acts) => {
    const chosen = Object.keys(acts).filter(name => names.includes(name));
    let dealt = 0;
    return chosen.length && (() => {
      const turn = dealt++, deck = drawingApart(`${kind} deck ${Math.floor(turn / chosen.length)}`, () => shuffled(chosen));
      return drawingApart(`${kind} ${turn}`, () => acts[deck[turn % chosen.length]]());
    });
  };
  const lane = async playNext => {
    for (await rest(2, 10); playNext && isOn(); await rest(0, 6)) {
      const moves = tally.moves;
      await playNext();
      // Faults without a break would keep every move at its first step.
      for (const end = clock() + 15e3; tally.moves === moves && clock() < end;) await sleep(0.2);
    }
  };
  const faults = turns('fault', {...FAULTS, ...RACK_FAULTS, ...ODD_FAULTS}), changes = turns('change', {...CHANGES, ...ODD_CHANGES});
  await Promise.all([faults, faults, changes].map((playNext, i) => drawingApart(`lane ${i}`, () => lane(playNext))));
  for (const p of running('storage', 'server', 'mover')) check('no process ends by itself', alive(p), p.name);
}

module.exports = {storm, FAULTS, CHANGES, verb, freeze, restart, shown, becomes, groups, rebuilt, addNode};
