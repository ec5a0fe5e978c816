---
status: fixed
---
# cold-page-is-one-line: sections conflicted on different lines of a cold page

**Found by** a model, in [the check of the promises](../../testing/audit/promises/README.md).

**How it showed.** `holdfast chaos --cold`, which evicts every page that it can, ran six nodes on four cores. Five sections took over 2 s. One of them had 34 tries of about 70 ms each. Those tries were not traced, but the simulator showed the false conflict.

**Cause.** A cold page had one time for all its lines, and kept that when it was read in. So a write to any line failed every try that had read another.

**Fix.** A cold page's timed patches say which lines changed when, so validation asks them. An eviction adds a patch without bytes for the lines that changed after the horizon.
A page that is read in starts from the time of its settled patches, and each later patch dates only its own lines.

**Not chosen.** Keeping a page warm while a try has read it would let tries pin any amount of memory. A time in each merged line would cost a tenth more for all dirt.

**Test.** `a_write_to_another_line_of_a_cold_page_costs_no_try`, for each order of the write, the eviction and the read. The model in `cold_model.rs` demands that no line seems older than it is.

**Cost.** 8 bytes for each page with patches, and 24 for each recent write to a page that is evicted. A page with over 16 KiB of timed patches has one time until it is read in, which is then under way.
