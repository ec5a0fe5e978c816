---
status: open
kind: slow
summary: A try gets `HF_CONFLICT` if a page that it has read goes cold, and another line of that page is written. Where a leader keeps evicting busy pages, a section can lose so dozens of times, and take over 2 s.
workaround: Retry, as `hf_run` does. Give the nodes enough memory for the busy pages of the homes that they lead.
tests: [`a_write_to_another_line_of_a_cold_page_costs_no_try`](../../testing/sim/tests/suite/paging.rs)
---
# cold-page-is-one-line: sections conflict on different lines of a cold page (open)

**How it showed.** `holdfast chaos --cold`, which evicts every page that it can, ran six nodes on four cores. Five sections took over 2 s, and up to 2.9 s. One of them had 34 tries of about 70 ms each. A later run had one of 45 tries, with no fault.
In a shorter pair of runs, the slowest section with no fault took 1.5 s with `--cold`, and 0.3 s without. No answer was wrong. With nodes that were really short of memory, and kept their busy pages, the slowest took 1.4 s under faults.

**Found by.** [The check of the promises](../../testing/audit/promises/README.md).

**Cause.** [A cold page has one time for all its lines](../../crates/core/pages/paging.md#rules), so a write to any of them fails every try that has read another. The simulator shows that much.
A retry reserves only the lines that it uses, which would not keep such writers away. We take that for the cause of the 34 tries, and have not traced them.

**Not tried.** A leader could keep a page warm while any of its lines is reserved.
