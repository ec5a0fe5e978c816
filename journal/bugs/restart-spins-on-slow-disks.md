---
status: fixed
---
# restart-spins-on-slow-disks: a rolling restart took each turn back

**Found by** a model testing the operator's tools.

**How it showed.** With flushes of 400 ms on all disks, a healthy cluster gave node 0 its turn 28 times in 130 s, and never restarted it.

**Cause.** The node's hand-overs left its groups without a leader, and its peers behind, for over half a second. The root took that for a failure.

**Fix.** A turn is taken back only if one of the node's groups is moving, or has another member that is away, stalled, full or long unfit. Otherwise the node goes on resting. It still restarts only once its groups can spare it.

The root's hand-over then left it without a leader for two minutes. An election needs two flushes in turn, and each was given up after 1.6 s at most. So after five in vain, a node whose disk has lately been slow allows 5 s more.

**Cost.** Such a node may stand that much later once a majority is back.

**Test.** `slow_elections::no_turn_to_restart_is_taken_back_because_its_hand_over_is_slow`, and `an_ordinary_election_ends_on_slow_disks`.
