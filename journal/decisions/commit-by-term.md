# A prepare names a term, so a "no" needs no log

**The problem.** A try is committed when every participant has logged yes. So a participant that is asked about a
try it has never seen must be able to promise that it never will say yes, across failovers (traps 1 to 3 of the
starting design). Under contention most refusals are plain conflicts, and they come exactly when the log is busiest.

**Options, weighed on paper.**

1. *Validate when the entry is applied, on every replica.* Simple, and every no is durable. But a failed prepare
   costs three flushed copies of its data, all three replicas need line versions and locks, and the vote is not
   known when the entry is appended, so followers cannot report it to the coordinator.
2. *The leader validates; a refusal is logged when somebody settles.* The starting design. Settling then takes a
   replication round at every home that has no record, and each refusal needs its own rule for being forgotten.
3. *The prepare names the term of each participant's leader, and the coordinator numbers its commits.* Only one
   life of one node ever leads in a term. If that leader accepts an epoch's prepares only in rising order, one
   number for each epoch in its memory makes every no final. A later leader has the whole committed log, and can
   never accept the prepare at all, so it may say "aborted" without writing anything.

**Chosen: 3.** Nothing is logged for a no, settling takes one message round and no flush, and there are no refusals
to forget. The price: a prepare that was on its way during a failover cannot be sent again, so the body runs again;
and the coordinator must know each leader's term before it commits.

Only the witness still logs a refusal, because `hf_outcome` may be asked about an id whose participants and terms
nobody knows yet.

**Deciding early.** The leader enacts a decision when it arrives, before the log has it, which saves a replication
round of lock time. Our first thought was to drop the try from the state at once. That is wrong: if the entry is
lost in a failover and the same node leads again, its followers would keep the try prepared for ever. So the try
stays, marked as enacted, until the log has the decision, and a new leader logs the marked ones again.

**What the model check added.** It found no flaw in the idea, but five rules that our prose had left implicit. The
least obvious: the order must be checked *before* the fence, or a repeated prepare from a compute node that was
fenced in between gets a "no" after its first copy got a yes.

**Forgetting a commit's time.** Acknowledging each decision would add a message for each participant. Instead each
home reports one mark, and the root passes the marks on. A single minimum would let one dead home stop all
forgetting, so stuck homes are listed apart and hold back only the tries that they took part in.
