---
status: fixed
---
# `replace` gave a disk up without asking

**How it showed.** After a power loss node 0 had an old disk, and node 2, which had the last write, was slow to boot. A plain `holdfast replace` of node 2 lost the write. This is also `replace-trusts-old-disk`.

**Found by.** The review of `b30b8ef7`, as the case `replace-trusts`. The project's earlier records had a form of it (L5).

**Cause.** `remove` and `replace` gave the operator's word on any leaving node that a group waited for.

**Fix.** They say what may be lost, and change nothing, unless they have `--accept-loss`. The word is also a command of its own, `give-up`, since three machines with one dead could not give it at all.

**Test.** `a_machine_that_stays_dark_after_a_power_loss_is_replaced_without_force`, among the tests of the commands.

**Cost.** A script that replaces a dark node after a power loss needs the flag.
