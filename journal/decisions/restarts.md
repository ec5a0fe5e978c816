# Restarts: never trust the disk

*This rule has since been replaced: see [incarnations](incarnations.md).*

**The problem.** P7 says that a node with an old, damaged or empty disk catches up before it votes. An old disk
has good checksums, so it cannot be recognised, and Raft assumes that this never happens: the library panics, or
worse, votes for a leader that lacks committed entries.

**Options, weighed on paper.**

1. *Rejoin as a learner under a new id after every restart* (the starting design's hint). Needs a live majority to
   change the configuration, so it does not cover a power loss of all, and every restart costs two reconfigurations.
2. *A counter outside the disk, in the root.* The root has the same problem itself, and a counter cannot be bumped
   for every acknowledged entry.
3. *Ask the peers.* As in Viewstamped Replication's recovery: peers that overlap every quorum say how far the group
   got, and the replica takes no part until its own flushed log is that far. If all restarted, all must answer.

**Chosen: 3**, around an unmodified library. Each life has a random name, and a leader that sees a new one resets
what it believed about that follower.

**Wrong guesses.**

- We first thought that "a majority of the others answered" was enough. With five replicas it is not: the one
  that did not answer can be a candidate that holds the forgotten vote, and collect its last vote afterwards. Hence
  the ballot: a replica that sees a peer restart stops honouring requests from campaigns that began before.
- We first let any group go on once all members were present. With two wiped disks and a third that lagged, that
  answers from stale data. So a disk that is *known* to be empty or damaged is present but is no witness, and
  stays so across restarts until it has caught up.
- We believed that once every voter had said how far it had got, the best answer covered everything acknowledged. It does
  not, and **the design lost an acknowledged commit**, in one of the simulator's seeds in 50,000. A leader died with an append
  still on the wire and came back empty. The append reached a follower *after* that follower had answered, and made a quorum
  with the copy that was gone. The empty replica then elected the third, which lacked it. An answer is worth something only if
  its giver can no longer join a quorum with the asker's past; so when no leader answers, all voters first move to a new term.
- We counted quorums by the present members only. Just after a change of members a candidate may still count by the old ones,
  so a restarted replica could forget a vote that mattered, and the simulator found two leaders in one term. Recovery now waits
  for an empty entry that follows each change. [bugs-simulator.md](../runs/bugs-simulator.md) has more on the first of these two, and
  [bugs-review.md](../runs/bugs-review.md) on the second.

**What remains.** Two *old* disks in one group, with the third replica behind as well, look exactly like a power
loss of two machines. No protocol can tell them apart; `docs/reference/guarantees.md` states the assumption.

**The cost.** While one replica is away for good, a restart of a second blocks the group until the first is rebuilt
elsewhere or the operator forces it on. We take that: a right answer ranks above a quick one.

**Forcing on.** The operator's override starts a new history, and marks it in the high bits of the term. Any replica
of the old history that hears of the new one wipes itself, so the two cannot mix.
