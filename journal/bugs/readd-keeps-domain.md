---
status: fixed
---
# readd-keeps-domain: `add` ignored the domain of an address that it knew

**How it showed.** A removed machine's address was added again with another `--domains`. The command said that replicas were spread. Half of the homes had two in one rack, and stopped when that lost power.

**Found by.** A model that tested the operator's tools, on real processes.

**Cause.** A known address keeps its number, and with it the domain that it first had. Nothing compared the two.

**Fix.** `add` and `replace` refuse, and say to use another port, which makes a new node. The cluster's id seals the first nodes' domains, so they cannot be changed in place.

**Test.** `a_known_address_is_not_added_in_another_domain`, among the tests of the commands. It fails without the fix.

**Cost.** Such a line is refused.
