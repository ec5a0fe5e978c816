---
status: fixed
---
# small-blocks-overfill-backup: small blocks made a backup's file larger than the guide says

**Found by** a model that tested `holdfast run` and the operator's tools of 0.4.0 from outside.

**How it showed.** With data in blocks of 32 bytes, `backup --out` ran out of room on a disk with an eighth more than the data.

**Cause.** The file had 16 bytes for each block.

**Fix.** Format 6 has a varint for each block's length, and another only after a gap: one byte for a small block that follows another. It is written from level 4 on, since 0.4.0 must read what is taken until `upgrade --finish`. A folder's restore uses it for its temporary file at any level.

**Tests.** `blocks_of_any_size_come_back_at_each_level_and_small_ones_take_a_byte_at_level_4`, and the case `small-blocks-overfill-backup`.
