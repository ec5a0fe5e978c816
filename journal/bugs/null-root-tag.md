---
status: fixed
---
# null-root-tag: a backup dropped the tag of a null root

**How it showed.** A typed root that had been set to null came back from a restore with no type, so a program could then set it as another.

**Found by.** The review of `b30b8ef7`, which saw it but wrote no case.

**Cause.** The backup listed roots as `Section::roots` does, which leaves out those whose address is 0.

**Fix.** The backup keeps every root that has an address or a tag. `Section::roots` is as it was.

**Test.** `a_null_root_keeps_its_tag_through_a_backup`, in `crates/cli/tests/commands/backup.rs`.

**Cost.** None.
