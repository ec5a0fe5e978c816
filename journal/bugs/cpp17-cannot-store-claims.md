---
status: fixed
---
# cpp17-cannot-store-claims: C++17 could not keep a claim under a root

**Found by.** A model that tested the library of 0.4.0.

**How it showed.** A root that held a `Claim`, a `Lock::Token` or a `Barrier::Member` was refused, and the message asked for a `HOLDFAST_FIELDS` in the library's own struct.

**Cause.** `hf_claim` has two alike fields, as has a `Claim<uint64_t>`, and C++17 shows no names.

**Fix.** The headers list those fields, under the names that C++20 shows. So stored layouts agree.

**Test.** `a_root_may_hold_a_claim_a_token_and_a_member`, in [collections.cpp](../../crates/ffi/tests/programs/cpp/containers/collections.cpp).
