---
status: fixed
---
# sparse-try-never-ends: a section on many new pages neither committed nor was refused

**Found by.** A model, in the check of `4d75c084` at its limits.

**How it showed.** One section wrote a word in each of 40,000 new pages, on empty nodes of 256 MiB with six homes. It retried for ever. So did six sections that each fitted alone, which the new test found.

**Cause.** A node refused a wish for new pages only if one home wanted too many, and granted wishes only if all of them fitted together. In between nothing was under way that would make the room.

**Fix.** From level 4 a claim names the section that waits. If not all wishes fit, a node grants the oldest section's, or refuses it if its pages at all of the node's homes exceed what folds can free. A home keeps the oldest section's wish, and no longer the largest. Summing all wishes without their sections would have been simpler, but refuses rivals that fit one after the other. That is what happens at level 3.

**Test.** In the simulator's `shortages`: `new_pages_that_fit_each_home_and_not_the_node_are_refused`, `sections_whose_new_pages_fit_only_one_after_the_other_all_commit`, and `with_no_rival_and_no_fault_a_section_commits_or_is_refused`, of whose twelve seeds seven hung.

**Cost.** A leader's messages are up to 20 bytes longer while a section waits for pages. A section whose new pages exceed half of a node's memory is refused if they do not fit at once, where it might have got through after a fold.
