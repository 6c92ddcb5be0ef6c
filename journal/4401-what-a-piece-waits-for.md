# What a piece of a fill waits for

**The question, which one machine cannot answer.** On the rig a batch ran at 37 MB/s with idle cores, and a larger budget hardly helped ([4361](4361-where-the-time-goes-after-the-first-changes.md)). There every wake-up, call and sync takes milliseconds. In which stages do pieces wait on those machines, do the changes below remove that, and what binds then? Two sites are the least in which one waits for another.
