// Follows docs/storage.md, "A stock node with an old or empty disk", with the flags and commands that it gives. Not a case itself.
'use strict';
const {fs, execFileSync, dir, of, east, now, alive, sleep, decant, range, say, must, call, until, table, write, kill, listens, start, promise} = require('./lib');
const {edit, makeStock, nodetoolOf} = require('./lib-stock-ring');
const page = fs.readFileSync('docs/storage.md', 'utf8'), host = p => p.cql.split(':')[0], keys = range(20).map(i => `k${i}`);
const starts = p => fs.readFileSync(`${dir}/logs/${p.name}.log`, 'utf8').split('Startup complete').length;

/** One replica misses a write, a second is away, and the third comes back without it. Only the repair can bring it back. */
async function followRecipe(disk) {
  const [returning, holder, behind] = of('storage', east.site, 'hot'), copy = `${dir}/old`;
  const [, , startWith, afterRepair] = page.split('\n').find(line => line.startsWith(`| ${disk} `) && line.includes('-Dcassandra')).split('|');
  const flags = startWith.replace('ADDRESS', host(returning)).match(/-D[^ `]+/g);
  const commands = [...(page.match(/`nodetool repair[^`]*`/) + afterRepair).matchAll(/`nodetool ([^`]*)`/g)].map(found => found[1].split(' '));
  for (const p of [returning, holder, behind]) {
    edit(p, 'cassandra.yaml', yaml => yaml.replace(/seeds:.*/, `seeds: '${host(behind)},${host(holder)}'`));
  }
  must((await makeStock('hot')).status === 0, 'the doctor fails the ring');
  const path = await table('t', 'hot', 4);
  const read = async () => (await Promise.all(keys.map(key => call(east, 'GET', `${path}/docs/${key}`)))).map(answer => answer.status === 200 ? answer.json.n : answer.status);
  const mustNotBeStale = (answers, when) => promise(!answers.some(it => it === 1 || it === 404), `${when}, reads of n=2 gave ${answers}`);

  await write(path, 'put', keys, () => ({n: 1}));
  process.kill(now(returning).pid, 'SIGSTOP');
  execFileSync('cp', ['-a', returning.dataDir, copy]);
  process.kill(now(returning).pid, 'SIGCONT');
  await kill(behind);
  await write(path, 'put', keys, () => ({n: 2}));
  await Promise.all([returning, holder].map(kill));
  fs.rmSync(`${holder.dataDir}/hints`, {recursive: true});
  fs.rmSync(returning.dataDir, {recursive: true});
  if (disk === 'old') fs.renameSync(copy, returning.dataDir);
  await start(behind);

  if (disk === 'empty') {
    edit(returning, 'cassandra.yaml', yaml => yaml.replace(/^auto_bootstrap:.*/m, ''));
    // These shorten its waits, and let it stream while the holder is away.
    edit(returning, 'java.args', args => args.replace(/^-Dcassandra.ring_delay_ms.*\n/m, ''));
    flags.push('-Dcassandra.ring_delay_ms=10000', '-Dcassandra.broadcast_interval_ms=5000', '-Dcassandra.skip_schema_check=true');
  }
  edit(returning, 'java.args', args => [...flags, args].join('\n'));
  const nodetool = await nodetoolOf(returning), before = starts(returning);
  decant('cluster', 'start', returning.name);
  await until(300, 'it did not start', () => starts(returning) > before);
  for (const end = Date.now() + 10e3; Date.now() < end; await sleep(1)) mustNotBeStale(await read(), 'before the repair');
  say('no read was stale before the repair');

  await start(holder);
  await until(90, 'the holder stays down', async () => (await nodetool('status')).match(/^UN /gm)?.length === 3);
  for (const command of commands) {
    await nodetool(...command);
    say('nodetool', ...command);
  }
  if (afterRepair.includes('start it without')) {
    await kill(returning);
    edit(returning, 'java.args', args => args.replace(`${flags.join('\n')}\n`, ''));
    await start(returning);
  }
  promise(alive(returning) && await listens(returning), 'the recipe has left the CQL port shut');
  await kill(holder);
  await until(90, 'reads fail', async () => {
    const answers = await read();
    mustNotBeStale(answers, 'after the recipe');
    return answers.every(it => it === 2);
  });
}

module.exports = {followRecipe};
