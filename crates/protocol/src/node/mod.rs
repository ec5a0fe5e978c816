//! A node: the replicas that one process hosts.
