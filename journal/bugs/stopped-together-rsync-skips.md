---
status: fixed
---
# stopped-together-rsync-skips: `rsync` skipped the logs of two folders that had stopped together

**Found by** a model reading the fix of [two-pass-rsync-loses](two-pass-rsync-loses.md), which made a coincidence the rule.

**How it showed.** A folder of `up` and its copy run at once, and are stopped together. One is copied over the other by `rsync -a --delete`. The result is healthy, and lacks confirmed commits.

**Cause.** Both gave their files the second of the stop, and the names and sizes are the same.

**First fix.** The folders of one cluster took turns at that, a second apart. The turns held only within one network namespace.

**Fix.** `up` lists the digests of the nodes' files when it stops, and a copy that differs from the list is refused. See [commands-act-on-facts](../decisions/commands-act-on-facts.md#copies-of-ups-folder).

**Tests.** The cases `stopped-together` and `stopped-together-apart`, and `a_copy_in_which_any_file_is_not_the_originals_is_refused_by_its_name`.
