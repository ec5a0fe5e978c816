---
status: open
kind: slow
summary: A program that has taken 100,000 locks with time limits keeps a core busy while it is idle, and its locks come back late.
workaround: Use few locks with time limits.
tests: [`used-locks-delay-returns`](../../testing/cases/cases/used-locks-delay-returns.py)
---
# used-locks-delay-returns: every lock that was ever used is searched (open)

**Found by.** A model, in its check of the library and its client at release 0.4.0.

**How it shows.** A program that has taken 100,000 locks with time limits keeps a core busy while it is idle, and its locks come back late.

**Cause.** The patrols forget only destroyed queues, so each is searched twice a second.

**Why it is open.** No fix has been tried yet. One to try: search a queue only when one of the program's own deadlines is due.
