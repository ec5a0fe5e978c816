---
status: fixed
---
# long-readers-stop-counters: long read-only tries beside busy lines stopped a home

**How it showed.** 32 threads added to 64 counters while some 1,700 read-only tries were open, each for 25 s, at another home. After 35 s the counters' home committed nothing for 7 to 14 s, and lost its leader several times. There was no fault, and no wrong answer.

**Found by.** A model that tested the nodes, on real processes.

**Cause.** When an undo record went, the line's image was made for each pinned reader that lacked one, and each image took a walk over the page's whole chain of records. That chain is long when the horizon lags, as it does once a program has over 256 readers open.
Every add also scanned all the images of its page, in case it fell before one. Busy lines that are written, not added to, took the same walks.

**Fix.** There are no images any more. A record that goes is folded into a *stride* of its line, which undoes all changes between two pinned stamps: for each word, the value before the first write, or the sum of the adds.
That needs no walk and no scan, and an add that comes late is folded like any other. A reader undoes the records, and then the strides back to its stamp. Records of writes now cover whole words, since half a word cannot be folded with a sum.

**Test.** In `home/versions.rs`, `the_work_for_a_change_does_not_grow_with_the_open_readers` counts the records that are looked at. `a_pinned_reader_sees_its_stamp_through_any_mix_of_writes_and_late_adds` checks what readers see against a replay, and passes with images too.
The case that showed it now has no election, and its slowest section takes 0.2 s.

**Cost.** While a reader is pinned, each change costs a stride's checksum twice. A record of an unaligned write has up to 14 bytes more. No format changes.
A read of a busy line's past still walks the page's records back to its stamp, and now the line's strides too.
