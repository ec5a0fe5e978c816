---
status: fixed
---
# repaired-lender-drops-log: in a salvage, the first halted replica to be repaired drops entries that the other needs

**Found by** running the staged tests under other seeds, which `HOLDFAST_SIM_RESEED=n` now does. With `n` = 1, 3, 4 and others, `a_repair_does_not_end_a_halt_by_spreading_the_wrong_entry` read zero for a confirmed commit after the salvage.

**How it shows.** A home of two replicas has halted, and each log has a different damaged entry. The salvage forces node 0 on from entry 13 of 22, although node 1's disk had entry 14 intact. `force` does say that entries are missing, and the cluster's own directories are unchanged.

**Cause.** It was the system, and not the test's staging. The trace of `n` = 1, in seconds:

| time | event |
|---|---|
| 40.596 | Node 1 asks for its entry 8, and gets it. Node 0's question about entry 14 is not due until its next round. |
| 40.624 | Node 1 is repaired, writes a checkpoint at entry 21, and drops its log before that. |
| 40.696 | Node 0 asks for entry 14. Node 1's disk reads no entries. |

Outside a halt node 0 would now take node 1's whole state. A halted replica never does, since that state may be the wrong one. With seed 1 both asked in the same moment, before either had saved.

**Fix.** A halted replica that is repaired keeps its state in memory and its old files on the disk. It writes the checkpoint only if it is forced on. Nothing is risked meanwhile: the salvage runs on copies, and a restart repeats the repair.

**Not chosen.** Putting the checkpoint off while peers keep asking would make a cut link decide what is lost. Keeping the entries in memory has no bound but the log's.

**What remains.** A halted replica with sound files still writes a checkpoint when its node's log is near its limit, or the root could log nothing. That drops its entries too, in the real cluster as in a salvage, and `force` then reports them as missing ([halted-lender-drops-log](halted-lender-drops-log.md)).

**Test.** `a_halted_replica_that_is_repaired_first_still_lends_its_entries` holds back node 0's questions until node 1 is repaired. It failed before the fix, with 9 entries missing.
