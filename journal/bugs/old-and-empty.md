---
status: fixed
---
# An empty disk's vote ended the only good copy

**How it showed.** Nodes 0 and 2 acknowledged a write. After a power loss node 0 had an old disk, and node 2's volume did not mount. The group went on without the write, and overwrote node 2's real disk when it was found.

**Found by.** The review of `b30b8ef7`, as the case `old-and-empty`.

**Cause.** Two whole disks of three were taken for enough, though one of them may be old. An empty voter says nothing of what its disk held.

**Fix.** A voter that is empty, or whose damaged disk names an entry that no log has, makes the group wait, unless every quorum has a replica that kept running. `holdfast give-up --accept-loss` ends the wait, and `status` prints that line. The model then showed that a replica which has voted may have been left behind by the others, with a twin among those that it hears now. So it vouches only among the processes that it first voted among. A founder's vote for an empty log makes its disk whole, or a power loss just after a founding would need the operator.

That rule alone made a group wait where one process had crashed long before and another machine was then replaced by an empty one, as in the set-up of `twin-and-empty-disk`. So a leader ends the admission of a process whose machine has refused every connection for three seconds, and a replica that kept running then knows that it has committed nothing since. Unlike a dismissal, that excuses nobody from a vote, and does not touch a process that is only silent.

**Test.** `absentees::an_old_disk_and_one_that_was_behind_do_not_go_on_beside_a_lost_one`, which catches the planted `EmptyVoterTrusted`; `a_replica_that_has_voted_among_other_processes_does_not_vouch_beside_an_empty_disk`; and `give_up.rs` among the tests of the commands.

**Cost.** One lost disk, together with a restart of another member before it has caught up, now needs the operator. A live process behind a firewall that *rejects* its peers for three seconds counts again only after one more commit, which [can make a live majority wait](rejected-majority.md). The ended admission also lets a twin vouch in [one more case](twin-beside-old-disks.md). Accounts, candidacies and statuses have new fields.
