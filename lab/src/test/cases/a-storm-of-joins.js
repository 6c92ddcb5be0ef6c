// cluster: --sites 2 --nodes 3 --shared-ring --servers 1 --movers 1 --node-heap 256 --frugal
// As all-calls-in-a-storm, while seats change hands beside silent neighbours, and disks are lost just as another node has begun to vote.
'use strict';
require('./lib-play').play('a-storm-of-joins', ['relay', 'rough-drain', 'old-disk']);
