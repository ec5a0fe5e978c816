# Release 0.2 on many machines

## The questions
One machine cannot show what a packet costs between machines, nor how unequal they are, and this release has had no faulty run on real ones.

1. On FLEET, does a faulty run keep every write, and at what rate does it pass the gates?
2. What are the ratios to the yardstick: flat out for a minute, at half of that, and nearly idle?
3. [The dips of the last minute flat out](congestion.md#fleet-again-at-13d97864c) were put down to a storm of inquiries, which nobody counted. Is that their cause?
4. Where does a section's time go, and a machine's?

A second sitting asked whether the cures hold under the stalls that had staged the collapse, and which of the first one's hints survive more repeats: a core for the node's loop, and a timetable that is always kept.
A third, on 64 machines of one core, asked why their median was 2.5 times the yardstick's, and whether the period or the programs' pace explains it.
A fourth, on both sizes, asked whether hops miss their step of the timetable, and whether later steps cure that.
Four machines then showed whether the node finds the calm cores by itself, since that needs a small machine with its own devices.
