# Congestion control

## The question for real machines
One machine cannot show what a packet costs between machines, nor how unequal they are. So, on FLEET's 64: what is today's ratio to the fleet yardstick, does it still
collapse flat out, and where does the time of a node and of a program go? On 64 machines of one core: what makes nodes find that they limp with no fault?

The design is in [congestion.md](../crates/core/client/congestion.md).
