# Trying to break the rules for ordinary faults

The rules for [nodes out of reach](../decisions/out-of-reach.md), [downtime](../decisions/downtime.md) and [full homes](../decisions/status.md) were checked by somebody who had not written them, in the simulator alone.

## Do the tests need the rules?
Each rule was switched off by itself.

| switched off | result |
|---|---|
| all verdicts | all 10 tests that need one fail |
| the need for most of a sample; the controls; a suspect's doubled probation | a test fails for each |
| rebuilding for downtime; passing the figures on; cancelling them; charging short spells; counting lost large packets | a test fails for each |
| a leader's word that its home is full | its test fails |
| followers acting on a verdict; the node acting on its own | **no `leads_nothing` test fails:** either seems to do without the other |
| believing failures only of a node that has been heard for 2 s; a new leader keeping the verdicts | **no such test fails,** nor the one of a paused node |
| counting downtime from the best node's; moving only to where a replica fits | **no test in `downtime.rs` fails** |

## Other faults
These held, and are now tests: a closed port beside a full, hung or late node; large packets lost only between a leader and its followers; two nodes out of reach that are all that is left;
a long cut of all links; and a power loss during the rebuild of a full disk's replicas.

These did not: [wall-beside-dead-machines](../bugs/wall-beside-dead-machines.md), [wall-stops-some-programs](../bugs/wall-stops-some-programs.md), [slow-crash-loop](../bugs/slow-crash-loop.md) and
[unwritable-disk-stops-recovery](../bugs/unwritable-disk-stops-recovery.md). None lost data or gave a wrong answer.
All four have been fixed since.

## The six rules that no test needed
Followers no longer act on a verdict. We thought that they had to if the leader's hand-over was lost, but that leader abdicates, and one that does not hear the root hands over for that reason.
Each of the other five now has a test that fails with that rule alone switched off.

| rule | where it matters |
|---|---|
| the node acts on its own | One follower is dead, and the other is no majority. |
| a new leader keeps the verdicts | The programs that failed have left, so nobody would find it again. |
| heard for 2 s | A dial that failed during a pause is reported after it. |
| from the best node's downtime | All disks stall, and one for a little longer. |
| only to where a replica fits | The spare nodes lack one page. |

## On real processes
2027-01-08, by a model that had not written those rules. Each run had four cores of a machine with a load of about 100. None lost data or gave a wrong answer.

| `holdfast chaos` | result |
|---|---|
| `--seed 88560010`: all 78 faults, at `28632777` | **Passed,** with 2.06 million commits. The slowest section took 1.99 s, under `loss-everywhere`. Each node behind a wall was relieved and named within 3.4 s. |
| `--seed 88560011`: the walls, bad disks, `late-leader`, `narrow-leader`, `mayhem` and `calm`, at `8abe2856` | **Failed:** 8 sections of up to 2.69 s, and three hand-overs in `calm`. |
| `--seed 88560012 --nodes 9 --cells 3`: most of those, at the same commit | **Failed:** one verdict took 5.6 s. The slowest section took 1.92 s. The shell that had started it then exited, and its hang-up ended the run. |
| the same seed and layout: the faults that were left, then `mayhem`, `calm` and the two limps | **Failed:** 5 sections of up to 2.51 s. The three that were printed are calls under [narrow-leader](../bugs/narrow-leader.md). With no fault the slowest took 1.39 s. |

- **The 2.69 s.** Node 1 turned late as `large-packets-out` ended. It gave three groups away within half a second. The followers of its two others were node 0, which had limped 21 s before, and node 2, whose verdict lasts
  2 s beyond its fault. Neither counted as better off, so those homes moved when the verdict ended. Letting a distrusted follower take over would pass homes round among machines that all limp, so it stays.
- **The hand-overs in `calm`** were planned. `up-for-moments` and `mayhem` had cost a node its replicas, and it got them back when its downtime had run off. The test was wrong, and now waits for that.
- **The 5.6 s.** The node led the root, and all its groups had other leaders after about a second. Only the verdict was late: the new leader of the root began its tests afresh.
- **Why no run over all faults had passed** since the rule for crash loops: the recorded ones had idle priority at a load of 150 to 210, and downtime undid the staging of later faults. `large-free` is also near its limit of three minutes on four cores.

**Other inputs of each kind,** under one thread's writes to all homes. The job stood still for at most 2.4 s behind a port that resets or is prohibited, a closed IPv6 port, two closed ports of five, a node that cannot dial out,
packets lost above 600 bytes or at a switch with an MTU of 1,280, and a closed port or lost large packets with cells. So it did with a name whose first address is dead, and with logs on closed, full and unread pipes.
A node without inodes, one whose directory was emptied under it, and one that ran one second in four had their replicas rebuilt. A first run of these at idle priority had gaps of up to 8.2 s.
Full memory showed two faults of [status](../decisions/status.md#healthy-and-refusing-writes), both fixed.

Of 190 variants of the cluster file, a granted file and the solver's files, none was misread. 64 were refused, each with its cause, and mostly with its line.
