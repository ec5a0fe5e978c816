---
status: fixed
---
# An end record that had gone back passed for the last one

**How it showed.** In storage's tests, with a log's slots put back to an earlier version, as by a disk that drops a write. The scrubber called them sound, so a bit that flipped in the last frame at any later time passed for a torn write. And a start took such a record for the last although a whole `NEXT` lay further on, behind damaged frames. Either way the disk counted as whole without entries that it had acknowledged, and the start erased what was left of them.

**Found by.** A second reader of the fix for last-frame, in storage's tests.

**Cause.** The scrubber checked that the two slots had consecutive numbers, but not that these were the numbers that the log had written. The start counted only frames with records as a sign that the record was old.

**Fix.** The scrubber compares the record's number with the log's own, and has an outdated record written again. Any whole frame behind a hole behind the record makes the end unknown.

**Test.** In storage, `ends::a_record_that_goes_back_while_the_node_runs_is_written_again` and `ends::an_old_record_does_not_pass_for_the_last_if_a_segment_ends_behind_it`.

**Cost.** None after a power loss or a kill, which leave neither. A record that goes back, with every frame behind it bad before anything notices, still looks like a torn write: that is an old disk.
