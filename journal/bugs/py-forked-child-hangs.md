---
status: fixed
---
# A hidden lock stopped Python's threads and children

Covers py-forked-child-hangs and py-lost-home-stops-threads. Found by a model testing the clients.

**How it showed.** A child that was forked while another thread used a map hung for good. A thread that waited for a lost home held up other threads' collections.

**Cause.** Python 3.11's `functools.cached_property` has one lock for all instances, and a collection read its handle under it.

**Fix.** The package has its own, with no lock. Two threads may now compute the same value.

**Test.** `test_a_child_inherits_no_lock_from_a_thread_that_is_describing_a_type`.
