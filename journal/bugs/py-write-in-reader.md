---
status: fixed
---
# Python misjudged which section a thread was in

Covers py-write-in-reader, py-fork-in-body and py-snapshot-blocks. Found by models testing the library and the connectors. The tests are in `test_sections.py`.

| how it showed | cause | fix |
|---|---|---|
| `run` inside `run_read_only` committed at each retry. | Only writing bodies set the thread's flag. | Every body does. |
| A child that was forked in a body could never write. | It inherited the flag. | The flag is the id of the process that set it. |
| After two greenlets' bodies had overlapped, the thread could never write. | The second put back the first one's flag. | There is no flag now. `run` looks among its callers for a body of this process. |
| Of two generators in `with snapshot`, the first to end ended the other's try. | `__exit__` is not told which block it ends, and took the newest. | A thread's tries on a snapshot last until its last block is left. |

**Cost.** The objects of an inner block stay usable until the outer one ends. They show the same snapshot.
