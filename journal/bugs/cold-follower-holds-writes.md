---
status: fixed
---
# cold-follower-holds-writes: one follower's hung disk held every section that wrote a new page

**Found by** a model that tested disks, as the case `cold-follower-holds-writes`.

**How it showed.** With more data than memory, such a section never ended, and `status` said that all was served. A follower whose reads took 0.7 s held one for 43 s.

**Cause.** New pages wait until every voter has the memory for them, which only a fold frees. A follower stopped limiting its homes once its checkpoint had stood still for 5 s. But a fold that waited for a read never counted as standing still, and 5 s is over the promise.

**Fix.** The leader decides. It ignores what an unfit follower has ready, if the fit voters are a quorum, and otherwise the writers wait. A follower is unfit if its disk is slow, or once new pages have waited half a second for its fold.
A checkpoint that waits for reads stands still too. A leader that is short of memory hands over after half a second of that, or of a late flush.

**Not chosen.** A follower that lifts its own limit cannot know whether it is needed. Two such followers filled their memory, and then refused the entries that reads need too.

**Tests.** `new_pages_wait_for_no_node_that_cannot_fold` and `new_pages_wait_for_two_followers_that_cannot_fold`.

**Cost.** Under a bulk load, a follower whose fold is half a second later than the others' may fall behind, and need a copy.
