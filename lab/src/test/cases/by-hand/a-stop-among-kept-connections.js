// 4,000 kept connections are used in turn, 150 a second, so requests still arrive when a stopping server's 20 s are over.
// Now and then one of them crosses the close of its idle connection.
// expected to fail
// cluster: --sites 1 --nodes 1 --servers 1 --movers 1 --shared-ring --node-heap 384 --frugal
'use strict';
const {sleep, range, must, probe} = require('../lib');
const {open, stopUnder} = require('./lib-stops');

probe('a-stop-among-kept-connections', () => stopUnder(async (put, isOver) => {
  const pool = [];
  await Promise.all(range(20).map(async () => {
    while (pool.length < 4000) { const s = await open(); must(s, 'not let in'); await put(s); pool.push(s); }
  }));
  (async () => {
    for (let i = 0, began = Date.now(); !isOver(); await sleep(0.004)) for (; i < (Date.now() - began) * 0.15; i++) {
      const s = pool.shift();
      if (s && !s.gone) put(s).then(() => s.gone || pool.push(s));
    }
  })();
}));
