# Upgrades under a running job

## The problem
The greeting demanded equal wire versions, and that number had been raised 40 times. So nearly every upgrade stopped the job.
`restart` also ran whatever file it found. With a missing or incompatible one it dropped the first node, and then waited for good.

## One level for the cluster
| option | why not, or why |
|---|---|
| Negotiate a version on each link | Gateways forward envelopes unread, and a leader's entry reaches every follower's disk as it is. The sender does not know all its readers. |
| A self-describing encoding, such as protobuf | It hides new fields from an old reader, but that replica would then apply a command differently, and its hash would differ. The five flat messages would also pay for tags. |
| **One level in the root's view** | Chosen. It costs a section nothing: two bytes are compared in each round. |

None of the first two was built, so those are arguments and not measurements.

## Two steps
The first design raised the level in one entry, once the view showed that every node and program spoke it. That needed their levels in the stored view, and rules for a join or a start that races with the raise.
It also had a hole: a node can log a home's entry of the new level before its view shows the raise, and an older release would then open that directory.

So the order only makes the level *required*. Each node notes that and closes its links to older releases, and the root has it *written* once all have reported. The greeting does all the enforcing, and the command's checks are a courtesy.
The model confirms the hole: without the wait, it finds an older release on a directory with the new level. The model was written after the code, and changed nothing in it.

- **Closing every link,** as a new history does, would have been less code. It would also start elections in every group.
- **Serving older programs after the finish** would keep each old message alive in gateways and executors. An operator can just as well put the finish off until the job ends.
- **Level 0 for data of 0.1** would have exercised the automatic raise for real. It would also have added two changes to every founding, and shifted every seed of the simulator. Level 1 is stored as zero instead.
- **The view gains fields** behind a marker that is left out while they have their defaults. Old checkpoints decode as they are, and their hashes stay.

## The trial before a restart
Asking the new file for `--version` would miss a flag that it no longer takes, and a cluster file that was replaced. So it gets the node's own start line, checks the directory's name and note, and greets the running node.
It must print one fixed line, since `/bin/true` also exits with 0. It runs at each of the three duties of a restart: the first lets all nodes refuse at once, and the last narrows the time in which the file can change.

It does not replay the log, which would double the node's memory. Restarts that a node decides on by itself are not rehearsed, since it cannot go on anyway.

From a shell, with the real 0.1: its `restart` onto this release drops the first node, as expected, and one stop from there gives a healthy cluster with a verified job. This release refuses to restart onto 0.1.

## The second build
A release that differs only in its number would pass whatever the code did. With the feature `next-level`, each message and each log entry has a byte that this release cannot decode, and two tests show that it cannot.
The hooks use `cfg!`, so they are always compiled and cannot rot.

## Under the main job
`bench/upgrade` goes to the next release, back and on again, and finishes. That is 15 restarts of nodes, within a job of 60 s. Five nodes and 64 threads shared three cores of a busy machine, with 256 MiB of data.

| run | the upgrades took | p99 | longest section | longest stall | verified |
|---|---|---|---|---|---|
| 1 | 35 s | 54 ms | 226 ms | 114 ms | yes |
| 2 | 37 s | 52 ms | 208 ms | 107 ms | yes |
| 3 | 35 s | 50 ms | 199 ms | 112 ms | yes |

At `67b018e8`, in a job of 45 s, the upgrades took 38 s, the p99 was 46 ms and the longest section 184 ms. It verified.

It has not been run at the full size of the main job.

## Golden bytes
Written-out samples of some 150 variants would have been stale within the hour. A search finds them instead: it changes one byte, pads, decodes, and keeps what prints a new pair of words.
The first version took 253 s and wrote 2 MB, because escaped quotes made strings look like words, and each field was explored again in every value that contains it. It now takes 4 s and writes 370 kB.
It cannot see inside packed payloads.
