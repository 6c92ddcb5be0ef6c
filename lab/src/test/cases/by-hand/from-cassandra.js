// release: 8daf97dd
// cluster: --sites 2 --nodes 1 --shared-ring --servers 2 --movers 1 --lease 6s --delay 10ms --node-heap 384 --frugal
// The whole way from Cassandra: release 0.2.0 stores something of every kind, `decant upgrade` of 0.6.0 takes it over, and every process
// then restarts on this release. Until that upgrade has ended, this release must refuse the folder, the configuration and the catalog.
'use strict';
const {fs, dir, cluster, east, execFileSync, must, promise, probe, say, until, kill, decant, starting} = require('../lib');
const {release, launch} = require('../lib-upgrade'), {history} = require('../lib-history');
const {install, awaitThisRelease} = require('../lib-first-format-3');

async function refuses(why, ...args) {
  const run = launch('./decant', args);
  await until(120, `decant ${args[0]} was not refused`, () => run.exit !== undefined).catch(e => promise(false, e.message));
  promise(run.exit !== 0 && run.lines.some(line => why.test(line) && line.includes('0.6.0')), `decant ${args[0]} ended with ${run.exit}: ${run.lines.at(-1)}`);
  say(run.lines.at(-1));
}

probe('from-cassandra', async () => {
  const [onCassandra, between] = [release('8daf97dd'), release('1827d500')];
  const check = await history((...args) => execFileSync(`${onCassandra}/decant`, [...args, '--dir', dir], {stdio: 'pipe'}));
  const upgrade = () => launch(`${between}/decant`, ['upgrade', '--dir', dir], line => say('upgrade:', line));
  const file = `${dir}/conf/${east.name}/config.json`, config = () => JSON.parse(fs.readFileSync(file));
  await refuses(/is on Cassandra/, 'cluster', 'start', east.name, '--dir', dir);

  const first = upgrade();
  await until(300, 'the upgrade did not come to the servers', () => config().store);
  first.child.kill('SIGKILL');
  await first.ended;
  await refuses(/rings of Cassandra/, 'server', '--config', file);
  const {storage, ...withoutRings} = config();
  fs.writeFileSync(`${dir}/early.json`, JSON.stringify({...withoutRings, name: 'early', listen: withoutRings.listen.replace(/\d+$/, 8081)}));
  for (const role of ['server', 'mover']) await refuses(/has not ended/, role, '--config', `${dir}/early.json`);
  must(await upgrade().ended === 0, 'the upgrade of 0.6.0 failed');

  for (const p of ['storage', 'mover', 'server'].flatMap(role => cluster().processes.filter(it => it.role === role))) {
    await kill(p);
    install(p);
    decant(...starting(p));
    await awaitThisRelease(p);
  }
  await check();
});
