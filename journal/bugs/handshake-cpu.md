---
status: open
kind: slow
summary: A flood of strangers' handshakes can take three quarters of a node's rate.
workaround: Let a firewall keep strangers from the nodes' ports.
tests: [`a_strangers_first_message_is_not_answered_however_often_it_comes`](../../crates/io/transport/src/tests/strangers.rs)
---
# handshake-cpu: strangers' handshakes take a node's core (not fixed)

**How it showed.** On a busy machine of one core, `holdfast status` for 1,000 nodes, twice a second, [starved the root's leader](../runs/bugs-real-machines.md). The command itself ran on that core too.

**Found by.** The project's earlier records, which the review of `b30b8ef7` listed as row S4.

**Cause.** A node answers anybody's first TLS message with a key exchange and a signature, on the thread that serves everything else. It takes at most 32 such steps between two rounds of its other work, but any number in a second.

**What was measured.** Three nodes were each held to one core, beside eight threads of `bench rewrite`. Strangers repeated a recorded first message, and had 3,700 answers a second from each node. In two runs of 10 s the rate fell from
790 and 640 sections a second to 150 and 160. The slowest section took 0.16 s, against 0.06 s. So such a flood costs three quarters of the rate, and broke no promise. A heavier one was not tried.

**Why it is not fixed.** A limit on the rate was not built. Until a handshake is over, a stranger looks like a member. So the limit would let a smaller flood keep out the nodes and programs that need a new link, which is worse than being slow.
A firewall can tell them apart. A leader whose core is taken by another process is [load-causes-failover](load-causes-failover.md).

**Test.** `a_strangers_first_message_is_not_answered_however_often_it_comes`, in the transport, repeats one first message 200 times and counts the signed answers. It is expected to fail. It shows the cause; the loss of rate depends on the machine.
