// The files of a storage node. Not a case itself.
'use strict';
const {fs, execFileSync, sleep, alive, must, until, start} = require('./lib'), {log, signal, files} = require('./lib-returning-node');

/** Those of the replicas that hold tables: the ids of the catalog's groups begin with zeros. There must be some. */
function tableFiles(node, pattern) {
  const found = files(`${node.dataDir}/replicas`, pattern).filter(file => !file.includes('/replicas/0000000000'));
  must(found.length, `${node.name} has no file like ${pattern}`);
  return found;
}
const remove = paths => paths.forEach(file => fs.rmSync(file));
const stop = async node => { signal(node, 'SIGTERM'); await until(120, 'it does not stop', () => !alive(node)); await sleep(0.5); };
const setAside = node => /replica-set-aside/.test(log(node));
/** Stops it, and starts it again. An opening moves the rows of the write-ahead logs into files. */
const flush = async node => { await stop(node); await start(node); };
/** Stops it, and starts it on a disk of this size. */
async function shrink(node, mebibytes) {
  await stop(node);
  execFileSync('sh', ['-c', `mv "$0" "$0.old" && mkdir "$0" && mount -t tmpfs -o size=${mebibytes}m case "$0" && cp -a "$0.old/." "$0" && rm -r "$0.old"`, node.dataDir]);
  await start(node, 300);
}
module.exports = {tableFiles, remove, stop, flush, shrink, setAside};
