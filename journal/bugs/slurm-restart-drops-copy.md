---
status: fixed
---
# slurm-restart-drops-copy: a copy that died just after Slurm's controller had restarted stayed down

Found by a model testing the operator's tools, once, and repeated by one that followed its leads. The copy's work stayed undone, and the run said so.

**Cause.** For about four seconds after it starts, Slurm 22.05 refuses every step: "Memory required by task is not available". `run` spent all three restarts in three seconds.

**Fix.** A start whose witness never ran is judged only after Slurm has answered three more looks. `--mem=0` made no difference.

**Cost.** Such a copy is started again after 10 to 15 s, in place of one.

**Test.** `a_step_that_slurm_refused_is_not_tried_again_at_once`.
