# exception-drops-moved-data: elements that were moved in are in neither place (a limit)

**Found by.** A model reading the reference of 0.2.0.

**How it shows.** A plain section moves a local container into the space, and throws. The local one is empty, and the space is as it was.

**Cause.** An exception drops the writes to the space, and keeps the local ones.

**Why it is open.** The forms that harm a block of the space [are refused](bug-owner-moved-out.md). For the rest, two cures were weighed, and neither was built.
To refuse would turn the exception of `orders.push_back(std::move(order)); throw Full();` into `Invalid`, though few programs look at `order` again.
To give the elements back would break the rule that local memory stays as it was at the throw, and would still miss those that the program moved one by one.

**Test.** `containers::what_was_moved_in_before_an_exception_is_somewhere`, expected to fail.
