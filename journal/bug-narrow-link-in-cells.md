# narrow-link-in-cells: with cells, a large section on a narrow link changes its gateway in every try (open)

**How it shows.** With cells, a section that takes a second or more to send seldom commits. Nothing of a failed try appears.

**Cause.** The link's heartbeats queue behind the data, so the program takes its gateway for silent, and sends the barriers another way.

**Why it is open.** No fix has been tried yet. It has the same cause as [fenced-by-own-write](bug-fenced-by-own-write.md), and should have the same cure.

**Test.** `starved::a_large_section_commits_over_a_narrow_link_into_the_cells`. It is expected to fail.
