// release: 8daf97dd
// cluster: --sites 3 --nodes 1 --shared-ring --catalog-ring --servers 2 --movers 1 --lease 6s --delay 40ms --node-heap 384 --frugal
// The tables and the catalog are on Cassandra's own daemon. They are upgraded under checked traffic, and a site is lost for good
// while they are copied. The upgrade must wait for it, say so, and end once it is retired.
'use strict';
const {fs, dir, cluster, of, east, west, execFileSync, spawnSync, must, promise, probe, noise, call, until, create, write, kill, decant} = require('./lib');
const {earlier, upgrade, traffic, same, answer, contents, move, keys} = require('./lib-upgrade');
const edit = (p, file, change) => fs.writeFileSync(`${dir}/conf/${p.name}/${file}`, change(fs.readFileSync(`${dir}/conf/${p.name}/${file}`, 'utf8')));
const start = p => execFileSync(`${earlier}/decant`, ['cluster', 'start', p.name, '--dir', dir], {stdio: 'pipe'});
const takesCql = p => new Promise(done => { const socket = require('node:net').connect(9042, p.address, () => { socket.destroy(); done(true); }).on('error', () => done(false)); });

/** Starts every node again without Decant's jar, with the settings that the earlier release asked of a stock ring. */
async function makeStock() {
  const {processes, catalogRing} = cluster(), nodes = processes.filter(p => p.role === 'storage'), services = processes.filter(p => p.role !== 'storage');
  await Promise.all(processes.map(kill));
  for (const p of nodes) {
    const conf = `${dir}/conf/${p.name}`;
    fs.writeFileSync(`${conf}/logback.xml`, '<configuration><appender name="out" class="ch.qos.logback.core.ConsoleAppender"><encoder><pattern>%d %level %logger{0} %msg%n</pattern></encoder></appender>'
      + '<root level="INFO"><appender-ref ref="out"/></root></configuration>');
    edit(p, 'java.args', args => [`-Dcassandra.config=file://${conf}/cassandra.yaml`, `-Dcassandra-rackdc.properties=file://${conf}/cassandra-rackdc.properties`,
      `-Dlogback.configurationFile=${conf}/logback.xml`, `-Dcassandra.triggers_dir=${conf}`, '-Dcassandra-foreground=true', '-Dcassandra.skip_wait_for_gossip_to_settle=0',
      args.replace(/:[^:\n]*decant-node[^:\n]*/, '').replace(/dev\.decant\.node\.NodeMain[^]*/, 'org.apache.cassandra.service.CassandraDaemon\n')].join('\n'));
    edit(p, 'cassandra.yaml', yaml => yaml.replace(/^endpoint_snitch:.*/m, 'endpoint_snitch: GossipingPropertyFileSnitch').replace(/^local_read_size_fail_threshold:.*/m,
      p.ring === catalogRing ? '' : '$&\ncoordinator_read_size_fail_threshold: 4MiB\nread_thresholds_enabled: true'));
    start(p);
  }
  for (const p of nodes) await until(240, `${p.name} did not start`, () => takesCql(p));
  for (const p of services) {
    edit(p, 'config.json', text => { const config = JSON.parse(text); Object.values(config.storage.rings).forEach(ring => ring.bulk = null); return JSON.stringify(config); });
    start(p);
  }
  for (const p of services.filter(it => it.role === 'server')) await until(120, 'a server is not ready', async () => (await call(p, 'GET', '/readyz')).status === 200);
}

probe('upgrade-from-stock-rings', async () => {
  const lost = cluster().sites[2];
  await makeStock();
  const large = await create('large', 'cold', 2);
  await write(large, 'put', keys(12), () => ({pad: noise(1e6)}), 1);
  const had = await contents(east, large), clients = await traffic([east.site, west.site]);
  await answer(east, 'PUT', '/v1/background', {maxBytesPerSecond: 20e3});

  const run = upgrade('--dir', dir);
  await run.says(/Step 5.*Copying the tables/);
  decant('cluster', 'cut', lost);
  await answer(east, 'PUT', '/v1/background', {});
  await run.says(/Step 5.*waiting for table /);
  must((await answer(east, 'POST', '/v1/retirements', {sites: [lost]})).status < 300, 'no retirement');
  await run.succeeds();

  promise(of('storage').every(p => !p.cql), 'old nodes are listed');
  await clients.finish();
  await move(east, large, {placement: 'hot', retain: '0s'}, 'purged');
  for (const server of [east, west]) same(await contents(server, large), had, `the large documents in ${server.site}`);
  const broken = spawnSync('grep', ['-rh', 'invariant-broken', `${dir}/logs`], {encoding: 'utf8'}).stdout;
  promise(!broken, broken);
});
