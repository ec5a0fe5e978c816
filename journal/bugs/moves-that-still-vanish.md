---
status: fixed
---
# moves-that-still-vanish: elements were lost by way of `assign`, nodes and standard parameters

**Fixed, but for the forms that [exception-drops-moved-data](exception-drops-moved-data.md) keeps open.**

**Found by.** A model testing the C++ clients, which tried 36 forms against that bug's fix. Release 0.2.0 loses the elements in all of them.

**How it showed.** A section moved an outer container's elements into the space and threw. The exception came out as it was, with the elements in neither place, although the reference promised `Invalid`.
Two right programs were refused instead: one had overwritten its variable since the move, and one moved from an exception that it had caught.

**Cause and fix.**

| form | cause | fix |
|---|---|---|
| `text.assign(std::move(outer))`, a move with an allocator, a local `splice` or `merge` | These were inherited, and told the runtime nothing. | They tell it. |
| `map.insert({std::move(name), 1})` | The pair's key is constant, so its second move is a copy. | The copy of a constant that is moved takes along what had been moved there. |
| a `std::` parameter that is made from a `holdfast::` container | Nothing tells of a standard container's moves, nor of its end. | The conversion's buffer is followed instead. |
| a node handle | The same. | The node counts if it is older than the section. |
| a `std::` parameter that is made from a `std::` container, `std::exchange` | The same. | The buffer counts if an outer section has allocated it. |
| a parameter that is filled from an outer vector's new element | Only inner sections followed the try's own blocks. | The outermost follows them as far as the body's variables. |
| the two wrong refusals | An assignment kept its target's origin. An exception's memory is kept until the try ends. | It drops the origin. Only the exception that leaves the section outlives it. |

**What stays.** A `std::` container that is older than the try still loses its elements by way of another `std::` variable. Its buffer looks like a pure function's new result, and [the rule that told them apart was undone](pure-result-refused.md).
A `std::` variable on the way also hides a string of up to 15 characters, which has no buffer, and a container that gets a new buffer or first node there.
A list in braces is copied, so `shared = {std::move(outer)}` is no move into the space.

**Cost.** An assignment to a local container makes a call, as its move and destruction did. Following every move between a section's own blocks made a sort take three times as long, and was dropped.
A model reading the first version saw sections that mostly move take 2 to 3 times as long. The table has what is left of that, together with the cost of the first fix.
Each section works on 50,000 long `holdfast::string`s, with GCC 12 at `-O2`. Cells give ms, for three runs in turn on 32 quiet cores, each the median of five sections.

| the section | 0.2.0 | `1c2b8f45` | ratio of the medians |
|---|---|---|---|
| sorts an outer vector | 160; 154; 264 | 202; 204; 255 | 1.3 |
| copies it, and sorts the copy | 229; 201; 294 | 307; 406; 381 | 1.7 |
| reverses it ten times | 39; 36; 48 | 75; 76; 75 | 1.9 |
| moves its first string to the end, ten times | 25; 24; 28 | 41; 44; 42 | 1.7 |
| copies it, and erases the copy's first, ten times | 73; 52; 72 | 117; 137; 130 | 1.8 |
| moves each string into the space, and copies all back | 304; 248; 289 | 243; 390; 266 | 0.9 |
| sorts `std::string`s instead | 138; 131; 153 | 138; 148; 147 | 1.1 |

**Test.** `containers::inner_sections_and_exceptions_keep_each_block_with_one_owner`, in its cases `no_exception_leaves_moved_elements_in_neither_place` and `what_was_not_taken_from_an_outer_container_is_not_refused`.
