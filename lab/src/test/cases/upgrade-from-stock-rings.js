// release: 8daf97dd
// cluster: --sites 3 --nodes 1 --shared-ring --catalog-ring --servers 2 --movers 1 --lease 6s --delay 40ms --node-heap 384 --frugal
// The tables and the catalog are on Cassandra's own daemon. They are upgraded under checked traffic, and a site is lost for good
// while they are copied. The upgrade must wait for it, say so, and go on once it is retired and fenced by hand. One row has a wrong checksum, and must
// stop its table's copy until a client replaces it.
'use strict';
const {fs, crypto, say, dir, cluster, of, east, west, execFileSync, spawnSync, must, promise, probe, noise, call, until, create, write, kill, decant} = require('./lib');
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

/** Runs one statement at every replica, in version 4 of Cassandra's protocol. */
const cql = (node, statement) => new Promise((done, fail) => {
  const sized = (bytes, body) => { const size = Buffer.alloc(bytes); size.writeUIntBE(body.length, 0, bytes); return Buffer.concat([size, Buffer.from(body)]); };
  const frame = (opcode, ...parts) => Buffer.concat([Buffer.from([4, 0, 0, 0, opcode]), sized(4, Buffer.concat(parts))]);
  const socket = require('node:net').connect(9042, node.address).on('error', fail).on('data', reply => {
    if (reply[4] === 2) return socket.write(frame(7, sized(4, statement), Buffer.from([0, 5, 0])));
    socket.destroy();
    return reply[4] === 8 ? done() : fail(new Error(reply.toString()));
  });
  socket.write(frame(1, Buffer.from([0, 1]), sized(2, 'CQL_VERSION'), sized(2, '3.0.0')));
});

async function damagedDocument() {
  const path = await create('damaged'), hash = crypto.createHash('sha256').update('k').digest().readBigUInt64BE() >> 2n, {id} = (await answer(east, 'GET', path)).json.primary;
  const insert = `INSERT INTO decant_hot.rows (storage, shard, hash, key, cell) VALUES (0x${id}, 0, ${hash}, 'k', 0x${'01'.repeat(13)}7b7d)`;
  await until(60, 'no damaged row', () => cql(of('storage', east.site, 'hot')[0], insert).then(() => true, e => say(e.message)));
  return `${path}/docs/k`;
}

probe('upgrade-from-stock-rings', async () => {
  const lost = cluster().sites[2];
  await makeStock();
  const large = await create('large', 'cold', 2);
  await write(large, 'put', keys(12), () => ({pad: noise(1e6)}), 1);
  const damaged = await damagedDocument(), had = await contents(east, large), clients = await traffic([east.site, west.site]);
  await answer(east, 'PUT', '/v1/background', {maxBytesPerSecond: 20e3});

  const run = upgrade('--dir', dir);
  await run.says(/Step 5.*Copying the tables/);
  decant('cluster', 'cut', lost);
  await answer(east, 'PUT', '/v1/background', {});
  await run.says(/Step 5.*waiting for table /);
  must((await answer(east, 'POST', '/v1/retirements', {sites: [lost]})).status < 300, 'no retirement');
  // Decant cannot fence a stock ring. The cut stands for the operator's firewall.
  for (const fenced = new Set(); fenced.size < 2;) {
    const [, ring, statements] = (await run.says(/you to fence stock ring/)).match(/stock ring (\S+)\. .*Only then run: (.*);$/);
    if (fenced.has(ring)) continue;
    same((await answer(east, 'GET', '/v1/sites')).json.sites.find(it => it.name === lost).state, 'retiring', 'a site that a ring is still open to');
    for (const statement of statements.split('; ')) await cql(of('storage', east.site, ring).find(p => p.cql), statement);
    fenced.add(ring);
  }
  await run.says(/Step 5.*waiting for table damaged: .*checksum/);
  same((await call(east, 'GET', damaged)).json.code, 'corrupt-document', 'a damaged document');
  await answer(west, 'PUT', damaged, {n: 1});
  await run.succeeds();
  same((await answer(east, 'GET', damaged)).json, {n: 1}, 'the document that replaced it');

  promise(of('storage').every(p => !p.cql), 'old nodes are listed');
  await clients.finish();
  await move(east, large, {placement: 'hot', retain: '0s'}, 'purged');
  for (const server of [east, west]) same(await contents(server, large), had, `the large documents in ${server.site}`);
  const broken = spawnSync('grep', ['-rh', 'invariant-broken', `${dir}/logs`], {encoding: 'utf8'}).stdout;
  promise(!broken, broken);
});
