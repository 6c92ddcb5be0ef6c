// Shared by the cases about lost and retired sites, and their nodes' disks. Not a case itself.
'use strict';
const {fs, spawnSync, dir, cluster, of, east, sleep, decant, call, until, kill, listens, reboot, starting} = require('./lib'), {signal} = require('./lib-returning-node');

const lose = site => Promise.all(cluster().processes.filter(p => p.site === site).map(kill));
const stateOf = async (site, server = east) => (await call(server, 'GET', '/v1/sites')).json.sites?.find(it => it.name === site).state;

/** Orders it at the first of the servers, and waits until all of them show it. */
async function retire(site, servers = [east]) {
  await until(120, 'the retirement was refused', async () => (await call(servers[0], 'POST', '/v1/retirements', {sites: [site]})).status === 202);
  for (const server of servers) await until(180, `${site} was not retired`, async () => await stateOf(site, server) === 'retired');
}

/**
 * `begin` makes a site's mover fence, and `interrupt` comes when the site's catalog node has noted that fence.
 * The site's other node is paused meanwhile, so the mover has a lease yet to wait out.
 */
async function interruptFence(site, begin, interrupt) {
  const [catalog] = of('storage', site, cluster().catalogRing), [other] = of('storage', site, 'hot');
  const note = () => fs.readFileSync(`${catalog.dataDir}/note`), before = note();
  signal(other, 'SIGSTOP');
  try {
    await begin();
    await until(120, 'no fence', () => !note().equals(before));
    await interrupt();
  } finally { signal(other, 'SIGCONT'); }
}

/** Kills a node, whose next start is then on a new machine with an empty disk. */
async function replace(node) {
  await kill(node);
  fs.rmSync(node.dataDir, {recursive: true});
  reboot(node);
}

/** Copies a dead node's disk. The function that it gives puts the copy back, for a start after a reboot. */
function keepDisk(node) {
  fs.cpSync(node.dataDir, `${node.dataDir}.old`, {recursive: true, preserveTimestamps: true});
  return () => {
    fs.rmSync(node.dataDir, {recursive: true});
    fs.renameSync(`${node.dataDir}.old`, node.dataDir);
    reboot(node);
  };
}

/** Starts dead nodes together, as each may need the others before it votes. `goOn` has an operator spare them the silent ones. */
async function startAll(nodes, {goOn} = {}) {
  nodes.forEach(node => decant(...starting(node)));
  for (const node of nodes) {
    await until(300, `${node.name} did not come back`, async () => {
      if (goOn && !await listens(node)) await sleep(5).then(() => nodes.forEach(tellToGoOn));
      return listens(node);
    });
  }
}
const tellToGoOn = node => spawnSync('./decant', ['node', 'go-on', '--config', `${dir}/conf/${node.name}/node.json`]);

/** The files of a node's replicas whose names match, each with its size. */
const filesOf = (node, pattern) => fs.readdirSync(node.dataDir, {recursive: true}).filter(name => pattern.test(name))
  .map(name => ({name, bytes: fs.statSync(`${node.dataDir}/${name}`, {throwIfNoEntry: false})?.size ?? 0}));

/** Those of the texts that are in the node's write-ahead logs. A flush may remove a log at any moment. */
function loggedOf(node, texts) {
  const read = name => { try { return fs.readFileSync(`${node.dataDir}/${name}`); } catch { return ''; } };
  const logs = filesOf(node, /\.log$/).map(({name}) => read(name));
  return texts.filter(text => logs.some(bytes => bytes.includes(text)));
}
const hasLogged = (node, texts) => loggedOf(node, texts).length === texts.length;
/** A block of the log may end within a text, so a document has it twice. */
const traceable = text => ({first: text, second: text});

module.exports = {lose, stateOf, retire, interruptFence, replace, keepDisk, startAll, filesOf, loggedOf, hasLogged, traceable};
