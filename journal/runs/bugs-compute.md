# Bugs found by running sections against real nodes

- **A lone thread lost a conflict to its own last commit.** Found by the test that compares random accesses with local
  memory, in its second run. Followers report to the coordinator directly, so the decision could reach the leader before
  their acknowledgements did, and the locks outlived the commit's return. A write without a read then met them. Such a
  prepare now waits for the decided try (`second_look.rs`). With that switched off, the test written for it fails within
  its first seven commits, three times of three.
- **An inner section waited for ever for its own thread's claims.** Found when its test hung. It is meant to be older than
  the outer one, but a process that had not yet heard the time gave both the age zero. That also put a new process ahead of
  everybody in line. Ages now start above zero, and attaching waits for the time.
- **An overflow** in the number of pages to fetch besides, once a read-only try had waited 32 times. Found by the test of
  cached readers.
- **Large commits from many threads overflowed a connection's queue,** and ran twice. Found by trying it; see
  [compute-node.md](../decisions/compute-node.md).
