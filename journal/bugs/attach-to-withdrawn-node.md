---
status: fixed
---
# attach-to-withdrawn-node: a program that attaches accepts a revoked node

It has the cause of [missed-revocation](missed-revocation.md), which describes both.
