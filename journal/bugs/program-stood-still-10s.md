---
status: fixed
---
# A link that only crawled was never replaced

**How it showed.** One program stood still for 10 s in a run on 16 machines. Its logs are lost, so **that run is still not explained**. What was left of the likeliest cause was a link that brings a byte every 0.8 s.

**Found by.** The project's earlier records, which the review of `b30b8ef7` listed as row H18.

**Cause.** Any byte counted as a sign of life, at both ends.

**Fix.** A read counts only if it leaves no message unfinished, or once 4 KiB have gathered. Otherwise the dialler finds the link mute, and dials around it.

**Test.** `so_is_one_that_crawls_either_way` in the transport. The run itself can have none: without its logs there is no other cause to stage.

**Cost.** On a path that gives one link under 5 KB/s, a message that takes over 0.8 s never arrives, since its link is replaced each time. A link that brings whole small messages, however late, is still kept.
