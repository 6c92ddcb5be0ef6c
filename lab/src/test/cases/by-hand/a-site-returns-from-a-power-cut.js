// cluster: --sites 2 --nodes 3 --shared-ring --servers 1 --movers 1 --node-heap 384 --frugal
// needs: loop perl
// A site loses its power under writes, three times. Within 30 s of its return it must take a write, and show every one that it had acknowledged.
'use strict';
const {of, east, west, sleep, range, say, noise, call, table, write, starting, command, promise, probe} = require('../lib');
const {install, cutPower} = require('../lib-power'), {missing} = require('../lib-returning-node');

probe('a-site-returns-from-a-power-cut', async () => {
  await install(of('storage'));
  const path = await table('t', 'hot', 16);
  await write(path, 'put', range(10_000).map(i => `k${i}`), () => ({v: noise(2000)}));
  for (const round of range(3)) {
    const keys = [];
    let isOn = true;
    const writers = [east, west].map(async server => {
      for (let i = 0; isOn; i++, await sleep(0.02)) {
        const key = `${server.site}-${round}-${i}`, {status} = await call(server, 'PUT', `${path}/docs/${key}`, {v: noise(1000)});
        if (status === 200 && server === east) keys.push(key);
      }
    });
    await sleep(8);
    const processes = await cutPower([east.site]), acknowledged = [...keys], began = Date.now();
    await Promise.all(processes.map(p => command(starting(p))));
    const lost = await missing(path, acknowledged, 120);
    await write(path, 'put', ['again'], () => ({round}));
    const seconds = (Date.now() - began) / 1000;
    isOn = false;
    await Promise.all(writers);
    say(`it serves after ${seconds} s, and lacks ${lost} of ${acknowledged.length} writes`);
    promise(lost === 0 && acknowledged.length > 0, `${lost} of ${acknowledged.length} acknowledged writes are gone`);
    promise(seconds < 30, `it served after ${seconds} s`);
  }
});
