// An application patches one key of a table twice a second. `doc import` fills that table, and its server loses its storage for a moment, so some ops
// get 503. The import sends them again with their old reservations, gets 412 reservation-overtaken for that key, and stops with exit 1.
// Expected: it reserves again and ends, as the 412 says that no try has taken effect. On f28e0940 it ended with 0.
// CONTROL=1 patches a key that is not in the file.
// cluster: --sites 1 --nodes 1 --shared-ring --servers 2 --movers 1 --node-heap 256 --frugal
'use strict';
const {fs, dir, http, of, token, spawn, decant, say, must, sleep, range, call, table, nameOf, promise, probe} = require('../lib');
probe('an-import-stops-at-an-overtaken-retry', async () => {
  const [first, second] = of('server'), path = await table('t'), busy = `${path}/docs/${process.env.CONTROL ? 'other' : 'k0'}`;
  await call(second, 'PUT', busy, {}); must((await call(second, 'PATCH', busy, {n: 0})).status === 200, 'no patch');
  let hasFailed = false, n = 0;
  // A balancer, which changes nothing. It gives the first batch of writes to the server that has just been isolated, and all else to the other.
  const proxy = http.createServer((request, reply) => { const parts = []; request.on('data', it => parts.push(it)).on('end', () => {
    const body = Buffer.concat(parts), isFirst = !hasFailed && /"reservation"/.test(body);
    if (isFirst) { hasFailed = true; decant('cluster', 'isolate', first.name); }
    http.request((isFirst ? first : second).url + request.url, {method: request.method, headers: request.headers, agent: false}, it => {
      if (/"reservation"/.test(body)) it.once('data', part => say(it.statusCode, `${part}`.slice(0, 150)));
      it.pipe(reply.writeHead(it.statusCode, it.headers));
    }).on('error', () => request.socket.destroy()).end(body);
  }); });
  await new Promise(done => proxy.listen(0, '127.0.0.1', done));
  setInterval(() => call(second, 'PATCH', busy, {n: ++n}), 500);
  fs.writeFileSync(`${dir}/in.jsonl`, '{"id":"k0"}\n');
  let said = '';
  const run = spawn('./decant', ['doc', 'import', nameOf(path), `${dir}/in.jsonl`, '--key', 'id', '--url', `http://127.0.0.1:${proxy.address().port}`], {env: {...process.env, DECANT_TOKEN: token}});
  for (const stream of [run.stdout, run.stderr]) stream.on('data', part => said += part);
  const exit = await new Promise(done => run.on('close', done));
  decant('cluster', 'heal');
  must(hasFailed, `the import did not write: ${said}`);
  promise(exit === 0, `the import ended with ${exit}: ${said.replaceAll('\n', ' ')}`);
});
