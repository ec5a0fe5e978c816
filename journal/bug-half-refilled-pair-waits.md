# half-refilled-pair-waits: a pair needed the operator's word after a restart in mid-repair

**How it showed.** Seed 16 of `--cells` once made no progress.

**Cause.** A damaged replica that cannot mend its files takes a copy of the leader's state, and writes a base in their place. It stays blank until the entry that admits it has come.
Where the old log ended is kept only in memory. After a restart in between, the replica looks like an empty disk, for which [nobody vouches](forgetful-voters.md). With three replicas the other two go on and admit it.

**Fix.** An empty voter [holds nothing up in the directory that the log names](bug-old-disk-counts-as-empty.md). Logging that end with the base would have needed a new record on the disk.

**Staging it** took four tries. A bad entry is mended from the peer, and so is a ruined checkpoint. With all repair messages lost, the replica stays withdrawn. It needs lost parts of the state, and then a copy whose following appends are lost.

**Test.** `a_pair_goes_on_when_its_half_refilled_replica_restarts`, in the simulator's `disks/ends.rs`.
