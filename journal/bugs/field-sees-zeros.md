---
status: fixed
---
# field-sees-zeros: Rust's `Ptr::field` chose a part by a value of zeros

**How it showed.** `route.field(|route| &route.stops[route.count as usize])` pointed to stop 0, and an append overwrote that. In a debug build, `field` also allocated all of a large value (`field-makes-whole`).

**Found by.** A model testing the Rust client.

**Cause.** The closure was shown a zeroed value, only to learn an offset.

**Fix.** It is shown two values, one of zeros and one of noise, and `field` panics unless the offsets agree. Large ones are mapped once, and take memory only at their ends.
Only a macro in place of the closure would be exact, and that would break every program. Memory that faults would be exact too, but it turns a panic into a crash, and Rust's rules do not provide for such a reference.
So that is only the last resort, where a debug build may not have the addresses for even one value. It used to panic there (`field-needs-addresses`).

**What is left.** A closure passes if it reads only the middle of a value of over 128 KiB, or happens to answer alike for both.

**Tests.** `a_field_cannot_be_chosen_by_what_the_value_holds`; `a_field_may_be_of_a_value_for_which_the_process_has_no_addresses`.

**Cost.** The closure must be `Fn`. For a value of over 64 KiB, `field` takes a lock.
