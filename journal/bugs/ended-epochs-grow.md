---
status: fixed
---
# ended-epochs-grow: witnesses grew with the number of programs that had run

**How it showed.** Each witness keeps 3 bytes for good for each program that it has served, and 100 for each that crashed. That counts as data, so new pages were refused in time. But nothing refused a program, so the nodes would have run out of memory in the end.

**Found by.** The project's earlier records, which the review of `b30b8ef7` listed as row H9.

**Cause.** A program that is cut off looks like a dead one, and is promised its answer however late it comes back. So a bounded witness must forget an answer or turn programs away.

**Fix.** It turns them away. A node whose outcomes take an eighth of its memory for data, and which is a sixteenth past its limit, says so in its reports. The root then gives no epoch while it hears that node, and `status` says why. The sixteenth lets programs come and free pages after the node is full. No answer is dropped, and asking for one needs no epoch.

Only memory is looked at. A disk that something else has filled must not shut all programs out. A new leader of the root may admit those that ask before it has the other nodes' first reports.

Since level 3 they [expire after a day](../decisions/expiry.md), so it takes a day's programs to get there.

**Test.** `epochs::a_witness_does_not_grow_with_the_number_of_programs_that_have_crashed`, in the simulator's suite. It replaces a test of the witness's table alone, which could not see a refusal.

**Cost.** At that point no program attaches, and none rejoins after a fence, until the node has more memory, is stopped, or an attached program frees data. One small node is enough for that. [A backup is let in](full-node-refuses-backups.md). They get `HF_UNAVAILABLE`. Reports and statuses have one more field.
