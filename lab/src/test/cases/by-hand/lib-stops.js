// Clients on bare sockets, which know whether a request was sent, around one SIGTERM to the server. They heed no /readyz.
'use strict';
const net = require('node:net');
const {east, token, sleep, now, alive, say, until, table, call, promise} = require('../lib');
const {hostname, port} = new URL(east.url);
// Gives null if it is not let in.
const open = () => new Promise(done => {
  const s = net.connect(+port, hostname, () => done(s)), end = () => { s.gone = true; done(null); };
  s.setNoDelay(true).on('error', e => { s.why = e.code; end(); }).on('end', end).on('close', end).resume();
});
const ask = (s, path) => new Promise(done => {
  let got = '';
  const end = status => { s.off('data', data).off('close', closed); done(status); }, closed = () => end(s.why || 'EOF');
  const data = bytes => {
    const at = (got += bytes).indexOf('\r\n\r\n');
    if (at < 0 || got.length < at + 4 + +(/content-length: (\d+)/i.exec(got)?.[1] ?? 0)) return;
    if (/connection: close/i.test(got)) { s.gone = true; s.destroy(); }
    end(+got.slice(9, 12));
  };
  s.on('data', data).on('close', closed)
    .write(`PUT ${path} HTTP/1.1\r\nHost: h\r\nAuthorization: Bearer ${token}\r\nContent-Type: application/json\r\nContent-Length: 2\r\n\r\n{}`);
});
// `begin` sets clients going, which `put` until `isOver`.
async function stopUnder(begin) {
  const path = await table('t'), failed = [], sent = [];
  await until(60, 'no write', async () => (await call(east, 'PUT', `${path}/docs/warm`, {})).status === 200);
  let over = false, termAt = Infinity;
  const put = s => {
    const at = Date.now(), answer = ask(s, `${path}/docs/k${sent.length}`).then(status => {
      if (status !== 200) failed.push(`${status} sent +${at - termAt} ms, ended +${Date.now() - termAt}`);
    });
    sent.push(answer);
    return answer;
  };
  await begin(put, () => over);
  await sleep(3);
  termAt = Date.now();
  process.kill(now(east).pid, 'SIGTERM');
  await until(90, 'it does not stop', () => !alive(east));
  over = true;
  await Promise.all(sent);
  say(`the stop took ${Date.now() - termAt} ms;`, sent.length, 'requests;', failed.slice(0, 4).join('; '));
  promise(!failed.length, `${failed.length} requests that were sent failed`);
}
module.exports = {open, stopUnder};
