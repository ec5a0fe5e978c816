---
status: fixed
---
# arrow-installs-handler: a program can notice the handler behind `->`

**Fixed in 0.4.0,** where [a `Ptr` no longer guesses](../decisions/ptr-guesses-nothing.md) its section or its object's extent. The test is `a_wide_section_takes_no_addresses_and_no_signal_from_its_process` in `typed.cpp`. Plain pointers still have their own handler, which names a stray access. What follows tells of 0.3.0.

**Fixed for the program's own handlers. Open for a program that asks which handler is set.**

**Found by.** A model comparing [that handler](ptr-reads-outside.md) with 0.2.0, which had none.

| how it showed | cause | fix |
|---|---|---|
| An earlier handler ran on the alternate stack, which it had not asked for. | Ours always had `SA_ONSTACK`. | It keeps the earlier one's choice. |
| A later handler, set by `signal`, passed a fault on, and the earlier one never ran. | Ours was called with one argument, and read through the second. | It reads the details only if the present handler has `SA_SIGINFO`. |

A later handler also stays in place now if the earlier one has `SA_RESETHAND`.

**Cost.** A system call for each fault.

**What stays.** After the first writing `->`, `sigaction` shows a handler where 0.2.0 showed the default. A crash reporter that installs itself only over the default therefore stays off.
And if a later handler passes nothing on, a stray access behind `->` reaches it as a crash, with nothing saved. With no handler at all every such access would, and with an open mirror its write was lost in silence.

**Tried.** A prototype put the earlier handler back whenever the last mirror closed. An idle program then saw the default. Beside one thread that ran sections it saw ours in 989 of 1,000 looks, so a crash reporter would be on in some runs and off in others.
By reasoning it would also add a fault: `sigaction` cannot compare and swap, so putting one back can replace a handler that another thread has just set. It was not kept.

**Test.** `cpp::faults_outside_a_mirror_end_as_they_would_have`. The rest: `an_arrow_leaves_the_handler_of_faults_as_it_was`, expected to fail.
