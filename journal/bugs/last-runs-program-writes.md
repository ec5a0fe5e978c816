---
status: fixed
---
# A copy's predecessor went on writing

This covers last-runs-program-writes and replaced-copy-writes-on. Models testing the operator's tools found them.

**How it showed.** A copy that was paused or cut off committed beside its successor, in the same run or the next.

**Cause.** All copies shared one file. A restart revoked nothing, and the next run put its new key into that file, which a refused process reads again.

**Fix.** Each start of each copy has [a key and a file of its own](../../crates/cli/src/run/keys.rs). The key is revoked, on a majority of the root's nodes at least, before a successor starts.

**Cost.** One small file for each start, and a restart waits for that majority. Revocations only accumulate, so after 4,096 the next run founds a new cluster.

**Tests.** `run::copies::a_copys_predecessor_is_shut_out_before_it_starts`, and `run::a_program_of_an_earlier_run_cannot_write_and_none_can_give_orders`.
