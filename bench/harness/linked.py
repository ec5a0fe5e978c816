"""The workloads on linked data. They are programs of their own, which bench/linked/build puts beside `holdfast`."""

LINKED_WORKLOADS = ["trees", "queues", "orders", "timers"]
