// cluster: --sites 2 --nodes 3 --racks 3 --shared-ring --servers 2 --movers 1 --node-heap 256 --frugal
// The edges of the calls for machines and sites: bad input, refusals, a write's last copy, and tables that stay in one site.
// PARTS chooses among the parts below, with commas between them.
'use strict';
const {fs, spawnSync, of, sleep, say, range, noise, kill, start, starting, command} = require('./lib');
const {check, ask, insist, read, list, eventually} = require('./lib-record');
const {verb, shown, groups} = require('./lib-storm');
const {east, west, gets, equal, aTable, inACut, repair, move, playParts} = require('./lib-letter');

const {ring} = of('storage')[0];
const members = async () => { const {nodes} = (await ask(east, 'GET', '/v1/nodes')).json; return of('storage').filter(p => nodes.some(it => it.name === p.name && it.state === 'up')); };
const addBeside = async node => verb('cluster', 'add-node', '--site', east, '--ring', ring, '--rack', (await shown(node)).rack);
const putAll = (t, keys) => Promise.all(keys.map(key => gets(200, 'a put', insist(() => t.put(key, {key})))));

const PARTS = {
  async refusals() {
    const [node] = await members(), address = new URL(node.url).host, good = {site: east, ring, address, rack: 'rack1'};
    const names = async () => (await ask(east, 'GET', '/v1/nodes')).json.nodes.map(it => `${it.name} ${it.site} ${it.state}`), before = await names();
    for (const bad of [{site: 'nowhere'}, {site: undefined}, {ring: ''}, {address: ''}, {address: 5}, {address: `${address}0000`}, {address: `${address}/x`}, {rack: 'x'.repeat(5000)}, {rack: 'a\nb'}, {more: 1}]) {
      await gets('4xx', `a node with ${JSON.stringify(bad).slice(0, 40)}`, ask(east, 'PUT', '/v1/nodes/new', {...good, ...bad}));
    }
    for (const name of ['x'.repeat(2000), '%00', '..%2Fx']) await gets('4xx', 'a node with a bad name', ask(east, 'PUT', `/v1/nodes/${name}`, good));
    await gets(409, 'a known node in another site', ask(east, 'PUT', `/v1/nodes/${node.name}`, {...good, site: west}));
    await gets(409, 'a drain with nowhere to go', ask(west, 'POST', `/v1/nodes/${node.name}/drain`));
    for (const tail of ['', '?acceptLoss=true']) await gets(409, 'the removal of a node that is up', ask(east, 'DELETE', `/v1/nodes/${node.name}${tail}`));
    await gets(400, 'acceptLoss=maybe', ask(east, 'DELETE', `/v1/nodes/${node.name}?acceptLoss=maybe`));
    await gets(404, 'a drain of no node', ask(east, 'POST', '/v1/nodes/none/drain'));
    await gets(404, 'the removal of no node', ask(east, 'DELETE', '/v1/nodes/none'));
    for (const tail of ['limit=0', 'cursor=%00', 'x=1']) await gets(400, `groups?${tail}`, ask(east, 'GET', `/v1/groups?${tail}`));
    await inACut(async () => {
      await sleep(20);
      await gets('409|503', 'the removal of a node that is up beyond a cut', ask(west, 'DELETE', `/v1/nodes/${node.name}`));
    });
    await eventually('refusals change nothing', 40, async () => `${await names()}` === `${before}`, names);
  },

  /** Two drains race for one spare node, in a cut. */
  async drains() {
    const t = await aTable(), keys = range(200).map(String), [first, second] = await members();
    await putAll(t, keys);
    await addBeside(first);
    await inACut(async () => {
      const answers = await Promise.all([first, second].map(node => ask(east, 'POST', `/v1/nodes/${node.name}/drain`)));
      say(answers.map(it => it.status));
      await eventually('a drain needs only its own site', 200, async () => (await Promise.all([first, second].map(shown))).some(it => it.state === 'drained'), () => groups(east));
    });
    for (const node of [first, second]) {
      if ((await shown(node)).state !== 'drained') continue;
      equal('a drained node holds nothing', (await groups(east)).filter(it => it.replicas.some(replica => replica.node === node.name)), []);
      await kill(node);
      await gets(202, 'the removal of a drained node', ask(west, 'DELETE', `/v1/nodes/${node.name}`));
    }
    const {nodes} = (await ask(east, 'GET', '/v1/nodes')).json, racksOf = group => new Set(group.replicas.filter(it => it.site === east).map(it => nodes.find(node => node.name === it.node).rack));
    equal('every group is on three racks', (await groups(east)).filter(it => ![0, 3].includes(racksOf(it).size)), []);
    equal('a drain keeps all documents', (await list(east, t.table)).length, keys.length);
  },

  /** Writes are on two nodes alone. One loses its disk, and the other is given up, and returns after the table has moved on. */
  async 'last-copy'() {
    const t = await aTable(), keys = range(200).map(String), [holder, emptied, behind] = await members(), {rack} = await shown(holder);
    await inACut(async () => {
      await kill(behind);
      await putAll(t, keys);
      await Promise.all([holder, emptied].map(kill));
    });
    fs.rmSync(emptied.dataDir, {recursive: true});
    await Promise.all([emptied, behind].map(p => verb(...starting(p))));
    for (const _ of range(3)) {
      await sleep(7);
      await gets('200|503', 'a write whose last holder is dead', t.get(keys[0]));
      await gets('409|503', 'the removal of a last holder', ask(east, 'DELETE', `/v1/nodes/${holder.name}`));
      await gets('409|503', 'the removal of a last holder from afar', ask(west, 'DELETE', `/v1/nodes/${holder.name}`));
    }
    await verb('cluster', 'add-node', '--site', east, '--ring', ring, '--rack', rack);
    for (const site of [east, west]) say('with acceptLoss:', (await ask(site, 'DELETE', `/v1/nodes/${holder.name}?acceptLoss=true`)).text);
    if (await eventually('a site serves once its loss is accepted', 120, async () => (await t.put('later', {})).status === 200, async () => (await ask(west, 'GET', '/v1/nodes')).text)) await move(t, {shards: 16});
    say('it returns:', (await command(starting(holder))).said);
    for (const site of [east, west]) await eventually('a write that only a given-up node had is recovered', 180, async () => (await list(site, t.table)).length >= keys.length, async () => (await list(site, t.table)).length);
  },

  async 'some-sites'() {
    const text = noise(48).replace(/\W/g, ''), heldIn = site => spawnSync('grep', ['-rlF', text, ...of('storage', site).map(p => p.dataDir)]).stdout.toString();
    for (const sites of [[], ['nowhere'], [west, west], west, [5], [null]]) await gets('4xx', `the sites ${JSON.stringify(sites)}`, ask(east, 'PUT', '/v1/placements/bad', {ring, sites}));
    await gets(202, 'a placement in one site', ask(east, 'PUT', '/v1/placements/western', {ring, sites: [west]}));
    await gets(409, 'that placement in other sites', ask(east, 'PUT', '/v1/placements/western', {ring, sites: [east]}));
    const t = await aTable({placement: 'western'}), {version} = await gets(200, 'a put from outside', t.put('k', {text}));
    equal('a put from outside is at the quorum', (await t.get('k', {}, west)).version, version);
    await repair(t);
    equal('no other site stores it', [heldIn(east), Boolean(heldIn(west))], ['', true]);
    await inACut(() => Promise.all([gets(503, 'a get from outside in a cut', t.get('k')), gets(503, 'a put from outside in a cut', t.put('cut', {})), gets(200, 'a put from inside in a cut', t.put('in', {}, {}, west))]));
    for (const placement of ['hot', 'western']) {
      await move(t, {placement});
      for (const site of [east, west]) equal(`a move to ${placement} keeps the version`, (await read(site, t.table, 'k')).version, version);
    }
    for (const name of ['x'.repeat(2000), '%00', 'A%20B']) await gets('4xx', 'a site with a bad name', ask(east, 'PUT', `/v1/sites/${name}`));
  },
};

playParts('machines-to-the-letter', PARTS);
