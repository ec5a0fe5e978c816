# letters-overtake-output: inlined writes pass what a section holds back (open)

**How it shows.** A plain section runs `file << 'a', file.rdbuf()->sputc('b')`, and the file gets `ba`. The same happens with `putc_unlocked` after `printf`, and with a program's own `streambuf` that passes letters on by `sputc`.
Each letter still appears once. Without optimisation, or once the buffer is full, the call stops the program.

**Cause.** The compiler inlines these calls. What is left is an ordinary store into the file's buffer, which a failed try undoes. All other output waits for the commit.

**Why it is open.** The runtime sees no call. The pass would have to keep these functions from being inlined.

**Test.** `plain::library::letters_that_go_straight_into_a_buffer_keep_their_order`, expected to fail.
