---
status: fixed
---
# Whoever holds the cluster file can pass for a node

**Fixed** by [keys with roles](../decisions/keys.md). A program that may write is still trusted with the data, and with the executors that run its calls. The rest of this entry is from before.

**How it shows.** Every program has the nodes' key. One that is hostile can greet as any node, and so vote, rewrite a group's log or ship a slot. It can give the operator's orders, vouch for [a time that it has invented](forged-time.md), and tell homes different decisions. It can reach other programs too:
it may answer their reads falsely as a leader, and a C++ executor runs the closures that it is sent unchecked, so a forged call reads and writes that process's own memory. The secret cannot be changed, and a removed machine keeps it.

**Found by.** The project's earlier records, which the review of `b30b8ef7` listed as row S1.

**Cause.** There is one key, and a hello's word for who is speaking is believed.

**Why it stayed open.** It takes keys with roles, a way to hand them out and a way to change them. That is a feature, and was not tried. Give the file only to programs that you trust with all the data and with each other.

**Test.** `a_program_cannot_pass_for_a_node` in the transport, which now passes.
