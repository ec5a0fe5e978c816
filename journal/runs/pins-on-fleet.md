# Pins and quicker hops on FLEET

## The question
[Pins](../decisions/pins.md) and the changes to the timetable have won only in simulation, where rounds take no time and packets cost nothing. Does each win between real machines, against `3d4daf35` and the yardstick?
Both act only with cells, which begin at 48 nodes, so FLEET is the smallest set-up that answers it.
