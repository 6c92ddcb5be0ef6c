// Tokens take turns, so that none can shut out another, and a lag slows batches but fails no request.
// The other site's node is slow, so writes pile up for it. First a file is imported in eight parts, as the manual shows. Then a loader of 24 workers,
// which obeys Retry-After, runs beside an application with a token of its own. That sends one batch of 100 puts at a time, through the Python client.
// CONTROL=1 has the same backlog, but one part and one worker.
// cluster: --sites 2 --nodes 1 --shared-ring --servers 1 --movers 1 --node-heap 512
'use strict';
const {fs, dir, of, now, alive, cluster, east, spawn, execFileSync, sleep, must, range, say, call, create, batch, write, decant, until, noise, command, promise, probe} = require('../lib');
const control = Boolean(process.env.CONTROL), PARTS = 8, WORKERS = 24, SECONDS = 45;
const APPLICATION = `
import json, sys, time
from decant import Decant, Op
decant, ends, results = Decant(sys.argv[1], sys.argv[2]), time.time() + ${SECONDS}, []
while time.time() < ends:
    began = time.time()
    error = decant.batch([Op.put("orders", f"k{i}", {}) for i in range(100)])[0].error
    results.append([round(time.time() - began, 1), error and f"{type(error).__name__}: {error}"])
    time.sleep(0.2)
print(json.dumps(results))`;

probe('an-import-shuts-out-other-batches', async () => {
  const tools = execFileSync('client/conformance/tools', {stdio: ['ignore', 'pipe', 'ignore']}).toString().trim();
  const big = await create('big', 'hot', 16), [far] = of('storage', cluster().sites[1]);
  await create('orders', 'hot', 4);
  fs.writeFileSync(`${dir}/old.jsonl`, range(100000).map(id => JSON.stringify({id, text: noise(400)})).join('\n'));
  const token = decant('token', 'create', 'app', '--role', 'writer').trim(), signal = name => alive(far) && process.kill(now(far).pid, name);
  const hasBacklog = async () => (await call(east, 'GET', '/v1/status')).text.includes('to take a backlog');
  let isSlow = true;
  const slowness = (async () => { while (isSlow) { signal('SIGSTOP'); await sleep(1.5); signal('SIGCONT'); await sleep(0.03); } })();
  try {
    await write(big, 'put', range(15000).map(i => `x${i}`), () => ({text: noise(8000)}), 90);
    await until(150, 'no backlog was noticed', hasBacklog);
    say('there is a backlog');
    const imports = await Promise.all(range(control ? 1 : PARTS).map(part =>
      command(['doc', 'import', 'big', `${dir}/old.jsonl`, '--key', 'id', '--part', `${part}/${PARTS}`], {timeout: 35e3})));
    const stopped = imports.filter(it => it.said.includes('(overloaded)'));
    say('imports exited with', imports.map(it => it.exit).join(), '(143 was still going)', stopped[0]?.said.replace(/.*Stopped/, 'Stopped') ?? '');
    range(control ? 1 : WORKERS).forEach(async worker => {
      for (await sleep(worker / WORKERS); isSlow;) {
        const answer = await batch(east, big, 'put', range(1000).map(i => `w${worker}-${i}`), () => ({text: noise(400)}));
        if (answer.status !== 200) await sleep(Number(answer.headers?.['retry-after'] ?? 1) + Math.random() / 10);
      }
    });
    await sleep(5);
    const run = spawn(`${tools}/python/bin/python`, ['-B', '-c', APPLICATION, east.url, token],
      {stdio: ['ignore', 'pipe', 'inherit'], env: {...process.env, PYTHONPATH: 'client/python/src'}});
    let said = '';
    await new Promise(done => run.stdout.on('data', part => said += part).on('close', done));
    must(await hasBacklog(), 'the backlog did not last');
    const batches = JSON.parse(said), failed = batches.filter(([, error]) => error);
    say(`${batches.length} batches, of ${batches.map(([seconds]) => seconds).sort((a, b) => b - a).slice(0, 5)} s at most`);
    promise(!failed.length && !stopped.length,
      `${failed.length} of the application's ${batches.length} batches failed (${failed[0]?.[1]}), and ${stopped.length} of ${imports.length} imports gave up`);
  } finally {
    isSlow = false;
    await slowness;
  }
});
