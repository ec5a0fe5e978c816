---
status: fixed
---
# span-length-unchecked: a span of another fixed length opened its root

**Found by.** A model that tested the library of 0.4.0.

**How it showed.** A root's `std::span<long, 4>` became a `std::span<long, 8>`. The new build was let in, and read past the block's end.

**Cause.** Such a span stores only its pointer, and its layout had only its name and its elements' type.

**Fix.** The length is among the type's `arguments`. Those are compared only where both layouts have them, so roots of earlier releases open, and are checked once they are set or recorded again.

**Test.** The pair `span` of [marks.cpp](../../crates/ffi/tests/programs/cpp/layouts/marks.cpp).
