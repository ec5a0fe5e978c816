---
status: fixed
---
# failed-up-bars-copy: after a start of `up` had failed, a copy of its folder was refused as torn

**Found by** a model testing the operator's tools. The guard is new in 0.3.0.

**How it showed.** Another program has a port of a stopped folder, and `up` fails. A copy of the folder, which is the way round [that](up-keeps-its-ports.md), was then refused.

**Cause.** `up` makes `in-use` before its nodes start, and deleted it only at the end of a start that had succeeded.

**Fix.** A start that fails, or is interrupted, stops its nodes in the same way. **Cost.** It ends a second later.

**Test.** The case `failed-up-bars-copy`.
