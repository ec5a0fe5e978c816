# fenced-by-own-write: a large section on a narrow link gets its program fenced (open)

**How it shows.** A section that takes over 3 s to send, such as 16 MiB at 20 Mbit/s, gets its own program fenced, in every try. It never commits, and nothing of it appears.

**Cause.** The program's beats queue behind its data.

**Why it is open.** No fix has been tried yet. Beats need a way past bulk in the transport.

**Test.** `starved::a_large_section_does_not_get_its_own_program_fenced`. It is expected to fail.
