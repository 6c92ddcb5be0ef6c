// cluster: --sites 2 --nodes 3 --shared-ring --servers 1 --movers 1 --node-heap 256 --frugal
// needs: prlimit
// As all-calls-in-a-storm, while files rot, writes are cut short, processes run out of descriptors, links fail one way, and background work is held.
'use strict';
require('./lib-play').play('a-storm-of-bad-disks', ['rot', 'short-writes', 'no-descriptors', 'one-way-cut', 'hold', 'kill', 'reboot']);
