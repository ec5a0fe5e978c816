---
status: fixed
---
# layout-refuses-fractions: an unknown key with the value 1.5 made a layout invalid

Found by a model testing the library. Readers promise to ignore unknown keys.

**Cause.** `serde-json-wasm` reads only integers of 64 bits, and [the library cannot use `serde_json`](../decisions/layouts.md).

**Fix.** Other numbers are replaced before parsing, in one more pass over the JSON.

**Test.** `an_unknown_key_may_have_any_number_but_a_known_one_may_not`.
