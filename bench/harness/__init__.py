"""What bench/box and bench/peers/run share: child processes, their cost, clusters and faults."""
