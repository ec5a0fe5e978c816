# dispute-never-admits-newcomer: a home stays in dispute with all three nodes up, and two of them right (open)

**How it shows.** Node 0's replica is wrong, and the home is in dispute. Node 1 is paused and node 2 restarts, so the home loses its leader. Node 0 is paused and node 1 resumed, then the other way round, and then all run.
Node 0 is elected, two terms on, and does not serve. Node 2 is not admitted, so it answers no comparison, and the majority that [would end the dispute](../docs/internals/repair.md) never forms. For the 30 s that it was watched, `status` said:

```
home 0  DISPUTED  0 of 3 caught up; node 0 is elected and not yet serving; node 1 waits for a leader; node 2 has restarted and waits to hear from its peers
```

No wrong answer was seen. One more restart of node 2 cured it, in 2 runs of 2.

It takes replicas that differ under good checksums. To get them, the cluster ran twice from copies of the same directories, with one write of a different value, and node 0 was given its directory of the other run. That makes the root's replicas differ too.

**Found by.** A tester of node faults, on real processes, at `1dbda07c`. It showed in 2 of 4 runs of a script, and in 5 of 9 of a random harness. `e6a76805` hung once at the same step.
It did not show with replicas that agree (0 of 3), nor after a restart in a dispute with nobody paused (0 of 3).

**Cause.** Not established. What follows is from reading.

A leader in dispute admits a restarted member in `admit_a_newcomer`, and only if all of these hold. Nobody has seen which of them fails, or whether the admission is logged and then has no effect.
- The view names this leader in its present term, and has registered the newcomer's process. Both need the root.
- No handover or change of members is under way.
- The incarnation that it last heard from is newer than the one that the log admits, and is not silent.

A term is skipped, so node 2 may have voted in a recovery election that was not won, which makes it a new incarnation. That a restart cures it points at node 2's own state or registration, more than at the leader's.

**What was tried.** No fix. The same restart and pauses were run 264 times in the simulator, with either node paused first, with and without a restart of all before, and with varied latencies and lengths of the pauses. The home was served again each time.
There only the home's replicas differed, and in most runs node 2's answers to comparisons were held back to keep the dispute open. So the root's difference may be needed.

**Proposed fix.** Untested. First log which condition above fails, on real processes, and stage it with a root whose replicas differ too.
If it is node 2's state, let a replica that hears an elected leader and stays unadmitted for some seconds begin a new incarnation and register again, as the restart does. If it is the view, mend what keeps the root from naming the leader.
Do not drop the demands on the view: they keep a leader from bringing back a process that was replaced.

**Test.** None yet.
