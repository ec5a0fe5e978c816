---
status: fixed
---
# What a torn frame had left could speak for a later frame

**How it showed.** By reading. On a full file system that copies on write, a start could not erase a torn frame's manifest, and went on. After further damage that manifest named the wrong entries.

**Found by.** The project's earlier records, which the review of `b30b8ef7` listed as row L22.

**Cause.** The erasure was skipped if there was no room for it.

**Fix.** With [the end record](last-frame.md) there are no manifests. A torn frame's entries are still erased, and the log now writes nothing until they are.

**Test.** In storage, `ends::nothing_is_logged_until_what_a_torn_frame_has_left_is_erased`, on a disk that has no room even to overwrite.

**Cost.** That wait, on such a file system. No frame could be written there anyway.
