# Verifying `rewrite`

## The problem
The gate says that every acknowledged update is there exactly once, and none in part. Checksums and a conserved
balance cannot show that: a section that is lost whole, or applied twice, conserves the balance. And the runs that
matter most are the awkward ones: 268 million records, hundreds of processes, some of which lose power, on data that
earlier runs have used and that unrelated runs may be writing. The measured section may not write anything extra.

## Options
All but the last were weighed on paper only.

| option | why not |
|---|---|
| Compare the sum of write counts with the number of picks | A lost and a doubled section of one size cancel. |
| Scan before and after; compare hashed write counts by bucket | Two scans. A stranger's concurrent run, or a killed one, makes it fail falsely. |
| Each section also writes its thread's sequence number | Exact and simple, but one more page and often one more home in every measured section. |
| Sequence numbers in a mapped file; resolve each thread's last section | Lost with the machine's power, and no other machine can read it. Kept as an extra: `--ledger`. |
| Each record keeps a trail of its last writers | A hot record's trail is overwritten within seconds, so a dead process's last sections can vanish from it. |
| **Lanes, random amounts and peeling** | Chosen. |

## How it works
1. **Sections are a function of their name**: (seed, run, seat, thread, sequence). A thread retries a section until it
   commits, asking for the outcome when an answer is lost. So its committed sections are a prefix, and one number
   describes them. The stripes' homes are frozen in the run's plan, so moving slots changes nothing.
2. **Amounts are random 64-bit numbers** that sum to zero in each section. The balance is its own fingerprint.
3. **Each open run owns one of 8 lanes in every record**, where it tallies its writes and amounts. The lane names its
   owner, and a new owner starts from zero. So there is no scan before a run, and runs do not disturb each other. A
   write that overwrites another run's update takes that run's tally back too, so isolation is checked across runs.
4. **The scan** is shared among the parts, and sums the lane into at most 2^20 buckets: 8 MiB whatever the size of the data
   or the number of parts. One part replays the acknowledged sections and subtracts them. Every bucket must be zero.
5. **Dead processes.** Each process publishes its threads' counts in the space four times a second, in a section of its
   own. What it committed after that is found from the data, as in an invertible Bloom filter: a bucket that holds exactly
   one candidate's amount proves that section, and the thread's earlier ones; subtracting them uncovers more. A section that is there
   in part, twice, or after a missing one, leaves buckets that are not zero.
6. **No snapshot.** A scan is many sections. A process that was given up for dead may wake in the middle of it, so a fault
   is reported only when a second scan finds the same sums, which then all held at one moment.
7. **Unfinished runs** stay open in the directory. The next run to finish audits them, as does `--verify-only`. A run that
   fails stays open for good, so every later run on that data fails too.

`audit_tests.rs` plants a lost, a doubled and a half update, a loss that a double would cancel, a section that was told it
failed, and a hole among unpublished sections. `tests/processes.rs` takes a page back in time under a real run.

## What it cannot see
- **A dead process's last quarter second.** If its newest acknowledged sections vanished whole, they look as if they had
  never committed. With `--ledger` on a machine that kept its power, the counts are exact and that is caught too;
  `bench/box` always uses it. Survivors' sections are always exact. Loss at a power cut of every machine at once needs the
  checker's histories (`holdfast chaos`), or a client on a machine that stays up.
- **An earlier, verified run lost whole** and cleanly: it is not replayed again. Loss of part of one shows in the balance.
- **Order.** Amounts commute, so this says nothing about real-time order, or about what a failed try read beyond its
  checksums. That is the checker's job.
- **A ninth concurrent run** has no lane. It checks checksums, and the balance if that holds still.
- **Too many unpublished sections for the data** (several for each bucket) can stall the peeling.

In the last two cases the report says `unknowable` in place of `exact`, and the run does not fail.

## Readings of the workload
- A pick that is not hot is from the other 95% of the pages. Each of a section's homes gets at least one page.
- Homes are drawn first, so `--zipf` ranks each home's hot pages separately. The hottest page is cooler than under one global ranking.
- A record's 96 bytes of filler and its fields are all masked with a fresh random stream: no write compresses, and each changes all 256 bytes.
- `longest_stall_ms` is merged from one bit for each home and millisecond, since a home has stalled only if *no* process
  committed there. Large runs get coarser ticks, and say so in `stall_resolution_ms`.
- With several parts, the rate is everybody's and the latencies are the survivors'. A part counts as a victim if it died, was not
  scheduled for 2 s, or was fenced. Victims are listed with their own slowest section: in a run without faults that list must be empty.

## A wrong guess
The balance first left out the lanes of all runs, the audited one too, so that concurrent runs would not upset it. The
test that takes a page back in time then failed the run rightly, but reported the balance as conserved: the old page's lane had gone
back along with its balance. Now only other runs' lanes are left out.

Loading and scanning first handed out their 4,096 pieces from one cursor in the space. On 16 machines, verifying 16 GiB took about
30 s. One contended word gave only 650 read-and-write sections a second even on one (busy) machine, so the cursor was the suspect. Now each part
starts on a fixed share, and only a dead part's pieces are redone by the others. `--verify-only` at first ignored `--part`, so
that every machine scanned everything, twice; it now shares one scan too.

With 16,000 threads the benchmark's process grew to 23.6 GiB. The stacks were innocent: the allocator's per-thread memory sat in
transparent huge pages. With those switched off for `holdfast bench` it takes 2.4 GiB, and 173 MiB instead of 1,180 at 625 threads.
