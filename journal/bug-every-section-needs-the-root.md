# every-section-needs-the-root: no section commits while the root has no majority (open)

**How it shows.** Sections are refused although every home that they touch has its majority.

**Found by.** The project's earlier records: the guarantees of `b30b8ef7` named it as a limit.

**Cause.** Every section takes a stamp from the root, which is what orders it in real time.

**Why it is open.** It is the design. No fix has been tried.

**Test.** `open::a_home_with_its_majority_goes_on_without_the_root`. It is expected to fail.
