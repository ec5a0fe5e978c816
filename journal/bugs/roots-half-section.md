---
status: fixed
---
# roots-half-section: `holdfast roots` showed a state that never was

Found by a model testing the nodes and the commands. A program swapped two roots in one section, and half of all listings gave both one address.

**Cause.** Each root was read again in a section of its own, so that a damaged layout would not fail the whole list. `show --as` took its layout from that list too.

**Fix.** One section reads the list, the layouts and, for `show --as`, the data. If a layout is damaged, it runs again without that one. That costs one more pass for each damaged layout.

**Test.** `roots_never_shows_half_a_section`.
