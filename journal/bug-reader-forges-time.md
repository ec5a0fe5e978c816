# reader-forges-time: a read-only key can raise a home's clock

**This is open.** It takes a modified client. The library never does it.

**How it shows.** A read names the time that it wants, and the home raises its clock to that. A [voucher](bug-forged-time.md) shows that the root has reached the time, but its check word has no key. A hostile reader
vouches for a later one. The home's next commits are then later than the next stamps, so others read past them until the root catches up. No byte changes. A time far ahead can keep the home from committing.

**Found by.** Going through each message that a read-only key may send, for [keys](keys.md).

**What would fix it.** A keyed check word of 64 bits, under a key that only nodes have. That adds bytes and a hash to every request, and the key must outlast rotations. Or a home holds a read-only key's request until its own news
of the root has passed the time, which adds up to 100 ms to each snapshot. Neither was built.

**Test.** `a_time_that_a_read_only_key_has_forged_hides_no_commit` in the simulator, expected to fail.
