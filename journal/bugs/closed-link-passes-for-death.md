---
status: fixed
---
# closed-link-passes-for-death: `force` took a running node for one that is not

**How it showed.** `identity::a_root_that_is_forced_on_from_empty_disks_finds_the_homes_on_added_nodes` failed in two runs of ten on a crowded machine. In further runs `force::a_salvaged_backup_whose_blocks_overlap_is_restored` failed likewise.
Having forced the root on, `force` refused to go further because some nodes "do not answer", and advised adding them to `--without`. They were running, and may have had the best copies.

**Found by.** Repeated runs of the tests on real processes, beside other load.

**Cause.** A node closes its links when it joins the forced root's history. If that fell within the command's next survey, the survey took the closed link for the node's death, and did not ask it again.

**Fix.** A survey asks a node once more if its link closes.

**Test.** The admin crate's `a_node_that_closes_its_link_in_a_survey_is_asked_again`.

**Cost.** One more dial for a node that dies during a survey.
