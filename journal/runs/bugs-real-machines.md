# What real machines found

## A settling storm on 64 machines
**Seen.** The first flat-out run on FLEET (40,000 threads, no fault) verified, but had sections of 11 s, and the rate
swung between 40,000 and 237,000 a second. One node had a single round of 2.5 s, and leadership went round three
neighbours for ten seconds.

**Cause.** One false failover left the new leader with 7,000 prepared tries. Settling them was quadratic twice over: each
question to a witness searched all prepared tries, and each inquiry searched all recent commits. That silenced the new
leader for longer than the failover time, so the next one inherited even more. Every participant that settled also
told all the others. We had judged these paths too rare to index, from sizes that held on one machine: a failover's
cost grows with the threads of the whole cluster, not with the home's own load.

**Fix.** Both searches are indexed, and only the witness spreads a decision.

## A hand-over that lost its own election
**Seen.** Under load a leader handed over to the preferred node nine times in six seconds, and each time a third won.

**Cause.** We append past the Raft library's usual entry point, so its rule of taking no proposals during a hand-over did
not hold us back, and the successor's log was behind by the time it stood.

**Fix.** A leader holds its batch while it hands over.

## `status` called a thousand healthy nodes dead
**Seen.** On a busy one-core machine, `holdfast status` heard from 29 of 1,000 nodes in its one second, and said that 231
homes had no leader. Asked twice a second, its handshakes also starved the root's leader on the same machine.

**Fix.** The time allowed grows with the cluster. It still opens a connection to every node, so at that size it should be
run from a machine with no node on it, and not in a loop.

## Overload looked like packet loss
**Seen.** On 250 saturated one-core machines, with no loss injected, leaders handed over 227 times in 30 s because their
kernels were retransmitting. We had assumed that a busy processor changes delays and not retransmissions; but a late
acknowledgement sets off a retransmission too. See [grey-failures.md](../decisions/grey-failures.md).
