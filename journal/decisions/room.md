# Memory and disks that fill up

Five cases stopped a cluster for good, with an ordinary fault or none. [The design](../../crates/core/replication/room.md) is in the documents; this page has the choices.

| case | before | after |
|---|---|---|
| 8 bytes to each of many pages, nodes of 1 GiB | after 2,064 KiB were written, all three aborted at every start | refused, and served |
| a node with the memory of the sizing rule falls behind | aborted at every start, with two copies | catches up |
| one section in doubt at a lost home, nodes of 256 MiB | aborted after 524,352 commits | 3 million commits |
| eight programs overwrite 64 MiB, disks of 384 MiB | 367, 359 and 236 MiB used, stuck across a restart | healthy |
| the data fills disks of 256 MiB | `hf_free` refused | freed |

## Room for data
| option | verdict |
|---|---|
| A flag, as for a full disk | On paper. One try can add 25 GiB before any flag is seen. |
| Each follower names its free pages | On paper. A try over six homes on the same nodes fits at each, and not at all together. |
| Followers set room aside for each home, until the leader gives it back | On paper. Exact, but idle homes keep theirs, and a dead leader's must be recalled. |
| Measure the resident size | On paper. The simulator could not run it, and it would refuse by the allocator's moods. |
| **A share of what is free, and a claim that asks for more** | Chosen. Shares can be a round trip stale, so a follower takes up to an eighth more than its limit. |

Our first version gave up a wish for more room once the try had a yes. A try over two homes then got its room at each in turn, and at neither together, for ever. The wish now lasts 5 s, and is a size to reach, so a yes uses it up and an abort brings it back.

A voter that is away does not limit its home. Its last quota is only a share, and would stop the growth long before any disk was full. The price is that it may not fit when it returns, and then it stays behind.

## Room for the log
Letting a base overtake the queue would have been less code. But all the groups whose bases share the oldest segment must be written before anything is freed, and each restates its unapplied entries. So the queue is bounded by the room instead.

We first charged an entry four times its size, until it was flushed. A staged backlog still ended with 458 KB free and a checkpoint of 726 KB to write. A prepared try is in a checkpoint twice, since all that is not a page has a spare copy, and
the reserve must hold it twice more. And it stays so until it is *decided*. That showed a deadlock too: a follower without room drops entries, and the decisions that would make room are behind them. Hence the share for undecided tries.

Waiting is by the leader's own log alone. By the fullest, one follower with a slow checkpoint would stall its home.

**Then we kept clusters at their limits,** with random sizes, frees and power losses. Of 200 seeds, 37 ended stuck, though every staged test passed:

- The spare checkpoint was kept on a *full* disk. "Roomy" compared the room with the log's limit, which had shrunk to its least. That mistake was an old one.
- A follower that was behind was sent 256 KiB at a time, waited for room for all of it, and was let off only when no checkpoint was due. Other writes kept one due. It now takes the entries that fit, and the log
  counts as trimmed once all is gone that was there when the wait began.

Sweeps of 900 seeds then had 3, 7 and 2 stuck, as these were found in turn:

- A large try got a yes at some homes and none at another, again and again, and what it logged in vain kept the logs full. A longer back-off did not cure that. The node had asked storage for one part's room, and the try's first part used it up. It now stays closed until there is room for all.
- A follower that had fallen behind held a large undecided try, and could not take the home's new size beside it. It now goes on with the entries, and takes the claim when that fits.
- One seed we did not explain. A node that has just started took entries without limit until storage had looked at the disk, which may have been the cause, and now takes one at a time.

In the last sweep of 900, seed 174 of `churn_at_the_limits` had a try that still found room at some homes and not at others a minute later. The cluster went on. Waiting in line instead of retrying would cure it, but a leader
must then hold entries back, which a change of voters does not allow for. [A review](#a-review) took this up.

A staged test also showed, by chance, that a free gave no room at an idle follower: it stayed in the backlog until more was written.

## Commits
| option | verdict |
|---|---|
| Record no commit that has one participant | Done, and it alone cures the case above. But any two homes that go on together still fill up. |
| Send the tries in doubt through the root | On paper. A lost home can leave 40,000, in every pulse to every node, and it does nothing for a home that cannot reach the root. |
| Except all tries with the lost home | On paper. Short, but unbounded if two homes only cannot hear each other. |
| **Ask the partner directly, once 256 records wait for it** | Chosen. No message is added while the root's marks move. |

## Copies
Dropping the old state first would have been simplest, but the replica would be blank meanwhile, and one more bad disk would then block its group. Going through the file keeps the disk whole at every moment.
It costs one read of the copy, during which the replica takes no entries.

## Starts
Chaos filled some disks, freed the data, and restarted the nodes with less memory. One aborted: its start had passed through the size from before the frees. The limit was lowered there, but the same happens under one limit if a home
shrinks and another grows, since their checkpoints are of different ages. A staged test had a node with room for 200 pages about to load 353. Each replica's peak since its checkpoint is now tracked, and asks for a new one.

## Weighing instead of listing
Checking each table against its constant would only repeat the code, and miss the tables that nobody thought of. So the simulator weighs whole processes after a short outage and a long one. Its first run found one that was on no list:
while a disk hangs, Raft and we each kept a record of every heartbeat's answer, 4 KB a second for a node. Such messages now go round Raft's queue.

## What still grows
[Ended epochs](outcomes-in-doubt.md#what-cannot-be-had) cannot be forgotten without proof that their programs are dead. A node or a later program on the same machine could give that proof, by the process's id and start time.
It would not cover a machine that is gone, which is the usual crash, so it would bound nothing, and it is not built. Their first day did cost far more than the rest: 1.3 KB each, or 1.2 GB at ten programs a second. They are now packed after ten minutes, to 100 bytes.

## A review
An independent reader tried to make a home forget a commit that a partner could still ask about, and could not. Marks with exceptions had no model, and are now in the commit model: it holds, and fails without any one of five rules.
It has no forced homes.

| what | why it was missed | fix |
|---|---|---|
| **One try in doubt stopped its whole home, frees included,** against P5. It took 640 KiB on disks of 4 MiB. The pages that it reserved brought the share for undecided tries below what it held, so every other try waited for the lost home. | The tests of outages had unlimited disks, and those of full disks had no long doubt. | Tries that need none of the awaited homes get an eighth of the share besides. The share allows for a copy in the log, which is a fifth of it, and a try in doubt soon has none. |
| **A slow section never committed** if it needed more pages than its home's share. Its wish had lapsed before each next try. Three homes' wishes did so in turn at one try in 2 s. | Every test retried at once. | A section that comes back after its wish has lapsed gets twice as long. |
| A start with no room to rescue its last frame left its groups set aside until somebody restarted the node. | It was known. | Storage says when there is room, as it does when a refused block can be read. The node then restarts itself if a replica is still waiting. |

Seed 174 had stopped failing by chance, so we timed the sections of `churn_at_the_limits` instead. The slow ones logged in vain about as fast as checkpoints trimmed. In 350 seeds:

| | sections over 6 s | the slowest |
|---|---|---|
| as it was | 16 | 18.0 s |
| Storage goes on trimming after it has made way. | 16 | 18.0 s |
| A refusal after that begins a new wait. | 21 | 22.0 s |
| The back-off goes on doubling. | 15 | one never ended, which showed the lapsing wishes |
| **The back-off goes on growing, in even steps.** | 2 | 6.5 s |

With that and the longer wishes, 1,500 seeds all came through, and the slowest section took 7.8 s. There is still no line, so this is no bound.

We weighed bounding ended epochs by refusing new programs at a full node. It would refuse overwrites that are promised to go on, and bound nothing: a program that only frees, or is only refused, leaves a record too.
