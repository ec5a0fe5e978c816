---
status: open
kind: crashes
summary: A group of two waits for the operator if a replica whose disk was damaged restarts while it is being refilled.
workaround: Use three replicas, or run the `give-up` that `status` shows.
tests: [`a_pair_goes_on_when_its_half_refilled_replica_restarts`](../../testing/sim/tests/suite/disks/ends.rs)
---
# half-refilled-pair-waits: a pair needs the operator's word after a restart in mid-repair

**Open.** Nothing is lost, and `status` names the command that ends the wait.

**How it showed.** Seed 16 of `--cells` once made no progress.

**Cause.** A damaged replica that cannot mend its files takes a copy of the leader's state, and writes a base in their place. It stays blank until the entry that admits it has come.
Where the old log ended is kept only in memory. After a restart in between, the replica looks like an empty disk, for which [nobody vouches](../decisions/forgetful-voters.md). With three replicas the other two go on and admit it.

**Why it stays.** It takes two failures in a group that bears none. The cure is to log that end with the base, which needs a new record on the disk and a new state in the model.

**Staging it** took four tries. A bad entry is mended from the peer, and so is a ruined checkpoint. With all repair messages lost, the replica stays withdrawn. It needs lost parts of the state, and then a copy whose following appends are lost.

**Test.** `a_pair_goes_on_when_its_half_refilled_replica_restarts`, in the simulator's `disks/ends.rs`. It also shows that the pair goes on by itself without the restart, and that the word loses nothing.

**Fixes with no new record,** looked at for `--cells` 884321865, the second such seed. A base under a blank replica does not show that it once knew its end, since an empty disk that took a copy has one too.
Nor does the directory's id, which an image from before the replica shares. So neither can end the wait safely.
Going by the id was later [built, and undone](old-disk-counts-as-empty.md).
