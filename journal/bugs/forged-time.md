---
status: fixed
---
# A program that invented a time made others read stale data

**How it showed.** A program named a time that the root had not issued, but that was near enough to be believed. The home's next commits were later than the stamps, so read-only sections missed them until the home's next report, some 0.1 s.

**Found by.** A [review](../runs/bugs-review.md) of the protocol, and then staged in the simulator.

**Cause.** A home followed the times that programs brought it. It cannot tell an invented one from a stamp that is newer than its last news of the root, and nearly every stamp is that.

**What was tried first.** A coordinator held back each vote, read, outcome and call's result whose time lay beyond the last that it had from the root, until it had a stamp above that time. That was not kept. Lines also reach a try through the cache,
as extras and through an executor. An open try could no longer go on without the root. And under load nearly every commit would have waited for the root with its locks held.

**Fix.** Each time that a node tells a program comes with a [voucher](../../crates/core/wire/src/voucher.rs): the stamp's count and a check word. The program keeps the latest, and shows it with every request to a home.
A node drops a request whose time the voucher does not cover, as if it were lost. That is one check, where messages enter the node, and needs no round trip.

The root's vouchers alone would not do. A program also names times that it has from homes, such as a commit's, and those may lie under another program's newer stamp. So every reply of a home has one too.
A program that has come to believe a false time is not stuck: it asks for its next stamp above that time, and the root leaps there.

**What it is not for.** The check word has 14 bits, so it catches any one or two flipped bits, and lets one random time in 16,381 pass. It has no key. A holder of the cluster file can make one, as it can [pass for a node](one-key-no-roles.md). Nor does it stop a false decision. That harms only what the program's own section writes, which a confused
program can as well get wrong in its prepares, and no home can know what a section meant to write.

**Test.** In the simulator's `confused`: `a_plausible_time_that_was_never_issued_hides_no_commit`, for each kind of read, with a time that goes wrong before or after its voucher is made; `nor_does_it_in_a_prepare`, `nor_does_it_in_a_decision`, `nor_does_it_in_an_executors_order` and
`nor_does_one_that_has_gone_wrong_in_a_vote`. In every run the simulator's oracle demands that a sound program's requests are all covered, so that none is dropped.

**Cost.** Wire version 38: a message to or from a home, a stamp and a beat's answer are usually two or three bytes longer, or one if they have no time. A first form sent the whole count, in six bytes.
That cost the simulator's machines at the limit of their links a fifth of their rate, and failed their test. The processor's time was not measured.
