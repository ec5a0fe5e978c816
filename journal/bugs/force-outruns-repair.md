---
status: fixed
---
# `force` zeroed pages that another disk still had

This covers force-outruns-repair and lender-lends-nothing. A model checking a record of clients against the promises found them.

**How it showed.** Two disks were damaged in different pages. The salvage lacked 63 of 128 MiB, and called them damaged on every disk. And a node that was started to lend pages, as the guide says, lent nothing.

**Cause.** A home's replicas spoke to nobody until the root had a leader. `force` gave it one, and forced the homes on 2 s later, in mid-repair.

**Fix.** In a salvage, repairs run without a root. `force` [waits](../../crates/cli/src/repairs.rs) until none has got further for 5 s, before it says what is lost or forces anything.

**Cost.** 5 s more where damage remains. [A cut](cut-ends-repair.md) does not pass for the end.

**Tests.** The cases force-outruns-repair and lender-lends-nothing.
