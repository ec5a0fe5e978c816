# Checking millions of sections for one order

**The problem.** Deciding whether a history is strictly serializable is NP-hard in general, and a fault run makes
millions of tries. The checker also must not trust the system: if it took the homes' commit times as the order, a bug in
those times would hide itself.

## Options
| option | verdict |
|---|---|
| Search all orders (Porcupine) | Exact, but exponential in the tries that overlap, and a failed writing try overlaps all before it. Kept as an outside judge of histories of 15 tries. |
| Replay in the system's commit-time order | Linear, and not independent. On paper only. |
| Lists that sections append to, as in Elle | A read reveals the whole order, but values and records grow, and blind writes and adds, which Holdfast treats specially, cannot be expressed. On paper only. |
| Invariants alone (balances that sum to zero) | Cheap, and blind to stale reads and to real time. `bench rewrite` has those already. On paper only. |
| **Writes that name their writer, and a cycle search** | Chosen. |

## How it works
- A register holds the name of the try that wrote it, so a read names its writer, and a read followed by a write names its
  predecessor. That gives each register's order of versions from a record of 8 bytes a read.
- **Real time** would need an edge for every pair. A chain of junctions in order of start makes it one edge a try.
- **Failed tries** are nodes like any other, with reads and no writes. A failed writing try may be stale, so it has no
  start. A cycle that needs such a node is a failure of opacity, and is named as one.
- **Blind writes** break the chain of versions into runs. Two runs cannot interleave, so real time between any two of
  their users orders them whole (Gibbons and Korach's zones, as edges). An alternative was to pair each blind write with a
  read-and-write of a guard. That makes the order exact, but then no two blind writes ever race, which is the case to test.
  Only every fourth register gets blind writes, so the rest stay exact.
- **Adds** leave no name. Each is a 1 in one of sixteen four-bit lanes. Take from a sum the adds that were over before its
  reader began, and the rest says lane by lane which adds in flight it saw. No client has to coordinate with another.
- **Atomicity** needs no graph: most registers are two unaligned parts on different pages, and counters are two halves
  with opposite adds.
- **A lost answer** stays open until an outcome or a read settles it. The recorder writes a try down before it calls commit,
  so `kill -9` cannot lose the record of a write that may appear.

## Measured
On a machine that was also compiling, so the times are rough. One thread, histories from the tests' own store:

| tries | 250,000 | 1,000,000 | 4,000,000 |
|---|---|---|---|
| check | 2.1 s | 9.0 s | 38.1 s |

Against Porcupine, on 3,000 short histories each (a third correct, a third from a store with one of 11 bugs, a third with one
read changed):

| load | Porcupine rejects | of those, the checker passes | the checker rejects and Porcupine does not |
|---|---|---|---|
| reads and rewrites | 1,119 | 0 | 0 |
| with blind writes and adds | 1,166 | 2 | 0 |

## What it cannot see
- With blind writes and adds it is sound and not complete: the two misses above. A bug repeats, so long runs make up for it.
- A sum read by a writing try that then failed is only checked for balance, and so is one with 16 adds in flight in a lane.
- Real time across machines is checked only for gaps longer than the clocks' stated error.

# The fault lab

- **One sandbox for a run**, not named namespaces on the host. The run re-executes itself in new process, mount and network
  namespaces, so there are no names to keep unique, and the kernel cleans up even after `kill -9`. A user namespace does
  the same without root.
- **A router in place of a bridge.** Rules in each host's namespace would be applied one after another, so a cut would start
  at different times for different links. With all traffic forwarded by one namespace, a cut is one nftables transaction.
- **A preloaded library for slow disks and clocks**, in place of cgroup throttling and libfaketime (both weighed on paper).
  Throttling needs root, differs between cgroup versions, and on one shared file system can stall the other nodes through the
  journal. Ninety lines of C delay or fail flushes and shift clocks, the monotonic one included, for which futex deadlines must
  be shifted back. The recorder reads the time from the kernel, so its record does not jump.
- **A fault that touched nothing fails the run.** Cuts count dropped packets, and the library counts delayed flushes.
- **Aim at the replicas, not the root.** With five nodes, taking a home's three replicas away also takes the root's majority,
  so the home would block for the wrong reason. `newest-away` needs six, and picks the home that shares least with the root.
