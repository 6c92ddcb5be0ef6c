// Promise: an acknowledged write becomes readable in every site, and "sites agree up to" is true. In a cut, a site's nodes are killed just as they have moved
// the rows of a write-ahead log into files, and are about to delete that log. An opening brings that about, and strace delivers the kill.
// needs: strace
// cluster: --sites 2 --nodes 3 --servers 1 --movers 1 --shared-ring --node-heap 384 --frugal --delay 10ms
'use strict';
const {fs, spawn, dir, of, east, west, sleep, decant, must, range, alive, say, call, until, table, write, kill, start, promise, probe} = require('./lib');
const {missing} = require('./lib-returning-node'), {tableFiles} = require('./lib-own-files');

probe('kill-after-flush', async () => {
  const path = await table('t', 'hot', 4), keys = range(100).map(i => `k${i}`), nodes = of('storage'), [mover] = of('mover');
  const agreed = async () => Date.parse((await call(west, 'GET', '/v1/status')).json.placements?.find(p => p.name === 'hot').agreedUpTo);
  await until(120, 'the sites are not said to agree', async () => await agreed() > 0);
  decant('cluster', 'cut', east.site);
  await kill(mover);
  await write(path, 'put', keys, key => ({v: `stranded-${key}.`}));
  const written = Date.now();
  await sleep(1);
  await Promise.all(nodes.map(kill));
  await Promise.all(nodes.map(async p => {
    const logs = tableFiles(p, /\.log$/).filter(file => fs.readFileSync(file).includes('stranded-'));
    must(logs.length, `${p.name} has the rows in no log`);
    // It ends once the node has.
    await new Promise(done => spawn('strace', ['-f', '-o', '/dev/null', '-e', 'trace=unlink,unlinkat', '-e', 'inject=unlink,unlinkat:signal=KILL', ...logs.flatMap(file => ['-P', file]),
      './decant', 'cluster', 'start', p.name, '--dir', dir], {stdio: 'ignore', timeout: 180e3, killSignal: 'SIGKILL'}).on('exit', done));
    must(!alive(p) && logs.some(fs.existsSync) && tableFiles(p, /\.sst$/).some(file => fs.readFileSync(file).includes('stranded-')), `${p.name} was not killed after its flush`);
  }));
  await sleep(32); // The link drops what it holds.
  decant('cluster', 'start', mover.name);
  await Promise.all(nodes.map(p => start(p)));
  promise(await missing(path, keys, 60) === 0, 'the writes are not in their own site');
  decant('cluster', 'heal');
  await until(240, 'the sites are never said to agree', async () => await agreed() > written);
  const lost = await missing(path, keys, 60, west);
  say(`the sites are said to agree up to ${((await agreed() - written) / 1000).toFixed(0)} s after the writes`);
  must(lost !== undefined, 'reads fail');
  promise(lost === 0, `${lost} of ${keys.length} acknowledged writes are 404 in ${west.site}, though the sites are said to agree up to a later time`);
});
