# Recovery with no operator, where disks are honest

## The problem
Three everyday events stopped the job until somebody typed `--accept-loss`: a power loss with one machine dark, a reboot beside a dead machine, and a power loss during a rebuild.
The [unanimous election](incarnations.md) guards against a disk that has gone back in time. An operator who never restores a snapshot pays that price and gains nothing.

## The options
| option | result |
|---|---|
| Give the word automatically, after a wait. | Not built. It would give an empty disk's former one up too, and so has the fault of the third row. |
| Any majority of whole disks wins. | The model loses a write after 361 states. A hangs, an empty A' takes its number, A' and B confirm a write, and A and C elect a leader. |
| The log names each directory, and the winner admits all who voted, as it does otherwise. | The model loses a commit after 2,994 states. B wins with C's vote, admits A' in its first entry, and commits with A'. C never gets that entry, so it still counts A. |
| The same, but the winner admits only the named directories. A new one joins by an ordinary admission. | Holds. Chosen. |
| Restarts keep their admission, as in plain Raft. | Not built. It would be a second way to count votes and acknowledgements, on every commit's path. |

An ordinary admission already was a change of members: the others commit it without the newcomer. So the setting adds no new kind of election. It only narrows who takes part in the one that there was.

## What else the model demanded
Each of these has a scope that holds, and loses a write without it.
- A damaged disk does not count, though it is the same directory.
- A pending change needs its own majority. A leader may be admitting the *first* directory again, when a volume has mounted after all.
- In a unanimous election, a directory that the log does not name is doubted. Two replaced machines were otherwise unanimous with the third member.
- A disk counts only if its own log has the setting. Otherwise a member that missed the withdrawal makes a majority with a copy from before the promise.

One clause has no counterexample: that the setting is committed before it is used. The last clause above seems to cover it. It stays, since it costs nothing.

The exhaustive scopes have up to 548,045 states, with a twin or a move but not both. Random walks have both, in groups of one to five, and prove nothing.

## Wrong guesses
- **Appends and heartbeats need not carry the directory,** since they go only between named ones. That failed 5 of the first 1,500 seeds of `--trusted`, all by waiting. A leader may know a process only by a late acknowledgement,
  and then admitted it with no directory. So every message between replicas now carries the id. Those 8 bytes are all that this adds to a commit's path; their cost was not timed. Those five seeds and 1,500 fresh ones then passed.
- **A half-refilled disk needs the rule on whole disks.** The model found nothing, since such a disk gets entries only once the others have committed without it. It took a damaged disk that keeps part of its log.
- **Replaced machines may wake at any time.** A long walk failed after 1.3 million steps: the setting was withdrawn, the root shrank to one voter, and that voter's twin woke. Without the setting a lone voter
  [bears no such fault](../bugs/lone-root-old-disk.md), and the model had gone on allowing any number. It now allows only the usual faults while the setting is off.
  Fifteen scopes had passed 2 million steps each before that change, and the other three did after it.

## Stored forms
Postcard is positional, and old entries are copied between nodes as they are, so a directory's version cannot say how an entry is to be read. The members and a group's view both end in an option, whose tag now has a third value.
The id is a file's name, so a directory of format 19 gets one at its first start.

## What it gains
Real processes of a debug build, on four busy cores of one machine, with `kill -9` for a power loss (`cargo test -p holdfast-cli --test commands trust_disks -- --show-output`).
Each figure is from one run, from the majority's start until each of four threads had committed again. Without the setting, the first two wait for the operator, and so does the third beside a dead or empty voter.

| event | 3 nodes | 5 nodes | 12 nodes |
|---|---|---|---|
| a power loss with one machine dark | 0.3 s | 0.3 s | 0.4 s |
| a reboot beside a dead machine | 2.3 s | 2.0 s | 2.1 s |
| a power loss during a rebuild | 0.3 s | 0.5 s | 0.6 s |

The reboot is the slowest, since the replica that kept running first stands in several ordinary elections.

The audit repeats each event twice under its own load of 65 threads, and judges the record (`testing/audit/audit.py trust-of-three`, `-five` and `-twelve`; seeds 88560001 to 88560003, `28632777`, four cores).
Every group had a leader and every program had committed again within 0.7, 2.2 and 2.5 s. None of 27,806 sections and 33,472 calls was lost.

## Limits
- A copy that was taken while the setting was on still has it, even after a withdrawal, if [its marker](../bugs/trust-outlives-withdrawal.md) goes back with it.
- A member that was down when the setting was given does not count towards a majority until it has logged that.
- A group of two still needs the word for an empty disk, since the other disk is no majority.
