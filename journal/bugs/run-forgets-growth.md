---
status: fixed
---
# run-forgets-growth: a run from a backup lost the space's growth

**Found by** a model that tested the operator's tools of 0.4.0 from outside.

**How it showed.** A space was grown from 8 to 64 GiB, and held under 64 MiB. A run in a copy of the folder had 8 GiB again, and a block of 20 GiB got `HF_NO_SPACE`.

**Cause.** A single file says where its data ends, and not how large its space was.

**Fix.** `run.json` records the size at each save. Earlier releases ignore that field. A folder that 0.4.0 saved last has none, and gets it from its next run on the same disks, or by `--space`.

**Tests.** The case `run-forgets-growth`.
