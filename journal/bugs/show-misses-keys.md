---
status: fixed
---
# show-misses-keys: `show` looked a C++ map's keys up by their printed form

Found by a model testing release 0.2.0.

**How it showed.** `holdfast show 'root.map[1]'` failed with "there is no element" if the key is the `double` 1. So it did for a string of over 100 bytes for each of `--limit`, which by default is 1,000.

**Cause.** `has_key` compared the index with the key as `show` would print it. That is `1.0`, or a string that is cut short.

**Fix.** Text is compared whole and as bytes, and a floating-point key as a number. A key may also contain `]`: it ends at the first bracket that leads somewhere.

**Test.** `layouts::show_finds_every_key_of_a_standard_map`.
