// The files of a node of Decant's own store. Not a case itself.
'use strict';
const {fs, sleep, alive, must, until} = require('./lib'), {signal, files} = require('./lib-returning-node');

/** Those of the replicas that hold tables: the ids of the catalog's groups begin with zeros. There must be some. */
function tableFiles(node, pattern) {
  const found = files(`${node.dataDir}/replicas`, pattern).filter(file => !file.includes('/replicas/0000000000'));
  must(found.length, `${node.name} has no file like ${pattern}`);
  return found;
}
const remove = paths => paths.forEach(file => fs.rmSync(file));
const stop = async node => { signal(node, 'SIGTERM'); await until(120, 'it does not stop', () => !alive(node)); await sleep(0.5); };
module.exports = {tableFiles, remove, stop};
