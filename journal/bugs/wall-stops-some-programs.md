---
status: fixed
---
# wall-stops-some-programs: programs behind a firewall wait, unless they are most of the sample

Found by [staging more faults](../runs/check-of-ordinary-faults.md) in the simulator.

**How it showed.** Two of four programs could not reach one of three nodes. It kept its homes, and a section there still waited after 70 s. All four could have reached either other node.
With 13 of 20 programs behind the wall, the node still led after 5 s for 6 of 20 choices of those 13.

**Cause.** The [verdict](../decisions/out-of-reach.md) needs most of a sample, so that one program's bad link moves nothing. The sample is always the seven programs whose names hash lowest.
So four of those outvote any number of others.

**Fix.** Those programs [go through another node](../decisions/out-of-reach.md#a-way-round). The sample and the verdict are as they were.

**Tests.** `programs_go_on_when_half_of_them_cannot_reach_a_node` and `so_they_do_when_any_thirteen_of_twenty_cannot`, in the simulator's `reach.rs`. `one_program_behind_a_wall_goes_through_another_node` adds lost large packets and the root's leader.
