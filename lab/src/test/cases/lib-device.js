// A disk with a volatile cache, which can tear writes, fail them, take 40 ms for each request, or leave reads unanswered. Not a case itself. Needs root and /dev/fuse.
// It is one file, served through FUSE by a process of its own. Sectors of 512 bytes are written whole, and in any order until a flush has ended.
'use strict';
const fs = require('node:fs'), {fork, execFileSync} = require('node:child_process');
const SECTOR = 512, EIO = 5, ENOSYS = 38;
const OP = {FORGET: 2, GETATTR: 3, OPEN: 14, READ: 15, WRITE: 16, STATFS: 17, RELEASE: 18, FSYNC: 20, FLUSH: 25, INIT: 26, INTERRUPT: 36};

function serve(image, at) {
  const kernel = fs.openSync('/dev/fuse', 'r+'), disk = fs.openSync(image, 'r+'), {size} = fs.fstatSync(disk), request = Buffer.alloc(2 << 20);
  execFileSync('mount', ['-i', '-t', 'fuse', '-o', 'fd=3,rootmode=100600,user_id=0,group_id=0', 'device', at], {stdio: ['ignore', 'inherit', 'inherit', kernel]});
  const unflushed = new Map(), held = [], any = list => list[Math.floor(Math.random() * list.length)];
  let mode = 'sound';
  const read = (offset, bytes) => { const into = Buffer.alloc(bytes); return into.subarray(0, fs.readSync(disk, into, 0, bytes, offset)); };
  const loseCache = () => { unflushed.forEach((versions, offset) => fs.writeSync(disk, any(versions), 0, SECTOR, offset)); unflushed.clear(); };
  function handle(message) {
    const op = message.readUInt32LE(4), body = message.subarray(40), out = Buffer.alloc(104);
    const reply = (bytes = Buffer.alloc(0), error = 0) => {
      const header = Buffer.alloc(16);
      header.writeUInt32LE(16 + bytes.length); header.writeInt32LE(-error, 4); message.copy(header, 8, 8, 16);
      try { fs.writeSync(kernel, Buffer.concat([header, bytes])); } catch { /* the caller is gone */ }
    };
    const isIo = [OP.READ, OP.WRITE, OP.FSYNC].includes(op), offset = isIo && op !== OP.FSYNC && Number(body.readBigUInt64LE(8));
    if (op === OP.FSYNC && mode === 'tear' && unflushed.size > 8) { process.send(unflushed.size); loseCache(); mode = 'off'; }
    if (isIo && mode === 'dead') loseCache();
    if (isIo && mode === 'off' || op === OP.READ && mode === 'deaf') return held.push(message);
    if (isIo && mode === 'dead' || op === OP.WRITE && mode === 'failing') return reply(undefined, EIO);
    if (op === OP.WRITE && mode === 'fail-once') { mode = 'sound'; return reply(undefined, EIO); }
    if (op === OP.FSYNC && mode === 'fail-a-flush') { mode = 'sound'; loseCache(); return reply(undefined, EIO); }
    switch (op) {
      case OP.INIT: out.writeUInt32LE(7); out.writeUInt32LE(26, 4); out.writeUInt32LE(1 << 5, 12); out.writeUInt32LE(128 << 10, 20); return reply(out.subarray(0, 64));
      case OP.GETATTR: out.writeBigUInt64LE(1n, 16); out.writeBigUInt64LE(BigInt(size), 24); out.writeUInt32LE(0o100600, 76); out.writeUInt32LE(1, 80); return reply(out);
      case OP.OPEN: out.writeUInt32LE(1, 8); return reply(out.subarray(0, 16)); // Past the page cache.
      case OP.STATFS: return reply(out.subarray(0, 80));
      case OP.READ: return reply(read(offset, body.readUInt32LE(16)));
      case OP.WRITE: {
        const bytes = body.subarray(40), old = read(offset, bytes.length);
        for (let i = 0; i < bytes.length; i += SECTOR) unflushed.set(offset + i, [...unflushed.get(offset + i) ?? [old.subarray(i, i + SECTOR)], bytes.subarray(i, i + SECTOR)]);
        fs.writeSync(disk, bytes, 0, bytes.length, offset);
        out.writeUInt32LE(bytes.length);
        return reply(out.subarray(0, 8));
      }
      case OP.FSYNC: unflushed.clear(); return reply();
      case OP.RELEASE: case OP.FLUSH: return reply();
      case OP.FORGET: case OP.INTERRUPT: return;
      default: return reply(undefined, ENOSYS);
    }
  }
  const next = () => fs.read(kernel, request, 0, request.length, null, (error, bytes) => {
    if (error?.code === 'ENODEV') process.exit(0);
    if (!error) handle(Buffer.from(request.subarray(0, bytes)));
    if (mode === 'slow') setTimeout(next, 40); else next();
  });
  next();
  process.on('message', to => { mode = to; held.splice(0).forEach(handle); });
  // It serves on until it is unmounted.
  process.on('disconnect', () => { mode = mode === 'off' ? 'dead' : 'sound'; held.splice(0).forEach(handle); });
  process.send(0);
}

/** Serves the image as the file `at`. `tear` gives, with the number of sectors at stake, once the power has gone in the midst of a flush. */
async function device(image, at) {
  fs.closeSync(fs.openSync(at, 'a'));
  const child = fork(__filename, [image, at], {stdio: ['ignore', 'ignore', 'ignore', 'ipc']});
  const told = () => new Promise((done, fail) => child.once('message', done).once('exit', () => fail(new Error('the device has ended'))));
  await told();
  return {set: mode => child.send(mode), tear: () => (child.send('tear'), told())};
}
if (require.main === module) serve(...process.argv.slice(2));
module.exports = {device};
