// An earlier release stores something of every kind, and is killed. This release starts on its folders and configuration, in one site
// as after a reboot. The format level must rise, all must be there, the backup must restore, and deadlines must still pass. Not a case itself.
'use strict';
const {cluster, of, east, west, must, promise, probe, say, call, create, kill, reboot, decant, starting} = require('./lib');
const {answer} = require('./lib-upgrade'), {within} = require('./lib-returning-node');
const {install, awaitThisRelease, awaitRise, storeEverything} = require('./lib-first-format-3');

const openWhole = name => probe(name, async () => {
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
  await awaitRise();
  await check();
  promise(await within(240, async () => (await call(east, 'GET', brief)).json.code === 'document-not-found'), 'a deadline was forgotten');
});

module.exports = {openWhole};
