# show-misses-keys: `show` looks a C++ map's keys up by their printed form (open)

**How it shows.** `holdfast show 'root.map[1]'` fails with "there is no element" if the key is the `double` 1. So it does for a string of over 100 bytes for each of `--limit`, which by default is 1,000.

**Cause.** `has_key` compares the index with the key as `show` would print it. That is `1.0`, or a string that is cut short.

**Why it is open.** It was found after the release was cut, and `1.0` or a higher limit finds the key.

**Test.** `layouts::show_finds_every_key_of_a_standard_map`, expected to fail.
