# The core that takes the disk's interrupts

The main job's rate halved for seconds at a time, and stopped doing so when `taskset` kept everything off one core.
