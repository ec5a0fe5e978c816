# Trying to break the rules for ordinary faults

The rules for [nodes out of reach](out-of-reach.md), [downtime](downtime.md) and [full homes](status.md) were checked by somebody who had not written them, in the simulator alone.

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

These did not: [wall-beside-dead-machines](bug-wall-beside-dead-machines.md), [wall-stops-some-programs](bug-wall-stops-some-programs.md), [slow-crash-loop](bug-slow-crash-loop.md) and
[unwritable-disk-stops-recovery](bug-unwritable-disk-stops-recovery.md). None lost data or gave a wrong answer.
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
