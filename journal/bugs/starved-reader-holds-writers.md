---
status: open
kind: slow
summary: A read-only section that always outlasts the homes' old versions, and whose lines keep changing, makes their writers wait from its sixth try on. In 0.2.0 it never ended.
workaround: Give the nodes more memory, or use a snapshot or a read-only key.
tests: [`nor_does_one_whose_reads_do_not`](../../crates/holdfast/tests/sections/readers.rs)
---
# starved-reader-holds-writers: a read-only section that keeps losing makes writers wait (partly open)

**Found by.** A model comparing the guarantees with those of release 0.2.0, where such a section lost for ever instead.

**How it showed.** After three losses for want of old versions, a read-only section [claimed its lines](roaming-reader-starves.md). Their writers then waited for as long as its body took.

**Cause.** To read the present and to claim were one step, though most such readers need only the first.

**Fix.** The fourth try reads the present with no claims. It needs no old version, and loses only if a line that it has read changes before it reads a newer one. Its reads are not confirmed again at its end, since they held together at a time within the try.
If it loses too, with no fault to blame, the fifth is a snapshot, and the sixth claims.

**What is open, and why it must be.** Three promises cannot all hold: a reader holds up no writer, a section that keeps retrying ends, and memory is bounded.
Let a writer fill a table with new random bytes again and again. The table is larger than the spare memory of the homes and the reader together. The reader reads one word, computes for longer than a rewrite takes, and then reads a word that it picks at random.
To end, it needs that word as it was when the first held. Nobody knows which it will pick, so the whole old table must be kept, or the writer must wait, or the try must be able to lose. With enough such picks it nearly always does.
A section that never ends is worse than a writer that waits, so the claims stay as the last resort.

**Tests.** `a_reader_that_keeps_losing_holds_up_no_writer_if_its_reads_last`; and `nor_does_one_whose_reads_do_not`, which is expected to fail.

**Cost.** A reader that needs claims gets them two tries later.
