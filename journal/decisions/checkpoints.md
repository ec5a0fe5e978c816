# Checkpoints are streams that end in the present

**The problem.** Disk use and restart time must stay bounded under endless load, and a replica that fell behind needs
a copy. On the main job each write dirties a random page, so at 100,000 sections a second nearly all of BOX's
262,144 pages are dirty within a few seconds. Whatever the method, a checkpoint writes everything.

**Options, weighed on paper.**

| option | trouble |
|---|---|
| Update a page file in place (the starting design) | A torn page needs a double write or full pages in the log. Adds are not idempotent, so each page needs a log position, and our leaders enact decisions ahead of the log. |
| Copy on write | Under random writes it doubles the home's memory for the length of the checkpoint. |
| Write a page out just before it is changed | The same burst, now as a queue in front of the disk. |
| Walk the pages into a new file, and append a patch for each later write to a page already passed | Rewrites clean pages too, and needs room for one more copy of one home. |

**Chosen: the last.** When the walk ends, the file is exactly the state at that moment, so nothing is ever replayed
twice and nothing is overwritten. The same stream is the copy sent to a follower. As it ends in the present, the
leader need not keep its log while the copy runs, which is what usually makes catching up under load fail.

Rewriting clean pages is paid for by the trigger: a home is checkpointed when the log has grown to a multiple of the
data, so checkpoints are a fixed share of all bytes written, whatever the workload.

**A trap on the way.** A group that has lost its majority can hold entries that never commit, and those would pin the
node's one log for ever while the other groups fill it. So the record that names a new checkpoint restates the
group's remaining entries in the same atomic batch.
