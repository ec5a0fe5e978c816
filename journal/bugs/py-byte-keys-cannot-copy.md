---
status: fixed
---
# py-byte-keys-cannot-copy: `update` refused a map whose keys are bytes

**Found by.** A model that tested the fix of [py-keys-never-match](py-keys-never-match.md). No release had it.

**How it showed.** With keys of `[u8; 16]`, `new.update(old)` raised `TypeError`. And comparing a map with a `dict` whose key did not fit raised, where it had been false.

**Cause.** Such keys no longer have a hash, and `update` made a `dict` of its argument. The comparison encoded the other side's keys.

**Fix.** `update` takes a map's entries as a list. A `dict` with a key that the map cannot have is unequal to it.

**Test.** `test_what_cannot_hash_as_its_equals_do_is_refused`, in [test_equality.py](../../bindings/python/tests/test_equality.py).
