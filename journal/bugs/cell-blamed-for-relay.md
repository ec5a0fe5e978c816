---
status: fixed
---
# cell-blamed-for-relay: a slow relay made all its programs limp

**Found by.** A model, in [its study of the slow sections on 64 machines](../runs/tail-on-fleet.md).

**How it showed.** One machine of 64 was slow in spells. Every program of its cell took itself to limp, and so [slept](limping-program-sleeps.md).

**Cause.** That machine was the cell's relay, and all the cell's stamps went through it. Other routes went round a straggler, but the choice of the relay did not.

**The fix.** A gateway passes over a senior that is a straggler.

**Test.** `programs_are_not_blamed_for_their_relay`.

**Cost.** While the gateways disagree, a cell has two relays, and the root gets one more message from it.
