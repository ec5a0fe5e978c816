---
status: fixed
---
# add-counts-machine-twice: `DB0` passed for another machine than `db0`

**Found by** a model testing the operator's tools.

**How it showed.** After such an `add`, `remove` left two machines for three replicas, and said that one more might fail.

**Cause.** Machines are told apart by the spelling of their names. The placement, which a cluster's id seals, depends on that, so it stays.

**Fix.** `add` and `replace` refuse a name that differs from a known one only in case.

**Test.** `a_machine_is_not_added_again_in_other_letters`.
