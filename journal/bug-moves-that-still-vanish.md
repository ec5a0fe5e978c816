# moves-that-still-vanish: elements were lost by way of `assign`, nodes and standard parameters

**Fixed, but for the forms that [exception-drops-moved-data](bug-exception-drops-moved-data.md) keeps open.**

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

**What stays.** A `std::` container that is older than the try still loses its elements by way of another `std::` variable. Its buffer looks like a pure function's new result, and [the rule that told them apart was undone](bug-pure-result-refused.md).
A `std::` variable on the way also hides a string of up to 15 characters, which has no buffer, and a container that gets a new buffer or first node there.
A list in braces is copied, so `shared = {std::move(outer)}` is no move into the space.

**Cost.** An assignment to a local container makes a call, as its move and destruction did. A section that sorts 50,000 local strings took 140 to 189 ms, and 122 to 158 before. Following every move between its own blocks took 460.

**Test.** `containers::inner_sections_and_exceptions_keep_each_block_with_one_owner`, in its cases `no_exception_leaves_moved_elements_in_neither_place` and `what_was_not_taken_from_an_outer_container_is_not_refused`.
