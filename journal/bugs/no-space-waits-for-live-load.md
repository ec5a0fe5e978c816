---
status: fixed
---
# no-space-waits-for-live-load: a true `NoSpace` took 5 s beside another process's load

**How it showed.** While another process has a load open, each section that finds no room takes 5 s to say so.

**Found by.** A model reading the library's fixes.

**Cause.** A loader that has just died looks like a live one until its fence. The section [waits for that](loads-hold-room.md), since `NoSpace` could otherwise be false. Release 0.2.0 answered at once.

**Fix.** Each stamp already names the epochs whose beats the root has begun to miss. After a second, a new stamp that spares the loader shows that it was alive when the room was lacking, and the section is refused.
Only for a loader that has fallen silent does it wait for the fence.

Answering at once would give a false `NoSpace` to a program that is started just after a loader's death. A heartbeat in the load's record would be a commit, which fails on a full home and can beat the load's own.

**Test.** The case `no-space-waits-for-live-load`.

**Cost.** Such a refusal still takes 1 s, where 0.2.0 took a round trip.
