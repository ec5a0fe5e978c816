---
status: open
kind: crashes
summary: While the root has no majority, no section commits, whatever it touches.
workaround: Use five nodes or more, which gives the root five replicas.
tests: [`a_home_with_its_majority_goes_on_without_the_root`](../../testing/sim/tests/suite/open.rs)
---
# every-section-needs-the-root: no section commits while the root has no majority (open)

**How it shows.** Sections are refused although every home that they touch has its majority.

**Found by.** The project's earlier records: the guarantees of `b30b8ef7` named it as a limit.

**Cause.** Every section takes a stamp from the root, which is what orders it in real time.

**Why it is open.** A section gets three things from the root, and would have to do without each:

| from the root | without it |
|---|---|
| A time after every commit that has returned | The homes that it touches know only their own commits. It could see a later commit and miss an earlier one, unless it validated all its reads, so readers could lose. |
| Proof that its program is not fenced | A home cannot tell a lost root from one that it cannot reach, which may have fenced the program. Each fence would have to wait for every home, so one lost home would stop all fences. |
| An epoch, and the registration of a node that restarts | Only programs and nodes that are running could go on. |

The second trades this wait for another. No fix was tried.

**Test.** `open::a_home_with_its_majority_goes_on_without_the_root`. It is expected to fail.
