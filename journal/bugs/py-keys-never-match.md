---
status: fixed
---
# py-keys-never-match: keys that were equal hashed apart, and `in` missed keys that were there

**Found by.** A model that used 0.4.0 from its documents alone.

**How it showed.** For a map with arrays as keys, `key == (60, 7)` was true and `key in {(60, 7)}` false. A script that removed the entries which were not in a set of wanted keys emptied the map, and committed.
For a C++ `map`, `(1, 2) in miles` and `"Acme" in billed` were false.

**Cause.** An array equalled a tuple, and hashed as its bytes or its address. A container's `in` used `==`, which is false between a struct and a tuple, and between `bytes` and `str`.

**Fix.** A copied array hashes as its tuple, and a C++ map or set gives such keys as copies, and pairs as named tuples. What cannot hash as all its equals do has no hash: an array in the space, which may change, and an array of `u8`, which equals both `bytes` and a tuple.
A container's `in` reads its argument as the key's type, and raises if it is none. A `Map` is compared with a `dict` by its encoded keys. A struct refuses to be compared with a tuple, a `dict` or a record, since a lookup takes some of those for it.

**Cost.** A program that put such arrays into a set, or called `dict` on a map with keys of `u8`, gets a `TypeError` that says what to convert. Keeping a hash for them would have kept the silent miss for one of their two forms.

**Tests.** [test_equality.py](../../bindings/python/tests/test_equality.py).

**What the fix broke.** A model that tested it found that such a named tuple could not be stored, looked up or copied, and that a `Map` was unequal to a `dict` of them. A `pair` now takes any tuple of two, `copy` takes the named one, and a `Map` with structs as keys raises if it is compared with other tuples. A pair with an array of `u8` has no hash, as that array has none.
