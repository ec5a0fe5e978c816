---
status: fixed
---
# point-on-damaged-chain: backups succeeded that could not be restored

**Found by** a model that went through the limits which the documents of 0.4.0 state.

**How it showed.** One bit flipped in a part of point 1. Every later backup succeeded, and none of them could be restored.

**Cause.** A backup looked only at the lengths of the parts that it added to. The guide left it to the operator to run `restore --check`.

**Fix.** The nodes first verify those parts, as they do before a restore. If that fails, the backup names the part and copies everything.
The cost is that each later backup reads the whole chain from the folder, side by side on all nodes. Checking only some parts each time would be cheaper, but a backup that succeeds could then still be worthless.

**Tests.** `a_backup_does_not_add_to_a_part_in_which_a_bit_has_flipped`.
