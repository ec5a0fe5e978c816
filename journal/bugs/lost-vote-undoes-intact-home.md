---
status: fixed
---
# lost-vote-undoes-intact-home: `force` undid a commit at a home that was intact

**How it showed.** A commit had returned, and an intact home still had it in doubt. Another home was forced on without its vote, and the intact one aborted it. A test demanded that, and the ledger of `--forces` excused it.

**Found by.** The project's earlier records, which the review of `b30b8ef7` listed as row L29.

**Cause.** A lost yes looks like a lost no.

**Fix.** In the real cluster the try stays in doubt until the vote is back. Only a salvage's copy gives it up. See [discarded-serve](discarded-serve.md).

**Test.** `a_commit_whose_vote_is_away_stays_in_doubt_and_is_never_undone`, in `testing/sim/tests/suite/salvage.rs`. `--forces` excuses no loss in the real cluster.

**Cost.** As for [discarded-serve](discarded-serve.md).
