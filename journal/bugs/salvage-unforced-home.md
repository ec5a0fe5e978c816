---
status: fixed
---
# salvage-unforced-home: a salvage of images from different moments gave no backup

**How it showed.** Six machines were imaged under load, a second apart, and the images were salvaged. Every group elected a leader, and `force` found nothing to force. Every `backup` then timed out at one home.

**Found by.** A model that tested the operator's tools, on real processes.

**Cause.** The older home had a try in doubt whose commit the newer one had forgotten. A home does not answer such a question, since in a running cluster only a deposed leader asks it. It made an exception only for a home or a root that had been forced on.

**Fix.** In a salvage every such question is answered, with "aborted". A deposed leader may get that answer too, so in a salvage no decision is enacted before it is logged. The real cluster is unchanged.

**Test.** `salvage::a_salvage_ends_a_doubt_whose_commit_the_other_home_has_forgotten`, in the simulator. It fails without the fix.

**Cost.** The backup may hold half of such a section, as any salvaged one may.
