---
status: open
kind: wrong
summary: A copy of the folder of `holdfast up` that lacks its `up.digests-*` is not checked. If it was cut short before the nodes' files and markers, it serves an empty space on the cluster's first day. Files of an earlier copy can serve an earlier state.
workaround: Use a copy only if the copying has succeeded, and it has an `up.digests-*`.
tests: [`copy-without-digests`](../../testing/cases/cases/copy-without-digests.py)
---
# copy-without-digests: a copy that was cut short can be served

**Found by** a model that checked the commands of 0.4.0. Another reproduced it on real processes, with one node.

**How it shows.** Of 23 partial copies without digests, 19 were refused, never became healthy, or had the last commit. Three had neither a node's file nor a marker: `up` founded the cluster again, and the word read 0.
That is [refound-from-first-file](refound-from-first-file.md), so it ends a day after the cluster was made. One had the log and its recorded end from an earlier copy, and served that one's state.

**Cause.** A missing list says nothing. Early releases wrote none, and deleting it is the way to start a copy that was changed on purpose.

**Why it is open.** No fix was built. These were weighed:
- *Say in `cluster.toml` that the folder has digests.* That is the only file that such a copy must have. But 0.4.0 refuses a field that it does not know, so programs and a rollback would break.
- *Say so in `up.json`.* A copy that is cut short may lack that too.
- *Found only a cluster whose file `up` has just made.* That ends the empty space, but refuses a folder whose file is from `holdfast init`, and needs a way on after a first start that failed. It is the likeliest cure. It leaves the earlier state.

**Test.** The case `copy-without-digests`, which is expected to fail.
