---
status: fixed
---
# go-back-unrotates: the steps for going back to snapshots left a retired operator's file working

**Found by** a model testing the operator's tools.

**How it showed.** A rotation was finished after the snapshots. After the guide's steps, the old operator's file wrote again, and step 4 spoke only of revoked keys.

**Cause.** Files that are granted during a rotation know both authorities, so only the revocations bar the old one. The steps delete every copy of those, in the directories and the markers. It is a form of the open [missed-revocation](missed-revocation.md).

**Change.** Step 4 and the page on keys say to rotate again. The product is as it was.

**Test.** None of its own.
