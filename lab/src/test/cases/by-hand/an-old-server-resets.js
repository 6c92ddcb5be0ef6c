// A crowd of clients, most of which connect anew for each request. an-old-server-resets.sh brings the cluster.
'use strict';
const {east, sleep, range, decant, until, call, probe} = require('../lib');
const {open, stopUnder} = require('./lib-stops');

probe('an-old-server-resets', async () => {
  for (const _ of range(6)) {
    await stopUnder((put, isOver) => range(60).forEach(async i => {
      for (let s; !isOver(); await sleep(0.1 * Math.random())) {
        if (!s || s.gone) s = await open();
        if (!s) continue;
        await put(s);
        if (i % 3) { s.destroy(); s = null; }
      }
    }));
    await sleep(3); // Until no client of that stop is still trying to connect.
    decant('cluster', 'start', east.name);
    await until(180, 'not ready', async () => (await call(east, 'GET', '/readyz')).status === 200);
  }
});
