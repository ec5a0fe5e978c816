---
status: fixed
---
# Two copies' tries could have the same tag

**How it showed.** By reading. With equal tags two copies' tries count as one, and half of each may commit.

**Found by.** The project's earlier records, which the review of `b30b8ef7` listed as row A3.

**Cause.** A tag had 32 bits. Nor did anything but the clock tell apart two tries with the same writes.

**Fix.** A tag has 64 bits, and the round's random bits go into it.

**Test.** `half_a_million_copies_that_agree_in_all_but_chance_have_as_many_tags`.

**Cost.** Wire version 37 and disk format 18. Five more bytes wherever a try or a call is named.
