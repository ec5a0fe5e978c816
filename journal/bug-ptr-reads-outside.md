# ptr-reads-outside: a read outside an object that no type announces (a limit)

**Found by.** The model that fixed [flexible-array-lost](bug-flexible-array-lost.md).

**How it shows.** A method reaches past its object by `this + 1`, by a `reinterpret_cast`, or by a cast to a class that the program never shows to Holdfast or that derives privately. No `->` or `borrow` of the try has covered those bytes.
A read there may give nonsense. A write is refused if it is on the object's page or within 4 MiB after it, and is lost if it is elsewhere. Without a mirror, or with pages larger than 4 KiB, only the nearest bytes are watched.
So it is for a last array of one in a class that hides its fields. The same holds beyond 64 KiB for an array of one in the middle of a block, and beyond a page for one in no block.

**Cause.** `->` hands out an ordinary pointer, and the library does not see what is done with it.

**Why it is open.** Only a page fault could show such a read, and that would need a page for each object. Lending every block whole would make all elements of an array conflict. Plain pointers see each access, and have no such limit.

**Test.** `cpp::a_read_outside_an_object_is_right_or_refused`, expected to fail.
