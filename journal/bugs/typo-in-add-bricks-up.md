---
status: fixed
---
# typo-in-add-bricks-up: a mistyped `add` could not be taken back

**Found by** a model that tested `holdfast run` and the operator's tools of 0.4.0 from outside.

**How it showed.** On the cluster of `holdfast up`, a node was added with a mistyped host. `remove` refused to leave fewer machines, and after `down` the folder never started again.

**Cause.** The least number of machines counted one that had never run. And `up` started every node of the file, removed and foreign ones too, and failed if one ended.

**Fix.** Only machines that have run, or hold a replica, count. `up` leaves removed nodes alone, and added ones whose address is not this machine's. If one of the latter is down, it does not wait for it. There is no cost.

**Tests.** The case `typo-in-add-bricks-up`.
