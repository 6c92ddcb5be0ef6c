# What a moved byte costs on separate machines

## The question

Two sites of the rig moved about 100 MB/s, at 110 µs a row in each, where the roofline is 33. Where does the rest go, and which part of it do clients notice?
One machine cannot say: its network is nearly free, and its nodes share one disk. One site of the rig, 14 machines, is the least that can.
