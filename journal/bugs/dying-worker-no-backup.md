---
status: fixed
---
# dying-worker-no-backup: a worker that kept dying kept its share

**Found by** a model that tried public reports and outside assumptions on 0.4.0.

**How it showed.** One node's worker was killed whenever it had grown. The backup never ended, beside two idle nodes, and each death left a part.

**Cause.** Each new worker began the job again, and any change of progress counted as a move.

**Fix.** Progress that falls is a death. The job's parts are deleted, and after five deaths over one job the node is barred. The cost is some seconds for those five.

**Tests.** `a_node_whose_worker_keeps_dying_leaves_its_share_to_the_others`.
