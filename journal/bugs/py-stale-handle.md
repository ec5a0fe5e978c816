---
status: fixed
---
# A Python variable meant two collections

Covers py-stale-handle and py-destroys-new-map. Found by models testing the library and the connectors.

**How it showed.** After `old = books.prices; books.prices = section.create(...)`, `old.destroy()` freed the new map, or `books.yesterday = old` stored the new one while `old` showed the former.

**Cause.** Operations read the handle at their first use, while storing and copying read the field afresh.

**Fix.** The handle is copied when the object is made, and serves for everything. `set_root` gives a field's collection a block of its own, and a pointer to a field that has since got another is refused.

**Cost.** Reading such a field reads its 32 bytes at once.

**Test.** `test_a_variable_keeps_its_collection_when_the_field_gets_another`.
