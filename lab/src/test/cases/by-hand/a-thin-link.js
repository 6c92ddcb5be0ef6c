// The sites share a link of KBITS (1,000) each way. A backlog of MEGABYTES (16) must cross it less than twice, and a repair and a move must end.
// With SAME=1 the backlog's own table moves, so that both copies have it. It is timed, and takes three minutes, or twice that.
// cluster: --sites 2 --nodes 3 --shared-ring --servers 1 --movers 1 --node-heap 384 --frugal
'use strict';
const net = require('node:net');
const {fs, dir, cluster, east, west, sleep, must, range, say, noise, call, table, nameOf, write, command, documents, promise, probe} = require('../lib');

const bytesASecond = (process.env.KBITS ?? 1000) * 125, backlog = (process.env.MEGABYTES ?? 16) * 1e6;
const PACKET = 1400, WINDOW = 1 << 16;

/** One direction. Its connections take turns, a packet each. */
function line() {
  const turns = [], self = {carried: 0, relay(from, to) {
    const packets = [];
    const sendOne = () => {
      if (to.destroyed) return 0;
      const packet = packets.shift();
      to.write(packet);
      if (packets.length) turns.push(sendOne);
      if (packets.length * PACKET < WINDOW) from.resume();
      return packet.length;
    };
    from.setNoDelay().on('data', bytes => {
      if (!packets.length) turns.push(sendOne);
      for (let at = 0; at < bytes.length; at += PACKET) packets.push(bytes.subarray(at, at + PACKET));
      if (packets.length * PACKET >= WINDOW) from.pause();
    }).on('error', () => to.destroy()).on('close', () => to.destroy());
  }};
  let paidUntil = Date.now();
  setInterval(() => {
    while (turns.length && paidUntil < Date.now()) {
      const sent = turns.shift()();
      self.carried += sent;
      paidUntil += 1000 * sent / bytesASecond;
    }
    paidUntil = Math.max(paidUntil, Date.now());
  }, 5);
  return self;
}

/** Takes the place of the cluster's own link, and gives the line out of each site. */
async function thinLink() {
  const {linkPid, processes, sites} = cluster(), lines = Object.fromEntries(sites.map(site => [site, line()]));
  must(fs.readFileSync(`/proc/${linkPid}/cmdline`, 'utf8').includes(dir), 'the link does not run');
  process.kill(linkPid, 'SIGKILL');
  await sleep(1);
  for (const node of processes.filter(it => it.role === 'storage')) {
    net.createServer(caller => {
      const callee = net.connect({host: node.address, port: 7000, localAddress: caller.remoteAddress});
      lines[sites.find(it => it !== node.site)].relay(caller, callee);
      lines[node.site].relay(callee, caller);
    }).listen(7001, node.address);
  }
  return lines;
}

probe('a-thin-link', async () => {
  const behind = await table('behind', 'hot', 4), moving = process.env.SAME ? behind : await table('moving', 'hot', 4);
  const most = (process.env.SAME ? 4 : 2) * backlog, out = (await thinLink())[east.site];
  await sleep(5);
  const keys = range(backlog / 7500).map(i => `k${i}`), began = Date.now(), seconds = () => (Date.now() - began) / 1000;
  await write(behind, 'put', keys, () => ({text: noise(10_000)}), 50);
  const {id} = (await call(east, 'POST', `${moving}/moves`, {placement: 'cold', retain: '0s'})).json;
  must(id, 'the move was refused');
  let repair;
  command(['repair', 'start', nameOf(behind), '--wait'], {timeout: 1000 * (60 + most / bytesASecond)}).then(ended => repair = ended);
  for (let step; step !== 'purged' || !repair; await sleep(10)) {
    ({step} = (await call(east, 'GET', `${moving}/moves/${id}`)).json);
    say(`the move is at ${step}, and ${(out.carried / 1e6).toFixed(1)} MB have crossed`);
    promise(out.carried < most && seconds() < 60 + most / bytesASecond, `the move or the repair has not ended after ${seconds()} s and ${out.carried} bytes`);
  }
  promise(repair.exit === 0, `the repair failed: ${repair.said}`);
  promise(Object.keys(await documents(behind, west)).length === keys.length, 'documents are missing');
});
