---
status: fixed
---
# upgrade-after-large-free: the upgrade from 0.1.0 zeroed live pages (fixed)

**Found by** a model testing stored data.

**How it showed.** Under 0.1.0 a section freed 160 MiB and wrote a new block. After the upgrade to 0.2.0, confirmed words read 0, and the home halted.

**Cause.** A checkpoint lists the zeroing that is still to do as stretches of *places*: a slot's number times a constant, plus a page. 0.2.0 doubled that constant with the largest space. So it zeroed slot s/2 for slot s, and left the freed pages their bytes. A slot that had moved away is noted in the same way.

**Options.**

- Put the old constant back. That repeats the loss on 0.2.0's directories, and in its copies during a rolling upgrade.
- Take the reading that fits its slot better. That is a guess.
- Note the old checkpoints when their directory is first opened. That misses those that 0.2.0 has opened already, and copies from its nodes.
- Read each stretch both ways, and zero only what the rest of the state proves dead. That is the fix, since it needs nothing but the stream.

**Fix.** [unscaled.rs](../../crates/core/server/src/home/unscaled.rs) has the two facts that it rests on. The constant is now fixed, and a stream that has stretches states it, where 0.2.0 ignores it.
One case cannot be told: a slot that came back to a home while its old pages were still being dropped. Such a checkpoint counts as damaged, so a peer refills it, and the log names the backup.

What 0.2.0 has already zeroed and checkpointed is gone. The changelog says how to tell, and what to do.

**Cost.** One walk of the stretches' pages, when an earlier release's checkpoint is loaded.

**Tests.** `unscaled::tests` stops a home at 300 seeded moments of writes, frees, moves and chores, and compares every page on both scales. The case `upgrade-amid-frees` kills real builds of both releases after a large free, and compares every byte of the space. `upgrade-under-load` upgrades a real 0.2.0, and goes back.
