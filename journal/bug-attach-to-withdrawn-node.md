# attach-to-withdrawn-node: a program that attaches accepts a revoked node (open)

It has the cause of [missed-revocation](bug-missed-revocation.md), which describes both.
