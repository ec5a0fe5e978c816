---
status: fixed
---
# owner-moved-out, owner-moved-in, owner-in-two-places, dropped-block-is-saved, own-list-splices: two owners or none (fixed)

**Found by.** A model testing the connectors of 0.2.0.

**How it showed.** A section moved a `unique_ptr` out of the space or into it, or gave an outer one a new block, and threw. A committed job was then freed under its queue, lost, or saved twice, or a free block was saved.

**Cause.** An exception drops the writes to the space and keeps the local ones, and a move is one of each.

| option, reasoned | result |
|---|---|
| Refuse if local memory holds a pointer that the dropped writes had changed | Refuses `job = queue.front(); queue.pop_front(); throw`, where `job` only looks on. |
| Refuse any move of an owner in a try with an inner exception | Refuses a worker that takes a task, and catches what its handling throws. |
| Put the owners back | Leaves null owners in local containers. |
| **Compare what the owners hold** | Refuses only what would be wrong. |

**Fix.** Both passes announce each function that may change an owner: a `unique_ptr`, or a class with one pointer, a destructor and a move constructor. At an exception, the local owners that outlive the section must hold the same blocks of the space as when it began (`runtime/owners.hpp`).
Otherwise the whole try is undone and throws `Invalid`. A block that the section deleted is not missed: its free is dropped, so it stays allocated. Keeping that free would be unsafe, since its destructor's other writes are dropped.
A local `holdfast::allocator` refuses to free a node of the space.

A raw pointer to a block that an inner section dropped is refused when it is saved. For that the newest 64 such blocks stay allocated until the body ends (`runtime/dropped_blocks.hpp`).
A block's start is also its neighbour's end, which every full vector saves. So in that case the section runs again with spacers between blocks, before it is judged.

What remains is the stated rule for exceptions: a raw pointer to a dropped block dangles in later sections, and elements that were moved into the space are in neither place. Refusing those would fail programs that never look at them again.

**Cost.** In a section, a call for each change of a `unique_ptr`. With GCC, a `unique_ptr` variable stays in memory rather than in a register, outside sections too. Neither was timed.

**Test.** `containers::inner_sections_and_exceptions_keep_each_block_with_one_owner`.
