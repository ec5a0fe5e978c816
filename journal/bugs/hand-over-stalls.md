---
status: fixed
---
# hand-over-stalls: a home stood still for 3 s when its successor died

**How it showed.** In the simulator, a leader that had just measured a long round trip handed over to a node that died. Nothing committed at that home for 3 s.

**Found by.** The project's earlier records, which the review of `b30b8ef7` listed as row T16, and staged in the simulator.

**Cause.** A leader logs nothing while it hands over, and gave that three round trips of up to a second each.

**Fix.** A hand-over gets one second at most, which is the longest that a silent leader is waited for.

**Test.** `hand_overs::a_successor_that_dies_in_a_hand_over_stops_the_home_for_under_two_seconds`.

**Cost.** Over a link with round trips of more than a third of a second, a hand-over may be given up too soon, and cost an election.
