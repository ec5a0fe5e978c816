---
status: fixed
---
# set-root-keeps-old-layout: `set_root` did not record a new tag

Found by a model testing the clients. A program whose `Job` was tagged "cents" set a root that an untagged one had set before. A program in "dollars" then opened it.

**Cause.** A stored layout that agreed was kept as it was, and a missing tag agrees with any.

**Fix.** The program's tags and marks are added to it. Replacing it would let Python or C++17 take away what a C++20 program had stored. Fields' names are not added, since readers in Python go by those.

**Cost.** A `set_root` whose JSON is not the stored one reads and parses both.

**Test.** `setting_a_root_adds_the_programs_tags_and_takes_none_away`.
