---
status: fixed
---
# letters-overtake-output: inlined writes passed what a section holds back (fixed)

**Found by.** A model testing plain sections.

**How it showed.** A section ran `file << 'a', file.rdbuf()->sputc('b')`, and the file got `ba`. So it was with `putc_unlocked`. Without optimisation, or once the buffer was full, the call stopped the program.

**Cause.** The compiler inlines these calls into a store to the file's buffer, while all other output waits for the commit.

**Fix.** Each piece of held output notes where the file's buffer stood. At the commit, what the try has stored since is taken out again and put after that piece. The calls have stand-ins too.

**Cost.** None to speak of.

**Test.** `plain::library::letters_that_go_straight_into_a_buffer_keep_their_order`.
