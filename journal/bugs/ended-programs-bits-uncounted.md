---
status: fixed
---
# ended-programs-bits-uncounted: a busy program's last outcomes were in no count

**Found by.** A model, by reading, while it fixed [named-tries-choke-nodes](named-tries-choke-nodes.md).

**How it showed.** Not seen in a run. A program of two minutes at 70,000 commits a second leaves a mebibyte of bits for a day. A day of such programs leaves 750 MB for each replica of the cluster.

**Cause.** An ended epoch counted for 100 bytes, however many bits it had.

**Fix.** What its packed ledger takes beyond the usual counts too. The sum is kept until the ledgers change.

**Test.** `the_bits_of_a_busy_program_count_until_they_are_forgotten`, in the server's `outcomes.rs`.

**Cost.** One more pass over the ended epochs every ten minutes.
