---
status: fixed
---
# strchr-crawls: `strchr` in a section took the time of the whole text

**Found by.** A model that tested the library of 0.4.0.

**How it showed.** A load that split 1.9 MB into lines by `strchr` had not ended after 30 s.

**Cause.** The stand-in measured the rest of the text before it searched. So did `strchrnul` and `index`.

**Fix.** They stop at the first match.

**Test.** `strchr_reads_no_further_than_its_letter`, in [surroundings.cpp](../../crates/ffi/tests/programs/cpp/containers/surroundings.cpp).
