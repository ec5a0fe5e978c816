# restart-beside-full-disk: a restart beside a disk that has long been full stops a group (open)

**Found by** a model that read the fixes for full disks. Release 0.2.0 does the same.

**How it shows.** Something else fills one disk of three, and the others commit about 100 MB. Then one of those restarts. Nothing is served until there is room. Nothing is lost.

**Cause,** by reading. A newcomer is admitted by an entry that the others commit without it. The full disk would first have to log all that it has missed, and uses up its last segment on that.

**Why it is open.** No fix was tried. The leader would have to withhold a backlog that cannot fit, and give way to a recovery election, which needs only that node's vote.

**Test.** The case `restart-beside-full-disk`, which is expected to fail.
