// Promise: the doctor exits with 1 if a setting of a stock node breaks a promise. A commit log that is compressed, encrypted or written directly
// acknowledges a write that a full disk took only in part. Decant's own node, whose direct writer is patched, must not start with the other two.
// cluster: --sites 1 --nodes 1 --servers 1 --movers 1 --shared-ring --catalog-ring --node-heap 384 --frugal
'use strict';
const {fs, dir, of, east, until, listens, alive, kill, say, must, spawnSync, execFileSync, promise, probe} = require('../lib');
const {launch} = require('../lib-power');
const {makeStock, edit} = require('../lib-stock-ring');

probe('commit-logs-that-ignore-a-short-write', async () => {
  const [node] = of('storage', east.site, 'hot'), keys = `${dir}/keys.jceks`, compression = 'commitlog_compression: [{class_name: LZ4Compressor}]';
  const doctor = () => spawnSync('./decant', ['doctor', '--config', `${dir}/conf/${east.name}/config.json`], {encoding: 'utf8'});
  const configure = line => edit(node, 'cassandra.yaml', yaml => `${yaml.split('\n# tried\n')[0]}\n# tried\n${line}\n`);
  execFileSync('keytool', ['-genseckey', '-alias', 'k', '-keyalg', 'AES', '-keysize', '128', '-storetype', 'JCEKS', '-keystore', keys, '-storepass', 'secret', '-keypass', 'secret'], {stdio: 'ignore'});
  promise(doctor().status === 0, "the doctor fails Decant's own nodes");

  await kill(node);
  configure(compression);
  await launch([node]);
  await until(120, 'the node neither ends nor starts', async () => !alive(node) || await listens(node));
  promise(!alive(node) && fs.readdirSync(`${dir}/logs`).some(log => log.startsWith(node.name) && fs.readFileSync(`${dir}/logs/${log}`, 'utf8').includes('compressed or encrypted commit log')),
    "Decant's own node does not refuse a compressed commit log");

  configure('');
  must((await makeStock('hot')).status === 0, 'the doctor fails the ring');
  for (const line of [compression, 'commitlog_disk_access_mode: auto', 'commitlog_disk_access_mode: direct',
    `transparent_data_encryption_options: {enabled: true, key_alias: k, key_provider: [{class_name: org.apache.cassandra.security.JKSKeyProvider,
      parameters: [{keystore: ${keys}, keystore_password: secret, store_type: JCEKS, key_password: secret}]}]}`]) {
    await kill(node);
    configure(line);
    await launch([node]);
    await until(150, 'the node is not back', () => listens(node));
    const {status, stdout} = doctor(), [setting] = line.split(':');
    say(stdout.split('\n').filter(it => it.includes(setting)).join());
    promise(status === 1 && stdout.includes(setting), `the doctor passes ${line}`);
  }
});
