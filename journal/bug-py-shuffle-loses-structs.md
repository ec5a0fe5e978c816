# py-shuffle-loses-structs: swapping two structs stored one of them twice

Found by a model testing the clients. `random.shuffle` of an array of 20 structs committed with 11 different ones left.

**Cause.** As in NumPy, a struct that is read from an array means its place. In `a[i], a[j] = a[j], a[i]`, the second store reads what the first has written. The reference said to copy first, but nothing enforced it.

**Fix.** Storing another object or a list over a struct, a span or its elements marks the live objects that show them. Storing such an object is refused. Copying at each read would make the swap work, but fetch every struct whole.

**Cost.** One entry in a weak dictionary for each live struct.

**What stays.** A dict or a record marks nothing, since it usually changes the same struct, and nothing tells that from a swap. Nor is a field of a replaced struct marked, or an overlapping slice while over 100 objects are live.

**Test.** `test_a_swap_that_would_lose_a_struct_is_refused`, and `test_a_swap_with_one_record_loses_no_struct`, which is expected to fail.
