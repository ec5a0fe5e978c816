# limping-program-starves: a program with a bad link may never get a busy line (open)

**How it shows.** A program whose round trips take over 100 ms, be it only behind its own large section, loses on a busy line for minutes, or for good.

**Cause.** Such a program gets longer claims only once for the sake of its link, or it would hold up everybody else for more than 2 s.

**Why it is open.** The two promises conflict, and the present rule favours the others. No fix has been tried yet.

**Test.** `starved::a_large_section_on_a_narrow_link_gets_past_a_quick_one`. It is expected to fail.
