---
status: fixed
---
# pure-result-refused: a section that lost nothing gets `Invalid` in place of its exception

**Fixed:** an exception now [undoes the whole section](../decisions/undoing-whole.md), so no move is judged, and none of the refusals below is left.

**Found by.** A model reading the fix of [moves-that-still-vanish](moves-that-still-vanish.md). Release 0.2.0 refuses none of these.

**How it showed.** A section stored a pure function's string in the space, added to an outer vector of strings that had been cleared, and threw. It was refused 50 times of 50.

**Cause.** What a pure function allocates is not in the log, so it looks older than the try. That fix took such a buffer for an outer container's if the try had overwritten a pointer to it.
But a cleared vector keeps its strings' addresses in its spare room, and `malloc` gives those out next.

**Fix.** That rule is deleted. A `merge` or `splice` that takes nothing no longer counts either, and a string that is assigned a view of itself keeps its origin.

**Cost.** The moves that only this rule saw are [lost again](exception-drops-moved-data.md), as in 0.2.0.

**What stays.** Nothing is saved wrongly in these, and a copy in place of the move avoids them.

| refused | why |
|---|---|
| a move from an element or a node of a pure function's result | Its block is not in the log, and is then freed. So is that of an outer queue whose front is moved and popped, which must be refused. |
| a move from a variable that has taken an outer container's elements, has given them back by a copy, a swap or a splice, and is filled again | Only an assignment or its end makes the runtime forget where they came from. |
| a move of a key that was moved into an outer map in the same section | A constant key is copied, which counts, since a temporary's would be lost. |
| a move of the section's own elements from a vector that it then clears, and swaps with an outer one | The buffer outlives the section, though the elements do not. |

A model testing the C++ clients found the last (emptied-buffer-refused) with 12,000 random programs, of which three were refused for no need and none lost an element.
A fix was built that forgets a place when its container is destroyed. It passed that exception on. But an outer `std::string` that went by `std::exchange` into an outer vector, and from there into the space, was then lost once the vector was cleared.
That is refused today, and a loss is worse than a refusal, so the fix was dropped.

The passes could report each pure call, so that only a try which has made one is in doubt. That was only reasoned: printing and number conversions make such calls too.

**Test.** `plain::exceptions`, in its case `what_was_moved_in_is_back_whatever_way_it_went`.
