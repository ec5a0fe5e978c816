---
status: fixed
---
# removed-key-by-stale-file: a removed machine's key counted again, by two more ways

**Found by** a model reading the fixes of [removed-key-by-clock](removed-key-by-clock.md) and [withdrawn-keys-return](withdrawn-keys-return.md), as leads. Another staged them on real processes, and a model testing the operator's tools found the first as `stale-file-lowers-cutoff`.

**How it showed.** A node was removed, and another machine was added at its address. The old key read the data again in two cases.

| what it took | cause | fix |
|---|---|---|
| The new machine ran before the `add`, with a key from an older copy of the operator's file. | To spare the running key, the cutoff was that key's date, which lay before the old key's. Keys of 0.2.0 all have one date, and fared so too. | The cutoff is always the `add`'s order, and names the one key that it spares. No clock is left in a key's date. |
| The nodes lost their files `revoked`. | The markers had the revoked ids, and no cutoffs. | They have both. |

The markers do not keep the removed nodes. That list goes by the view's version, so after every directory was put back it would hide the next removal.

**Cost.** Even a node that ran through its removal needs its next key from a copy of the operator's file that `add` has updated. If an `add` fails after its cutoff, and the next finds another key there, it spares neither.

**Ruled out.** A stale copy given to `add` cannot lower a cutoff, which comes from the view. A key is dated beyond the view only if every directory went back past an `add` or `remove`, which the guide forbids.

**Tests.** Both tries of the case `removed-key-by-stale-file`, and `only_the_last_add_spares_an_earlier_key_and_only_if_its_tries_agree`.
