// cluster: --sites 2 --nodes 6 --racks 3 --replace-after 20s --shared-ring --servers 1 --movers 1 --node-heap 256 --frugal
// As all-calls-in-a-storm, but whole racks fail, and a node that is silent for 20 s is replaced unasked. With FAULTS=rack STEADY=1 no request may fail.
'use strict';
require('../lib-play').play('a-storm-of-racks', ['rack', 'pause', 'cut']);
