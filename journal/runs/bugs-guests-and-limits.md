# Bugs of the interfaces, and of fixed limits

A reading found seven. Each turned out to have siblings. They were missed because our test programs are well-behaved: they run from `main`, keep their
inputs in local variables, and meet a young cluster.

## The library is a guest in its process
A push to a queue from `atexit` panicked. Our own thread-locals all allowed for being gone, but `rand::rng()` has one too, and the heap used it as well as the queue.
Random numbers now come from a global counter, and a lint keeps `rand::rng()` and `thread::current()` out of the crate.

- `hf_last_error` was empty in an exit handler, since its string had been destroyed. It is now 1 KiB with no destructor.
- Only the C handles knew about forks. A child's copy of a Rust `Space` sent requests to a thread that it did not have. And a section that was open at the fork never ended in
  the child, so each of that thread's later ones would have been born earlier than the last.
- A section that outgrew the process's memory aborted it. The write buffer's large allocations now fail the try. Small ones, and the copies made at commit, still abort.
- Our threads took the program's signals. The mask is now set *before* a thread starts, since one that sets its own is open until it has.

## A body runs many times
`hf_map_insert` swapped the old value into its argument, and the second try stored that. Its value is now `const`, and `hf_map_exchange` has a separate output that may not overlap it. The
sibling was quieter: a get, remove, peek or pop that found nothing left its output alone, so it still held what an *earlier try* had found. Outputs are now always set.

## `plain!` checked the declaration, not the type
It added up the sizes of the listed fields, one of which `#[cfg]` had removed. Forbidding `cfg` would have left the rest: `#[cfg]` on the struct made its name mean another type, references and all, which then got
`unsafe impl Pod`; and a program's own `assert!` replaced ours. The macro now destructures the type that the compiler sees, and checks each field's type and offset.

## Attaching
- **A majority of the first root's addresses refusing** meant `HF_DENIED`. But addresses say nothing once their nodes are removed. Now every address must refuse, or the time be up, and
  no node may have let us in. The price: a wrong secret takes the full 10 s to report if a node is down or was removed.
- **One more node was tried every 100 ms, from node 0 on,** so 10 s reached a hundred. After a second in which no node has answered, the search now covers all of them in 3.2 s, newest first. With cells
  there was a second list, of gateways, walked one silence at a time, so the search goes round the cells. With 600 removed nodes both kinds of cluster failed before, and attach now.
- `status` asked for the view from every n-th node and the first root, all of which may be gone. It then judged by the view of the cluster's first day, listed 606 nodes, and still said HEALTHY. It now asks those that answered.

## Open files
Strangers were bounded and programs were not, so links took every file and the node exited at its next log segment. Retrying the `open` would only have turned the exit into a freeze. Connections now have a budget that leaves the disk
a reserve, and programs get two thirds of it. The metrics port was bounded already, at 64, which the reserve covers. Commands greet as programs do, so a full node refuses `status` too, in words that say why.

## 16 MiB
Each run of bytes had a header of 9, so 16 MiB of `int` fields packed into 52 MiB, over the limit of 48. A higher limit would have passed that one case: single bytes would need 160 MiB, and a home would lock and version
16 million writes one by one. From eight runs on, a page's writes are now one op with one mask of lines, and a run costs one byte more than itself in an array, two if the gap is 64 bytes or more. Fewer runs stay as they were, so the main job is
untouched and a conflict still names its line. The limit went to 60 MiB, just under a message's, and the write buffer's own bound no longer applies to a try's first 16 MiB.

Single bytes strewn over many gibibytes still do not fit, since each page costs a header. They would need prepares in several parts, and up to 64 GiB of pages at each replica.
