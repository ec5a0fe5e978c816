# A voter that has plainly forgotten holds up a recovery election

## The problem
An empty voter held a recovery election up, unless every quorum had a replica that had kept running. Such a replica's disk is not old, so it vouched that the empty one had
confirmed nothing more. But a machine that is cut off and replaced has kept running too. On real processes, only cuts and replaced machines made a pair serve stale data.
Three replicas did so with a crash and a `give-up` besides. No disk went back in time.

## The options
| option | stale reads beside an empty disk | cost |
|---|---|---|
| Narrow who may vouch once more. There were four such clauses: [sleep](../bugs/sleeper-vouches.md), votes among other processes, [ended admissions](../bugs/old-and-empty.md) and [untaken ones](../bugs/untaken-admission-doubts.md). | They stay. A twin that was only cut off sees just what a replica sees whose peer was replaced. | Ending admissions caused [rejected-majority](../bugs/rejected-majority.md). |
| Nobody vouches. | None. | `give-up` for an empty disk beside a second restart, and for any empty disk in a pair. |

We chose the second, which deletes about 150 lines of the product and five rules of the model. It adds nothing to a commit's path. A recovery election takes one flush longer.

**The wrong guess.** We had called these forms impossible to fix, because each has a harmless twin run that "must go on". It need not: that run has two failures in one group, or one in a pair, and may wait.

## A forgotten candidacy
A member may have voted in the election that admitted the twin's successor, and have heard no more. Its vote is then the only trace. So accounts carry the vote, and a voter is doubted if another has voted for it in
a term that neither it nor any log has reached. A candidate used to ask for votes while its own was still on the way to the disk. A plain power loss could then have looked the same, so it now flushes first.

The model loses a write without this clause, with a twin beside an old disk. It also shows the clause's limit: a later vote overwrites the trace, and a twin that reaches that term hides it. And the operator's word lasts as long as the process that it names,
so a process that was once written off is never doubted for this. Both leave only [twin-beside-old-disks](../bugs/twin-beside-old-disks.md), which takes a machine that has gone back in time.

## What failed on the way
- The first draft sent the candidacy with the next regular probe, up to 50 ms after the flush. It now goes as soon as the vote is flushed.
- The planted bug `TwinRecovers` was no longer caught, since its test had an empty disk that now held the election up anyway. That test gives the word first.

## What is left
A damaged replica knows where its log ended only until it restarts. If it has given its files up by then, and has not caught up, it counts as empty. Its running partner used to vouch for it, and a pair now waits for the word.
The simulator's operator gives no word after read errors, so a rare storm in a pair ends with no progress: one seed did, of a sample of 980. Logging that end would cure it, and needs a new kind of record.
