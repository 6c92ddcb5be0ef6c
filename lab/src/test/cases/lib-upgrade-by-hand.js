// What upgrade-by-hand.sh plays. Not a case itself.
'use strict';
const {fs, dir, east, west, spawnSync, must, promise, verdict, noise, call, until, create, write} = require('./lib');
const {earlier, launch, upgrade, traffic, same, answer, contents, move, keys} = require('./lib-upgrade');
const listed = release => JSON.parse(fs.readFileSync(`${dir}/${release}/cluster.json`, 'utf8')).processes;
const those = (release, role) => listed(release).filter(p => p.role === role && p.site !== 'south');
async function run(program, ...args) {
  const command = launch(program, args);
  must(await command.ended === 0, `${args.join(' ')}: ${command.lines.join(' ')}`);
}
const control = (release, p, ...words) => run('bash', '-c', '"$0" "$@" >/dev/null', `${dir}/${release}/hosts/${p.address}/control`, ...words, p.name);
const install = (release, p) => fs.cpSync(`${dir}/${release}/hosts/${p.address}/${p.name}`, `${dir}/conf-${release}/${p.name}`, {recursive: true});
const start = async (release, p, ...flags) => { install(release, p); await control(release, p, 'start', ...flags); };
const ready = p => until(180, `${p.name} is not ready`, async () => (await call(p, 'GET', '/readyz')).status === 200);
const restart = async (from, release, p) => { await control(from, p, 'stop'); await start(release, p); await ready(p); };
const render = lines => {
  fs.writeFileSync(`${dir}/topology.yaml`, `${fs.readFileSync(`${dir}/new.yaml`)}${lines}\n`);
  return run('./decant', 'deploy', 'render', `${dir}/topology.yaml`, '--out', `${dir}/new`);
};
const each = (processes, work) => Promise.all(processes.map(work));

async function earlierInstallation() {
  const nodes = listed('old').filter(p => p.role === 'storage'), services = listed('old').filter(p => p.role !== 'storage');
  await each(nodes, p => start('old', p, '--founding'));
  await each(nodes, p => control('old', p, 'wait'));
  install('old', services[0]);
  await run(`${earlier}/decant`, 'init', '--config', `${dir}/conf-old/${services[0].name}/config.json`);
  await each(services.filter(p => p.site !== 'south'), p => start('old', p));
  await each(those('old', 'server'), ready);
  await each(nodes.filter(p => p.site === 'south'), p => control('old', p, 'stop'));
  await answer(east, 'POST', '/v1/retirements', {sites: ['south']});
  for (const server of [east, west]) await until(180, 'not retired', async () => await stateOf('south', server) === 'retired');
}
const stateOf = async (site, server) => (await answer(server, 'GET', '/v1/sites')).json.sites.find(it => it.name === site).state;

verdict('upgrade-by-hand', async () => {
  await earlierInstallation();
  const table = await create('table', 'hot', 4);
  await write(table, 'put', keys(500), key => ({key, pad: noise(400)}));
  const held = await move(east, table, {placement: 'cold', hold: true}, 'consistent');
  const had = await contents(east, table), clients = await traffic(['east', 'west']);

  const inPlace = spawnSync('./decant', ['deploy', 'render', `${dir}/old.yaml`, '--out', `${dir}/old`], {encoding: 'utf8'});
  promise(inPlace.status !== 0 && inPlace.stderr.includes('upgrade'), `the old folder was rendered over: ${inPlace.stderr}`);
  await render(`retired: [south]\nupgradeFrom: ${dir}/old`);
  const [servers, movers, nodes] = ['server', 'mover', 'storage'].map(role => those('new', role));
  install('new', movers[0]);
  const config = ['--config', `${dir}/conf-new/${movers[0].name}/config.json`];

  let command = upgrade(...config);
  await command.says(/Step 1.*Waiting: node/);
  await each(nodes, p => start('new', p));
  await command.says(/finish or cancel the moves.*table \(consistent, held\)/);
  await answer(east, 'POST', `${table}/moves/${held}/promote`);
  await command.says(/Stop these old movers: east-mover-1, west-mover-1, north-mover-1/);
  await each(movers, p => control('old', p, 'stop'));
  await command.says(/Step 3.*Still old/);
  // Without the old rings, a server would take every table for empty.
  const {storage, ...blind} = JSON.parse(fs.readFileSync(config[1])), listen = blind.listen.replace(/\d+$/, '8099');
  fs.writeFileSync(`${dir}/blind.json`, JSON.stringify({...blind, name: 'blind', listen}));
  const stranger = {url: `https://${listen}`, ...launch('./decant', ['server', '--config', `${dir}/blind.json`])};
  const remains = p => p.site !== 'north', [last, ...others] = servers.filter(remains);
  await each(['east', 'west'], async site => { for (const p of others.filter(it => it.site === site)) await restart('old', 'new', p); });
  await until(120, 'the server without the old rings does not listen', async () => (await call(stranger, 'GET', '/healthz')).status === 200);
  const blindRead = await call(stranger, 'GET', `${table}/docs/k1`);
  promise(blindRead.status === 503, `a server without the old rings answered ${blindRead.status} ${blindRead.text}`);
  stranger.child.kill('SIGKILL');
  const [reserver] = others.filter(it => it.site === last.site), {reservation} = (await answer(reserver, 'POST', `${table}/reservations/absent`)).json;
  same((await answer(last, 'DELETE', `${table}/docs/absent?reservation=${reservation}`)).status, 200, "a new server's reservation on an old one");
  await each(listed('old').filter(p => !remains(p)), p => control('old', p, 'stop'));
  await each(nodes.filter(p => !remains(p)), p => control('new', p, 'stop'));
  await restart('old', 'new', last);
  await command.says(/Step 3.*Waiting/);
  await command.kill();
  command = upgrade(...config, '--retire', 'north', '--yes');
  await command.says(/Start the movers on this release/);
  const late = upgrade(...config, '--go-back');
  promise(await late.ended === 1 && /no way back/.test(late.lines.at(-1)), 'it went back too late');
  await each(movers.filter(remains), p => start('new', p));
  await command.succeeds();

  await each(those('old', 'storage'), p => control('old', p, 'stop'));
  await render(`retired: [north, south]\n${command.lines.at(-1).trim()}`);
  await restart('new', 'new', servers[0]);
  promise(!fs.readFileSync(`${dir}/conf-new/${servers[0].name}/config.json`, 'utf8').includes('contactPoints'), 'the old rings are still rendered');
  await clients.finish();
  await move(east, table, {placement: 'hot', shards: 2, retain: '0s'}, 'purged');
  for (const server of [east, west]) {
    same(await contents(server, table), had, `the table in ${server.site}`);
    for (const site of ['north', 'south']) same(await stateOf(site, server), 'retired', `the retired site ${site}`);
  }
  const broken = spawnSync('grep', ['-rh', 'invariant-broken', `${dir}/logs`], {encoding: 'utf8'}).stdout;
  promise(!broken, broken);
});
