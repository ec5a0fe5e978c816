---
status: fixed
---
# commit-in-run: a Rust body could commit behind `run`'s back

**How it showed.** A body called `commit()` and then returned an error. `run` returned that error, with the writes saved.

**Found by.** The review of `b30b8ef7`, which saw it but wrote no case.

**Cause.** Only procedures, and the bodies of C and C++, had their section marked as lent.

**Fix.** `run` and `run_async` mark it too. `commit`, `retry` and `finish` then fail the try as `Invalid`, whatever the body makes of that.

**Test.** `a_body_cannot_commit_behind_runs_back`.

**Cost.** A new refusal.
