// The cold ring's nodes are upgraded from 555dafc in turn, beside old servers and movers. Each must open by itself, with all documents.
//   site 1: killed in its first catch-up, twice     site 2: killed as the file `upgraded` appears     site 3: killed once it is open (the control)
// ORDER=a,b,c gives those trials to other sites.
'use strict';
const {fs, dir, cluster, of, east, sleep, decant, must, range, alive, now, say, until, table, write, kill, listens, promise, probe} = require('../lib');
const {log, signal, within, missing} = require('../lib-returning-node');
probe('restart-within-the-upgrade', async () => {
  const sites = cluster().sites, servers = sites.map(s => of('server', s)[0]), keys = range(300).map(i => `k${i}`), path = await table('t', 'cold', 2, servers), bad = [];
  await write(path, 'put', keys, () => ({v: 1}), 50);
  await sleep(3);
  const trials = (process.env.ORDER ?? 'in-catch-up,at-its-end,once-open').split(',');
  for (const i of [0, 2, 1]) {
    const [node] = of('storage', sites[i], 'cold'), trial = trials[i], mark = `${node.dataDir}/upgraded`;
    signal(node, 'SIGTERM'); await until(120, 'it does not stop', () => !alive(node)); await sleep(1);
    let skip = log(node).length;
    if (trial === 'in-catch-up') for (const _ of [1, 2]) {
      skip = log(node).length;
      decant('cluster', 'start', node.name);
      for (const end = Date.now() + 150e3; !/answering no reads until/.test(log(node).slice(skip)); await sleep(0.005)) must(Date.now() < end, 'no catch-up');
      await kill(node);
      say(trial, 'killed:', log(node).slice(skip).match(/The disk is \w+/)[0], 'upgraded', fs.existsSync(mark), 'note', fs.existsSync(`${dir}/run/${node.name}/fenced`));
      must(!/Caught up/.test(log(node).slice(skip)), 'too late');
    }
    if (trial === 'at-its-end') {
      decant('cluster', 'start', node.name);
      const {pid} = now(node);
      for (const end = Date.now() + 150e3; !fs.existsSync(mark); await sleep(0.001)) must(Date.now() < end, 'no catch-up');
      process.kill(pid, 'SIGKILL'); await kill(node);
      say(trial, 'killed: note', fs.existsSync(`${dir}/run/${node.name}/fenced`));
    }
    if (trial === 'once-open') {
      const pulse = `${dir}/run/${node.name}/pulse`, stamp = () => fs.existsSync(pulse) && fs.readFileSync(pulse, 'latin1');
      decant('cluster', 'start', node.name);
      for (const end = Date.now() + 150e3; !fs.existsSync(mark); await sleep(0.001)) must(Date.now() < end, 'no catch-up');
      const marked = Date.now(), old = stamp();
      while (stamp() === old && Date.now() < marked + 10e3) await sleep(0.001);
      say('from the file `upgraded` to the first pulse:', Date.now() - marked, 'ms');
      await until(60, 'not open', () => listens(node)); await kill(node);
    }
    skip = log(node).length;
    decant('cluster', 'start', node.name);
    const open = await within(60, () => listens(node));
    say(trial, node.name, open ? 'open' : 'SHUT', log(node).slice(skip).match(/The disk is \w+|Hearing no.*|Catching up: .*/g)?.slice(0, 3));
    if (open) promise(await missing(path, keys, 60, servers[i]) === 0, 'documents are missing'); else bad.push(trial);
    if (open) continue;
    const [mover] = of('mover', sites[i]);
    await kill(mover); decant('cluster', 'start', mover.name);
    say('with a mover of this release:', await within(90, () => listens(node)) ? `open, ${await missing(path, keys, 60, servers[i])} missing` : 'still shut');
  }
  promise(!bad.length, `still shut after 60 s: ${bad}`);
});
