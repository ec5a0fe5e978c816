---
status: fixed
---
# trace-crashes-greenlets: a plain section could crash as it traced a store

**Found by.** A model that was mending another walk of the stack, which had crashed under gevent. This one was shown with a frame that was made to mislead in the same way, and not with gevent itself. Release 0.2.0 has the same walk.

**How it showed.** A section stored a local pointer in the space, and got SIGSEGV.

**Cause.** The runtime notes up to 20 calls that led to such a store, for its message. That walk went on into the section's callers, and a greenlet's first frame leads into another's stack.

**Fix.** The walk ends with the section's own frames.

**Cost.** The message's command no longer shows who called `atomically`.

**Test.** `plain::a_pointer_to_the_processs_own_memory_is_not_saved`, in its case `one_in_a_section_whose_callers_cannot_be_traced`.
