// release: 321ddb68
// cluster: --sites 2 --nodes 1 --shared-ring --servers 1 --movers 1 --lease 6s --delay 10ms --node-heap 384 --frugal
// The first release with format 3 stores something of every kind, and is killed. This release starts on its folders and configuration,
// in one site as after a reboot. All of it must be there, its backup must restore, and its deadlines must still pass.
'use strict';
const {cluster, of, east, west, must, promise, probe, say, call, create, kill, reboot, decant, starting} = require('./lib');
const {answer} = require('./lib-upgrade'), {within} = require('./lib-returning-node');
const {install, awaitThisRelease, storeEverything} = require('./lib-first-format-3');

probe('format-3-opens-whole', async () => {
  const {processes} = cluster(), brief = `${await create('brief')}/docs/k`, check = await storeEverything();
  // Movers delete what is due, so this deadline is left to the next release.
  await Promise.all(processes.filter(p => p.role === 'mover').map(kill));
  must((await answer(east, 'PUT', `${brief}?ttl=1s`, {})).status === 200, 'no document with a deadline');
  await Promise.all(processes.map(kill));
  say('the earlier release has ended');

  of('storage', west.site).forEach(reboot);
  for (const p of processes) {
    install(p);
    decant(...starting(p));
  }
  for (const p of processes) await awaitThisRelease(p);
  await check();
  promise(await within(240, async () => (await call(east, 'GET', brief)).json.code === 'document-not-found'), 'a deadline was forgotten');
});
