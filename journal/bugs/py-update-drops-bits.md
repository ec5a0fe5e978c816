---
status: fixed
---
# Python changed bytes that its value did not cover

Covers py-update-drops-bits, record-spoils-union, py-unlisted-field, py-update-stale-pointers, py-update-in-part, py-update-swaps-columns and py-frame-stores-labels.
Found by models testing the library and the connectors.

**How it showed.** Records that were read, changed and stored back lost their bit-fields and unlisted fields, and a union's 125000 became 124929. `Map.update` stored pointers from
an undone try, 4,096 entries of an update that raised, and values as keys. A DataFrame's labels were stored as its values.

**Cause.** There were three ways to store: field by field from zeros, an array's raw bytes, and a map's raw bytes. Each had its own guards. All three replaced every byte of the place, although NumPy's copies keep only the fields.

**Fix.** Every value becomes a `Patch`: bytes, with masks of what it leaves alone and of the addresses that the place must have already. One function lays it over the old bytes.
A record in the type's own dtype is copied, not converted. `update` encodes everything before it writes anything.

| for a record that lacks some fields | result |
|---|---|
| Always keep the place's bytes | Sorted rows would each get another row's bit-fields, in silence. |
| Always refuse | Breaks `table.update(table.numpy())`, which was right. |
| Add the hidden bytes to the dtype | Changes what every reader of records sees. |
| Keep them where a map's key names the entry, and refuse elsewhere | Taken. An unlisted field that lies where padding would cannot be seen, so padding is always kept. |

A first fix took a pair by name if either name fitted. A model reading it found that this swapped `Bin(value, count)` (py-update-swaps-pair), so it now takes both.

**Cost.** Storing a dict or a record with padding reads its place, and so can conflict. `update` holds all its entries in memory.
At first it took records with padding one by one, over ten times as slowly as 0.2.0. It now lays 4,096 over their entries at once, and looking those up adds about half to the time of the inserts (`test_an_update_encodes_padded_records_together`).

**Tests.** `test_fields.py` stores each kind of C++ field back in sixteen ways, and compares every byte. `test_storing.py` has the rest.
