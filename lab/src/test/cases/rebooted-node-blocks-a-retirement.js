// cluster: --sites 2 --nodes 1 --servers 1 --movers 1 --node-heap 384 --frugal
// The promise: a lost site is retired in seconds, and moves go on. A node that is its ring's only one in the remaining site reboots,
// and waits for the lost site. The retirement must not wait for that node in turn.
'use strict';
const {cluster, of, east, west, decant, must, call, until, table, kill, listens, probe, promise} = require('./lib');
const {log, within} = require('./lib-returning-node');

probe('rebooted-node-blocks-a-retirement', async () => {
  const [node] = of('storage', east.site, 'cold'), path = await table('t');
  await Promise.all([node, ...cluster().processes.filter(p => p.site === west.site)].map(kill));
  const skip = log(node).length;
  decant('cluster', 'start', node.name, '--rebooted');
  await until(120, 'the node did not start', () => log(node).slice(skip).includes('"started"'));
  must((await call(east, 'POST', `${path}/moves`, {shards: 4, retain: '0s'})).status === 202, 'the move was refused');
  await until(90, 'the retirement was refused', async () => (await call(east, 'POST', '/v1/retirements', {sites: [west.site]})).status < 300);
  const state = async () => (await call(east, 'GET', '/v1/sites')).json.sites?.find(it => it.name === west.site).state;
  const ended = await within(150, async () => await state() === 'retired' && (await call(east, 'GET', path)).json.primary?.shards === 4 && await listens(node));
  promise(ended, `after 150 s the site is "${await state()}". The node: ${log(node).match(/"waitingFor":.*/g)?.pop()}`);
});
