# Checks of the promises
Later checks are data, in [bench/results/checks](../../bench/results/checks). This entry has those from before, and the reviews of changed fault tests.

## With calls and the cache of lines
Made on `8c235c3` by someone who wrote none of the code, on one machine with a load average of 6 to 92. Each run was made once ([the data](../../bench/results/checks/2027-01-05-calls.json)).
- **`holdfast chaos --seed 2301 --seconds 300` broke P6.** One section of 896,517 took 2.57 s, in one try, while a leader lost 20% of what it sent. The cause is not known.
  No answer was wrong. With no fault the slowest took 1.84 s. The run had only the seed's first 26 faults, so it does not show that [the calls of 4.6 s](../decisions/line-cache.md) are cured.
- **The outside check** now has a wide load, with calls and cached lines. Under ten faults, its 261,053 commits and 93,920 calls broke no rule, and the slowest section took 0.82 s.
  Another process saved 64,934 of the calls, and 817,139 lines came from the cache. The older load passed too, with 0.62 s.
- **Chaos with 64 callers** and sixteen faults, seed 2302, kept every promise. The slowest took 1.69 s.

Nothing ran on real machines or with cells, and the known misses of calls were not tried again.

## A limit that was raised, and put back
`2116000` gave a simulated cluster 30 s for each eight homes to be whole after an operator's order, where it had 30 s in all, because
[storms of 24 nodes had failed](../decisions/oracle.md#where-the-simulator-itself-was-wrong) while homes were still being moved. `5b29a02` made a stall fail again, but slow moves still passed, so the test was not as strict.
`82c0beb` made the moves quicker and put the old limit back. Someone who wrote none of the three read them, and found the limit as it was on `59ff892`.

## Changed tests of calls and fair waiting
Each was read by someone who had not written it.
- **A dead caller's add** (`c5d9df1`) **was not as strict.** It rightly stopped counting on an add that may never have committed, but then let one appear at any time.
  Now all readers that begin after the bound must agree on it.
- **The oracle and resent segments** (`fc9d853`): as strict. It takes each segment once, by its number, and so drops none that it has not heard.
  The older rule was never committed, so the new one was compared with [its description](bugs-calls.md).
- **The larger scopes of the model `view`** (`698f39f`) **are narrower:** three runs for four, fewer ticks, and no scope with two foreign tries. The old test never finished, so
  no result was lost, and the scopes that always run are unchanged.
  The two foreign tries are back, with two runs: 32 million states and no counterexample. Four runs remain unchecked.
- **Four tests of a home's reads that expect `Queued` at once** (`9825c72`): as strict. Each still shows that no data comes early. The wait still ends after exactly 5 s,
  and a read of a slot that has not arrived is still not called queued.
- **The deleted test of `IfStarved`** (`9825c72`) went with its rule. What the rule was for, that adders do not starve a wide read, keeps its test, with the same load and timeout.
- **A young batch whose call has lapsed** (`f70fdc6`) replaces nothing. The other home's yes shows that the batch itself is good. The test fails if calls never lapse.
- **The coordinator's tests after its break-up** (`55b92a4`): as strict. The accessors reach the same state. One test now demands that no request at all is settling, and another ends
  its doubt by the program's own note.

## The check before that
The last of them was made on `59ff892` by someone who wrote none of the code. Each run was made once.
**Every run passed. Nothing was found lost, no answer was wrong, and no section that P6 covers took over 1.7 s.**
All the machines had Linux 6.18 or later, with BBR as the default. No fault test has been weakened since `cd5e502`.

## Chaos
With 12 homes and 4 compute nodes, on 6 nodes, or on 9 in 3 cells. Each run had 10 cores of one busy machine.
76301 had broken P6 before, and the other seeds were fresh. A seed does not fix the timing, so one pass proves little.

| seed | 76301, cells | 98601, cells | 98600 |
|---|---|---|---|
| scenarios | 48 | 48 | 40 |
| committed sections | 1,902,143 | 1,867,477 | 2,957,463 |
| failed tries, whose reads were checked too | 353,853 | 347,623 | 559,613 |
| outcomes asked for | 81,063 | 80,461 | 77,934 |
| wrong answers, lost or doubled writes | 0 | 0 | 0 |
| tries orphaned in commit; slowest to settle | 23; 0.52 s | 20; 0.76 s | 17; 0.50 s |
| tries open across a fence; applied | 22; 0 | 26; 0 | 21; 0 |
| tries on homes with no majority; committed meanwhile | 23; 0 | 14; 0 | 22; 0 |
| the slowest section | 1.08 s, `erratic-disks` | 1.08 s, the same | 1.01 s, the same |

## The simulator
| seeds | simulated hours | failed | slowest section under a single fault |
|---|---|---|---|
| 100,000 from 100,000,000 | 374.7 | 0 | 1.67 s |
| 30,000 from 101,000,000, `--cells` | 114.5 | 0 | 1.39 s |
| 30,000 from 102,000,000, `--upheavals` | 151.0 | 0 | |
| 20,000 from 93,000,000, `--cells --replaced` | 59.0 | 0 | 1.46 s |

The last row repeats the seeds that held the failure on `727e5b0`, and the others were fresh. Seed 93001118 runs as it did then, up to the needless new term, which is gone.

## Real machines
Nine virtual machines of 2 cores in 3 cells, each with a node and a recorder, and `rewrite` on one more. In turn, the root's leader was cut off for 10 s, one machine lost power,
one was paused for 10 s, one lost power and came back with an empty disk, one lost 20% of what it sent for 10 s, and all lost power.

- The records pass `holdfast chaos check --clock-error-ms 100`: 403,598 committed sections, 113,041 failed tries and 46,834 outcomes. 72 tries were in doubt, and 44 were refused as fenced.
- Each of `rewrite`'s 318,177 acknowledged updates was found exactly once. So were the 65,687 of a second run, which the last power loss ended.
- Under the single faults, `rewrite` had a p99 of 64 ms, and at most 0.62 s.
- The slowest on a recorder that was not cut off or paused took 1.60 s, as the pause began. Under the other faults it was 1.02 to 1.28 s, and with no fault up to 1.25 s.

`check` is not told the faults' times, so here it does not judge P3, P5, P6 or P7. The recorders' times are read from their records.

## One-off programs, through the C interface
Separate C programs recorded transfers, adds, allocations and snapshots, for a separate checker.
Nine nodes in 3 cells were killed, paused, and restarted with empty, old and damaged disks, singly and while all restarted. A majority was lost, and programs were killed and paused.

- **No wrong data** in 196,502 committed sections. Under a single fault the slowest took 1.01 s, and 0.62 s in a `rewrite` beside it. When all nodes restarted, it was 1.69 s.
- Read-only tries of 29.8 s and writing tries of 70 s committed under writers. Quick writers waited the 70 s behind those.
- `HF_UNAVAILABLE` came only while the majority was lost. 2,124 outcomes were true, 305 of them more than 2 minutes after the try.
- Not repeated: short timeouts behind a slow section, killing writers of 16 MiB, wiping a home, and `hf_attach` giving up after 10 s.

## Earlier checks
- **On `727e5b0`:** three runs of chaos with 7.0 million sections, 180,000 seeds, nine real machines, and 207,163 sections in C. No data or outcome was wrong, and P6 held with 1.55 s.
  But **in seed 93001118 with `--cells --replaced`, a reader got a conflict with no fault under way**, as it does on `cd5e502`. A new replica had deposed a healthy leader.
  [Fixed](bugs-simulator.md#a-newcomer-deposed-a-healthy-leader) in `59ff892`.
- **On `cd5e502`:** six runs of chaos with 11.8 million sections, 180,000 seeds, nine real machines, and 200,380 sections in C. No answer was wrong, and P6 held with 1.48 s.
  But **one C read got `HF_UNAVAILABLE` from a healthy cluster**, behind slow writers. So did two on `b23e80a`. [Fixed](bugs-interface.md) in `727e5b0`.
- **On `8ac362a`:** two runs of chaos with 4.1 million sections, 40,000 seeds, and six real machines. No answer was wrong, but **seed 76301 with cells broke P6**: three sections took 2.06 to 2.28 s
  under `outgoing-loss`. The lossy leader was slow to notice. [That is fixed](../decisions/lost-packets.md).
- **From `0755e90` to `56f2291`:** eleven runs of chaos with over 19 million sections, 372,000 seeds, six and nine real machines, and 1.9 million sections in C. No answer was wrong. These failed:
  - On `0755e90`, 9 C sections on a healthy cluster got `HF_UNAVAILABLE` behind a slow one. `2ccfa0f` made that rarer.
    It also made `hf_wait_for_change` [report a change where there was none](bugs-interface.md), which the check missed and `make test` found. Fixed in `8ac362a`.
  - On `2a4eff6`, P6: 2.69 s in the simulator's seed 51022269, with `--cells`. [Fixed](after-effects.md#added-nodes-had-no-way-round-a-cut-link) in `b23e80a`.
  - On `2a4eff6` and `b23e80a`, P6: 2.32 s in seed 50019445. Two faults overlapped. [The test was wrong](bugs-simulator.md#two-faults-that-passed-for-one-the-test-was-wrong).
- **Two fault tests were replaced** then, and both were reviewed by someone who had not written the change. The simulator now waits for a slow disk's last write before the next single fault, and holds that wait to the same bound
  (`56f2291`); seed 50019445 now ends before any node dies. With cells, `cut-compute-link` now cuts the link that the recorder uses most, instead of one that may be idle. Its first replacement never struck the recorder
  that has no node on its machine, and was turned down. Both keep their limits, loads and seeds. One other test went with its feature (`906a485`).
- **On `3aacf52`, `735cb3f` and `34d4ed8`:** seven runs of chaos with 12.6 million sections, 300,000 seeds, and six real machines. No answer was wrong, but three of the four runs with cells failed.
  Seed 81534 broke P6 under packet loss twice, with 2.006 s and 3.56 s, and the second time two homes never went back to their preferred leader. In seed 91603 a fault struck nothing. [All are fixed](after-effects.md).
- **The simulator,** four runs of 100,000 seeds from `92df382` to `79090b2`: 7, 4, 3 and 4 failed. Four of those failures were wrong answers or diverged replicas, and the
  rest were stalls or a panic after `force`. [All are fixed](bugs-simulator.md).
- **Chaos,** three runs on those commits, with 4.0 million sections and no wrong answer. One failed by a fault of the test, and one by a section of 5.6 s
  under `cut-link` ([both](bugs-chaos.md#from-the-last-check)).
- **Sixteen real machines,** on `746cc9e`, with power losses, a cut and a pause: 239,993 recorded sections and 804,019 of `rewrite`, with nothing lost and no wrong answer.

## The last round's changed tests
Each table is by someone who had not written the changes in it. Where such a reader changed a test in turn, a later table has the verdict on that.

### Dismissal, recovery elections and the operator's word
| test | change and why | verdict |
|---|---|---|
| `absentees::`, those that expected dismissal | demand the wait, then the data | right |
| `absentees::`, the renamed ones; `readmits` | names; there is no dismissal to match | as strict |
| the two tests of a recall | the recall's check is gone with it | right |
| `absentees::`, `identity::`, `forced::`, `regressions::`, `disks::` with `give_the_word` | demand that exactly these nodes are awaited, then the same data | right |
| `disks::intact_entries_behind_*` (2) | gave the word unasked | **weakened; tightened.** They demand the wait, and get no word once the end is known again |
| other `disks::` tests with `write_off`, `files_of_different_times_*`, `pairs::restart`; two of `puppets::` | the word, without demanding the wait | accepted: they test something else, the word is on the one doubtful disk, and other tests demand the wait |
| `puppets::a_voter_probes_once_*` | silence is a reason after elections in vain | right; it also checks the term |
| `steps::` (2), `members::revive_the_former_root` | the root asks outsiders; the word is added | as strict, or stricter |
| commands `resize`, `force`, `identity`; node `the_only_good_copy_is_waited_for` | the refusal or the wait, then the word | right |
| storms | the word only on a named, running, spoiled node | right. Reckless storms would hide a good disk that is taken for empty; the others would not |
| chaos `dead-and-restart`, `dark-machine`, `newest-away`, `mayhem` | the block, then the return or the word | right (read, not run) |
| planted `ReturnedMemberExcused` | gone with dismissal | right |
| `two_old_disks_wait_for_the_third`, `a_node_that_was_given_up_and_never_stopped_*` | changed in this reading: also after `kill -9`, which ends the admission | stricter |
| `a_woken_twin_and_an_empty_disk_in_a_pair_*`, `a_woken_twin_an_old_disk_and_one_*` | changed in this reading: the first also has an old disk; the twin runs for a second before the others start | still expected to fail; no third reader |

### Founding, the model of recovery, and starved sections
| test | change and why | verdict |
|---|---|---|
| `set_aside`, `grow_and_put_the_first_directory_back`; chaos `live_another_history`, `removed-node`, `unmounted-root` | They delete the marker, so that the other rules are still tested. | As strict. |
| Other old and empty disks in chaos and the testbed | They now keep their marker. | Easier for the root. The simulator still runs without markers. Accepted. |
| `a_cluster_that_has_grown_is_founded_anew_with_all_its_nodes` | Removed: it demanded the second founding. | Right. Its successor demands the refusal. |
| `a_broken_file_...`, `a_file_of_an_earlier_release_...` | New version numbers; every older file is refused. | Right. Edits are still checked elsewhere. |
| `histories.rs` | One-node clusters are no longer skipped. | Stricter. |
| Model: `two_recover_without_a_member_whose_dismissal_is_committed`, `no_dismissal_costs_the_quorum`, `a_recall_is_not_committed_...`, `a_dismissed_member_stands_in_...` | Removed with dismissal. | Right: their rules are gone. |
| Model: `a_member_that_returns_...`, `a_recovery_election_brings_no_dismissed_...`, `empty_disks_are_noticed_beside_...`, `a_twin_does_no_harm_beside_...`, `a_lone_voter_asks_its_dismissed_learner` | Removed with dismissal. | Their scopes still make sense for an ended admission. Restored as `a_group_bears_its_usual_faults_beside_an_ended_admission` and `a_lone_voter_asks_a_learner_whose_admission_has_ended`. They hold. |
| Model: `the_root_cannot_bear_a_woken_twin_...` | Split. One half demands the write, and is expected to fail. | Right. |
| Model: `the_root_shrinks_...`, `a_founding_that_is_cut_short_...`, the walks | Five nodes; one rule has become spare; more scopes. | Accepted. Every rule is still named by a test. |
| Model: the enemy of `EmptyBesideOld` | No old disk from a time of one voter; a twin counts as a bad disk. | Accepted: the kind is new, and what is left out is a known issue. |
| Changed in this reading: `limits::one_old_disk` | The second node's image was made after the write, so the runs could differ. It is now away, with one image in both. | Tightened. |
| Changed in this reading: `limits::one_stands_still` | The paused node got messages that the snapshot never did, and the times differed. It is now cut off too, for as long. | Tightened. |
| Changed in this reading: `old_directories_do_not_go_on_...` | Also checks the advice. | Tightened. |
| Changed in this reading: `long_walks_find_nothing_without_the_spare_rules` | One rule left its list for `no_admission_is_logged_behind_a_pending_change`. | The test was wrong. The new one demands the failure. |

The last four have had no second reader.

### The log's end
| test | change and why | verdict |
|---|---|---|
| storage `salvage`: cut, refused, vanished and zeroed ends; `ends`: first base, new log, last segment | "unknown" or "anything" became the exact last entry | stricter |
| `salvage`: bad bit in the last frame, power loss in a start, the two starts on a full disk, damage on both sides of a segment's end | no rescue now: the group is set aside, and intact entries must be readable | as strict for data; the repair is a recorded cost |
| `salvage`: manifests, marks, torn frames remembered | those parts are gone; the same damage demands the exact last entry | as strict |
| `salvage`: nothing deleted until recorded (two), a start records a frame | stop between the two flushes | as strict |
| `power_losses_leave_..._only_whole_batches`, `a_bad_block_..._is_no_damage`, `a_torn_frame_on_a_full_disk_...` | no part of a batch; no unknown end; no wait | stricter |
| `checkpoints_are_kept_...`, `whole_frames_behind_a_hole_...`, `the_end_of_an_earlier_log_...` | with and without the record | as strict |
| `a_large_catalogue_is_not_in_every_frame` | renamed, same body | **weaker in effect**: its figure leaves out the record, which has the catalogue twice at each flush. The old property is gone by design, and is a recorded cost, unmeasured |
| `histories` | two excuses gone, new faults; a history ends when a whole log is deleted | stricter, but the five old regression seeds no longer tell their stories |
| `room`, `damage`, `harness` | the record's bytes; no marks | as strict |
| `crashes` | unchanged, and blind to an unknown end on a disk without groups | tightened |
| sim `intact_entries_behind_an_unknown_end_...`, `..._behind_a_hole_...`, `..._of_an_old_last_frame_...`, `a_draft_that_has_what_a_damaged_frame_held_...` | also hide the record, and three now get the operator's word | **weakened**: nothing demanded any more that their own damage heals unaided. Restored as `no_damage_around_a_last_frame_makes_a_group_wait_while_the_end_is_recorded`, which passes |
| sim `the_others_wait_...`, `loose_entries_...`, `..._outlast_restarts`, `..._in_doubt_no_longer`, `an_earlier_log_...`, the helpers | an old disk or a lost record stands in for a torn frame | as strict |
| sim `disks::pairs`, `--rot`, the chaos injector | no loss is excused; more may be damaged | stricter. In pairs, a disk with an unknown end gets the operator's word |
| puppets `a_candidate_does_not_win_if_a_quorum_of_damaged_disks_...` | the torn rule is gone | its winning half had no damaged disk at all; it now has one |

### Salvage and backups
| test | change and why | verdict |
|---|---|---|
| the_operator_is_told_of_both_sides..., a_view_that_slept..., nor_does_it... | Both sides of the order held one value | Tightened: a write before the order reaches one side only |
| twins_that_slept_through_a_force... | Lost its write and one check | Restored in two of its three rounds. In the third a force comes first, so no write can exist |
| an_order_to_force_the_witness_on_loses_no_call | Turned round, but took any success | Tightened to the exact result and count |
| an_order_to_force_the_witness_on_makes_it_forget_no_commit, a_root_that_was_told_to_go_on..., the model's forgotten order | Turned round | Stricter |
| Three restores into a forced cluster, two unit tests of receipts, vouched_outcome, five rules of the model, a_home_that_was_once_forced_on... | Removed with their mechanisms | Right. L31 needed the new test above |
| The other tests of forced.rs, identity.rs, moves.rs and leaders.rs | A write after a force became a refusal, and a read of the earlier value or a check of the generation | As strict as a salvage allows |
| Three forcing_a_lost_home_* | Merged | All three cases remain |
| Three tests that asked for an outcome; discarded_replicas_..._deny_no_commit...; a_try_that_failed_takes_effect... | Demand the refusal, are removed, or are turned round in salvage.rs | Right |
| a_home_that_grows_back_after_a_force_takes_no_write | No longer loses two disks under a write | Right: it can have none. Its sibling for a swap remains |
| The commands' force.rs, identity.rs and status.rs; admin's verdict | Go by salvage | As strict, and they compare the originals too |
| puppets, steps, disks, restores | Begin a salvage first; one removed field | Unchanged in substance |
| `--forces`, `--histories`, storms that end in force | No excuse for the real cluster; a salvage is only read | Stricter on answers. `--histories` demands no progress of the real cluster after its last salvage |

### What programs link
| test | change and why | verdict |
|---|---|---|
| build_id's test of a shared library | Two functions no longer share an id. | The old demand was the bug; the new test keeps the rest and adds to it. |
| plain_generated.cpp | Inverts the space between sections, since saved local pointers are refused. | As strict: restarts are still forced in the program, and the comparison is the same. |
| `static_from_a_reading_call` | `strcoll` for `strspn`, which has a stand-in now. | As strict. |
| calls/plain.cpp, `call` | Captures the counter. | As strict. |
| calls/plain.cpp, `is_in_place` (this reading) | Also accepts the test's own executor thread, only while that runs the workers' calls. | The old one was wrong. Nobody else has checked this. |
| O4's test (this reading) | A cheaper pattern, and a new name. | Demands a part of the same promise. Nobody else has checked this. |
| `so_is_one_whose_witness_failed_over_between_the_two`, `no_restart_winds_back_the_programs_own_heap` (this reading) | No longer expected to fail. | Stricter. |
| `a_call_does_not_run_on_its_commit_by_another_executor` (text unchanged) | The rival now gets the call only once the deaf executor's session has lapsed. | Passes, but may test less; not checked by a planted bug. |

### Copies, checksums in memory, and links
| test | change and why | verdict |
|---|---|---|
| transport `wire.rs`, all | Speak through a peer written from the document, since records are no longer TLS's | Right; as strict |
| `our_records_are_tls_and_so_are_our_key_updates` | Renamed; also demands key updates | Stricter |
| transport `relayed.rs` | A valve can drip | The old tests assert the same |
| `a_crashed_epoch_is_packed_after_its_day_and_answers_as_before` | Bound 32 -> 45 bytes | Right: just the 5 of the tag and the 8 of the salt |
| `disks::spoil` | Sums the entry anew, or followers would refuse it | Right; the other form has its own test |
| `assert_disputed` | Demands an elected leader that does not serve | Right: the old one demanded the bug |
| admin's test of `DISPUTED` | One more case | Stricter |
| the simulator's loads | Ask by name, as programs do | Right |
| `Acks` literals, `only_so_many_requests_wait`, the client's bench, a helper in copies.rs | Types only | Same |
| `Unapplied::of_entry`'s assertion | Compares the start alone, since the checksum is cut off | Still identifies the entry |
| `a_dial_that_waits_for_a_greeting_finds_that_the_machine_was_reset` (new) | In this reading: it checks that the reset went unheard before it lifts the filter, so that no probe can come between | As strict. It still uses real time: 9 s for a probe due in 1 s |
| two helpers in `disks` | In this reading: they take a scene or a setup | Same |

### Reads in real time, fences, and lost homes
| test | change and why | verdict |
|---|---|---|
| `scale::busy_gateways_keep_to_their_packets_and_cross_the_grid_in_one_period` | Bound of 7 periods for 5: the stamp adds two crossings | As strict. The slack is still one period, over six crossings and not four. It measures 73 ms of the 84 allowed; with the gateways put out of phase it measured 102 ms and failed |
| `calls::sharing::a_section_that_waits_for_a_line_which_an_older_call_keeps_is_queued` | Waits 76 ms for 60 | As strict. The 16 ms are exactly the stamp's round trip, so the home has the same 60 ms. Same assertions |
| `timeouts::a_call_that_is_made_just_after_a_pause_times_out_as_usual` | Names the root, not home 0 | Right: the root is now asked first. Same time bound |
| `traps::trap_07_not_found_is_never_concluded_from_a_stale_view` | It needed the stale read that is now forbidden | Right, and it demands more |
| `lines::a_retry_fetches_in_one_round_what_the_last_try_read` | 2 round trips for 3 | Stricter |
| Three tests of a process's own commit in `lines.rs` | No two open tries to make it "busy" | Right: that mode is gone |
| `depose_unbeknown_to`, twice | Lets stamps through | Right: its users would only wait for the root |
| Three tests in `fences.rs` and two in `calls/aftermath.rs` on what a try or call saw of a fence | The looking try opens before the root falls silent | Right. Same assertions |
| `calls::aftermath::nor_if_its_executor_was_still_catching_up_with_an_earlier_call` | Renamed and restaged; `seen == None` became `seen != Some(5)`, which the author's list omits | Acceptable: the earlier call reads another word, and 5 is the one wrong answer |
| `detach` to `detach_at_once`, in tests and the nemesis | A leaver in mid-commit is no longer fenced at once | Right: it keeps the harder case |
| Planted `OwnCommitUnseen` | Gone with its mechanism; two new ones | Right |
| The two tests of late-fenced-write and unchanged-then-fenced-write that are expected to fail (the reader's change) | Their staging is fixed, so they now suspend the home | The old staging is a passing test, at 13 moments, with and without cells. **Nobody else has checked this** |
| `a_dead_copys_write_is_not_applied_long_after_the_original_has_left`, `…though_its_fence_cannot_be_logged`, the coordinator's bench (the reader's change) | Helpers drawn out; the bench fills the new field | Same steps and assertions |
| The simulated operator in a salvage (`seed/mod.rs`, the reader's change) | The fixes shifted the seeds. In seed 284 the operator ordered a force for 30 s of a root that had no leader, since it waited for the operator's word on an emptied disk. The operator now gives that word in the same loop | Same deadline and demands. Seed 284 and 150 reckless seeds pass. **Nobody else has checked this** |

### Memory, room and copies
| test | change and why | verdict |
|---|---|---|
| `bounds.rs`, now `bounds/main.rs` | Moved; its allocator also counts pages. | Only additions. |
| `holdfast-structure`, `crates()` | Ignores `holdfast-known`, as a dev-dependency alone. | Accepted: every other edge still counts. |
| `steps.rs`, `puppets.rs` | A new result type and a new field. | As strict. |
| `World::start` | Panics if a start is refused. | Right: every run with a memory limit now checks that too. |
| `limits::one_old_disk` | The second node is away, with one image in both runs. | Right. The runs now differ only in the write, and both assertions are unchanged. |
| `limits::one_stands_still` | The paused node is cut off too, and node 0 dies at the same time in both runs. | Right. The harmless run is harder than before, and must still answer. |
| `old_directories_do_not_go_on_...` | Also waits for `status` to name node 3 as needed. | Only an addition; it waits for a state, not a time. Read, not run. |
| `long_walks_find_nothing_without_the_spare_rules` | One rule left its list. | Right. `no_admission_is_logged_behind_a_pending_change` demands, exhaustively, that the scope holds with the rule and fails without it, and passes. |

### What the second readings changed
| test | change and why | verdict |
|---|---|---|
| `a_call_does_not_run_on_its_commit_by_another_executor` | Text unchanged, but the rival now got the call only after the deaf executor had dropped it too | **Tested nothing:** it passed with its guards taken out. Restaged, so that the witness gives the session up first. Same assertions; it now fails without those guards. The restaging has had no further reader |
| calls/plain.cpp, `is_in_place` | Also accepts the test's own executor thread | Right. The old one demanded what is not promised. A declined call still fails it, since that runs on the caller's thread. In such a run it does not show that a body travels to another process |
| `less_than_sixteen_mebibytes_commit_as_a_few_single_bytes_of_each_page` | 7.3 MiB in 1.1 million pages, for 16 MiB in 5.6 million; expected to fail | Accepted as a showing of the open bug. **Not as strict** as a test of a cure: tighter packing would pass it and leave the old pattern refused. The bug's file keeps both patterns |
| `so_is_one_whose_witness_failed_over_between_the_two`, `no_restart_winds_back_the_programs_own_heap` | No longer expected to fail | Stricter. The first fails if a superseded executor's calls are handed on at once |
| `no_call_reads_the_executors_variables`, `what_leaves_no_such_pointer_is_saved`, `dismiss`, the heap's helper `free` | Additions, a message, a type | As strict, or stricter |
| fences: the two that are expected to fail | Staged with a suspended home, since the old staging is fixed | Right. Same demand and message. The old staging passes at 13 moments, and demands that some send a prepare |
| fences: two helpers drawn out; the coordinator's bench | A new field | Same |
| `a_woken_twin_and_an_empty_disk_in_a_pair_*`, `a_woken_twin_an_old_disk_and_one_*` | Also an old disk; the twin runs a second first | Right. The first now excuses only its last assertion |
| `two_old_disks_wait_for_the_third`, `a_node_that_was_given_up_and_never_stopped_*` | Also after a kill | Stricter |
| `disks::intact_entries_behind_*` (2) | Demand the wait before the word, and in one round no word | Stricter |
| `limits::one_old_disk`, `one_stands_still` | The two runs made alike | Right; same assertions |
| `long_walks_find_nothing_without_the_spare_rules` | One rule left its list | Right: a new test demands that rule |
| `old_directories_do_not_go_on_*`, storage's `live`, `an_order_to_force_the_witness_on_loses_no_call` | One more demand each | Stricter |
| `a_candidate_does_not_win_if_a_quorum_of_damaged_disks_*` | Wins beside one damaged disk, not none | Stricter |
| three of `forced::`, `twins_that_slept_through_a_force_*` | A write that only one side has | Stricter. The twins' test awaits a whole cluster after its later forces only at its end, since it holds one replica's messages back |
| `a_dial_that_waits_for_a_greeting_*` | A check moved before the filter is lifted | As strict, with one race fewer |
| the seeds' salvage (`Runner::force`) | The operator also gives the word that the root waits for | Accepted: only on spoiled nodes, after the oracle has judged, and the demands are the same. The real command would force a leaderless root instead, which these seeds do not do |
| `a_lost_home_is_salvaged_and_the_cluster_returns_in_full_if_its_disks_do` | Restarts every node, not only the home's | Right: whether the root waited depended on whether the survivor's admission had ended, and either outcome is allowed. Every assertion is the same |
| `holdfast-structure`'s helper for files | Takes an extension | Same |
| `disks`' two helpers, `Drive::spoils`, `World::thaw` | Parameters and new faults | Same |

### The last changes
| test | change and why | verdict |
|---|---|---|
| `a_lost_home_is_salvaged_and_the_cluster_returns_in_full_if_its_disks_do` | Restarts all nodes, not only the home's | The old one was wrong: by condition 5 the root may go on once the survivor's admission has ended. Now no replica has kept running, so it must wait whatever the timing. Every assertion is the same: as strict about salvage. It no longer has running members beside the empty disks; `two_of_five_that_kept_running_go_on_beside_an_empty_disk_once_all_answer` has a like case. Read, not run |
| `a_call_does_not_run_on_its_commit_by_another_executor` | Restaged | Stricter. It fails with both `has_vouched` and `has_calls_of` taken out. With only the first out it passes |
| `spawn_raise`, `send_about_x`, the test executor | Made public; one more procedure | Same |
| `calls::circles` (2), `two_first_tries_*`, `and_one_that_would_have_lapsed_*`, `a_section_that_only_subtracts_*`, `an_empty_peer_does_not_keep_*` | New | Each was seen to pass, and to fail with the fixes switched off. All run on simulated time |

### Removed tests that the tables above name only in part
| removed | what stands for it |
|---|---|
| `a_dismissed_member_stands_in_for_one_that_is_given_up` | Nothing: it went with dismissal. |
| `a_home_that_was_once_forced_on_is_intact_again`, `discarded_replicas_that_are_the_home_again_deny_no_commit_to_a_program`, `a_forced_root_excuses_no_write_from_after_its_home_was_forced_on` | Nothing commits after a `force` any more. `salvage::` demands that, and `--forces` excuses no loss in the real cluster. |
| `a_receipt_from_before_a_later_runs_zeroes_opens_nothing`, `a_restore_that_never_opened_the_cluster_makes_good_what_a_forced_home_has_lost`, `so_does_one_that_began_after_the_root_was_forced_on` | `a_salvage_of_a_half_restored_cluster_yields_no_backup`. No restore goes into a forced cluster. |
| `a_try_that_failed_takes_effect_if_only_a_deposed_leader_is_left` | `a_try_that_failed_takes_no_effect_though_only_a_deposed_leader_is_left` |
| `after_a_force_a_witness_denies_only_the_tries_of_later_epochs` | `a_force_puts_only_the_earlier_epochs_in_doubt`. A salvage tells no outcome. |
| `forcing_a_lost_home_takes_back_no_slot_that_was_written_meanwhile`, `forcing_a_lost_home_takes_back_no_slot_that_was_zeroed_meanwhile` | `forcing_a_lost_home_brings_back_its_slot_whatever_was_waiting_to_write_it` |
| `nor_what_forcing_only_a_home_has` | `a_lost_home_is_salvaged_and_the_cluster_returns_in_full_if_its_disks_do` |

### From `97784301` to `d58dbb71`
From the diffs; what was restored was also run. The testbed, the checker, `holdfast chaos` and the golden traces did not change. The restorations are judged [below](#the-restorations).

| test | change and why | verdict |
|---|---|---|
| `room::a_section_over_all_homes_gets_its_turn_*` | Any failure of the section had failed the test. It now ends in `HF_UNKNOWN`, which counts as the known issue | **Weakened, and not restored:** the old demand fails. The README and [the bug's file](../bugs/large-try-loses-on-full-disk.md) say so. A cure needs leaders to know their followers' room in the log, and was not tried. `nor_is_it_left_in_doubt_there` now holds the old demand, and is expected to fail |
| storms: a spoiled node keeps its marker beside a first node that has not heard of its removal | They no longer stop spoiling disks in that state | Stricter there, but **weakened** elsewhere: the marker also stayed if that first node was merely away, or was the first of two old disks. Restored: it stays only beside one that was spoiled earlier |
| `copies::assert_apart` | 3.25 s for 1 s, since a fence now has a notice | Right for the two tests that need a fence, and a recorded cost. **Weakened** for `copies_of_a_fenced_or_joining_program_*`, which needs none. It has its 1 s again |
| `fences::a_live_programs_prepare_is_refused_*` | Commits every 163 ms for every 245, so that four still send a prepare. Only the fenced epoch's prepares count | The second is right. The first **dropped the old moments**, which are back beside the new. They need three prepares, not four: a program without beats now stops after 0.75 s, a recorded cost |
| two seeds of `open::`, 80301241 and 80412109 | Replaced by staged tests in `absentees::` | Those are stricter, but **the seeds were dropped**. Restored as `seeds::the_seeds_that_lost_an_added_node_pass` |
| `calls::traps::a_fenced_callers_call_takes_nothing_*` | Without the notice, so that the batch is still young | Right, but **no longer in a real cluster's set-up**. It now runs with the notice too |
| three more of `calls::traps::`, and four of `calls::aftermath::`, without the notice | With it, the prepare's age would refuse it, and the leases go untested | Right. The planted bugs still name the three, and `nor_from_the_moment_of_its_callers_fence` has the notice |
| `an_executor_does_not_vouch_for_a_caller_*` | No batch is sent, where it was refused | Stricter |
| `detach_at_once` to `detach`, in tests and the nemesis | A leaver always tells the root again | Same |
| storms: half of those that age prepares have no notice, and there a caller leaves in mid-batch | For the leases, as above | Accepted. But only a quarter of the storms now have both of a real cluster's rules, where half had. Timed runs all have them |
| storms wake a twin beside an empty disk | It had been spared. Its hang is made 4 s longer | Stricter. Beside an old disk it is still spared, which is a known issue |
| `confused::a_compute_node_cannot_end_the_epoch_of_another` | Waits for the notice too | Right. The other epoch must last longer |
| `two_copies_resume_from_one_snapshot_*`, in C | A fence of 3 s and a sleep of 5, for 1 and 3 | Right: shorter fences are refused. The margin is the same |
| `absentees::a_node_that_only_slept_goes_on_*` | Beside an empty disk, only if its clock stood still | Right: going on was [the bug](../bugs/sleeper-vouches.md). A new test demands the wait, and then the data |
| the three `a_woken_twin_*` that are expected to fail | Their fixed stagings left them | Right. Each of those is a passing test, with the same demand |
| `so_is_one_whose_witness_failed_over_between_the_two` | Watches from the failover's start; the old leader returns later | As strict. It could miss the hand-out before |
| `outrun::a_section_that_only_subtracts_*` | Without steps, or the copy is not outrun | Right. The old set-up is a new test, with the same demands but for the setback |
| `shipments::a_move_that_is_stuck_*` | 85 to 99 of 100 commit, for 30 to 69 | Stricter: the old one demanded the bug |
| `lateness_lengthens_a_timeout_*` | 740 ms for 1 s at the old delay, by the new rule | Right. The cap is still demanded |
| `readers_see_their_stamp_*` | Versions begin as the product now begins them | As strict |
| `a_witness_does_not_grow_*`, `a_program_that_is_fenced_again_and_again_*` | From one table's unit test to the simulator; no longer expected to fail | Right: the fix is a refusal, which no table shows. Both also demand the answers |
| `past_the_sizing_rule_it_ends_*` | Removed with the questions to the allocator | Right. `commands/memory.rs` has real limits |
| `a_reader_outlasts_a_change_of_leader`, `sections_on_different_lines_*_across_a_change_of_leader` | Moved to `versions::`; no longer expected to fail | Stricter; the same steps |
| `nor_is_it_just_after` (2), `nor_does_one_whose_programs_clock_stood_still`, `of_three_machines_one_is_late_*`, three of `starved::`, `a_followers_checkpoint_that_hangs_*`, `a_read_that_the_process_has_no_room_for_*` | No longer expected to fail | Stricter. Each keeps its staging and its limits |
| the outside check | More registers and tries are judged; two more forgeries | Stricter |
| the wiretap, the coordinator's bench | Put pieces together, by their true sender | As strict: they see the same whole messages |
| the models | A last vote, a sleep | Only additions. The old scopes are unchanged |
| `leaders::`, `receipts::`: forged prepares | Summed anew | Right, or the checksum would be what refuses them |
| `limits::one_stands_still`, `puppets::`, `steps::`, `identity::`, the tally's and the server's unit tests, the format's number in storage's test and the fuzzer | Helpers, new fields and types | Same |

### Four changes from before the round
| test | change and why | verdict |
|---|---|---|
| `472c973d`: chaos `latent-damage` | Spares an entry's last copy, and a page's second | Right for entries: no system survives the loss of all three. **Weakened** for pages, since two bad copies must be borne. Restored since: only a last usable copy stays, and `a_page_may_go_bad_twice_*` demands that |
| `9ae8f666`: storms | Leave a twin asleep beside a voter that has forgotten its successor | **Weakened:** it hid a real bug. Restored beside an empty disk, which is fixed. Beside an old disk or a stopped clock it stays out of the storms, as [twin-in-a-pair](../bugs/twin-in-a-pair.md), whose test is expected to fail |
| `945e10e1`: `a_replica_that_logs_again_helps_to_commit_nothing_*` | No jitter on the slow disk | The test was wrong: chance decided whether its staging ended in time. As strict: the limits and the last assertion are the same, and the base's flush still lasts for thirty of its looks |
| `4dd2b2f3`: `grow_and_put_the_first_directory_back` | Copies the directory once the write is decided | Right: it is about the root, and its assertions are the same. The case that it now avoids is [a wait](../bugs/lone-home-old-disk-locks.md), with a test of its own |

### The restorations
`09f7c92f` and `ce1604a2`, from the diffs. The second only adds tests.

| test | change | verdict |
|---|---|---|
| storms: who keeps its marker | Only beside a first node that was spoiled earlier and is left behind | Stricter: each node that keeps it now kept it before. It draws no random number |
| `copies::assert_apart` | 1 s again where no fence is needed | Stricter, and the other two keep their limit |
| `fences::a_live_programs_prepare_is_refused_*` | The old moments beside the new | Stricter than just before. The old moments need three prepares where they needed four, but that only guards the staging: each prepare must still be refused |
| `calls::traps::a_fenced_callers_call_takes_nothing_*` | With and without the notice | Stricter; the body is the same |
| `seeds::the_seeds_that_lost_an_added_node_pass` | The two seeds again | Right. A seed's run shifts with the code, so the staged tests are what holds the causes |

One test was changed with [outvoted-while-away](../bugs/outvoted-while-away.md), and that has had no second reader. In `a_replica_that_has_missed_the_end_of_a_dispute_*` the wrong replica's digests are now lost until the failover.
Otherwise it is outvoted before it can be elected. The limits and the assertions are the same.

### The fixes of the testers' finds
| test | change and why | verdict |
|---|---|---|
| `copies_that_cannot_be_one_are_refused` | became `a_part_and_then_its_whole_are_one_object`: the same programs must now save the right values | as strict |
| `the_c_functions_see_a_write_through_a_kept_reference` | no longer expected to fail; four more cases | stricter |
| `unseen.cpp` | if a stall makes its own process the executor, it attaches anew; only runs in a worker count | weaker for a while, and now as strict as at first. [Read again](#unseencpp) |
| `node_line`, in the tests of `force` | follows the path that running.md now gives | as strict |
| patterns on `ToHome` and `FromHome`; requests that the tests build | they carry a voucher, and so reach the same code | as strict |
| `a_plausible_time_that_was_never_issued_hides_no_commit` | no longer expected to fail; seven kinds of request | as strict for a confused program. A time that is forged on purpose has no test of its own now, and falls under one-key-no-roles |
| `a_large_section_that_has_lost_commits_over_a_narrow_link`, `a_section_that_only_subtracts_*` | no longer expected to fail; also in large steps | stricter |
| `a_section_over_all_homes_gets_its_turn_*` | four speeds of disk, and it must commit once there is room | stricter, but a check that small sections go on was added and then dropped: they nearly stop |
| `a_reference_to_a_part_sees_writes_to_the_whole`, `parts_before_wholes_cost_no_try` | the first try must commit; the checks of a throw that is gone went with it | as strict; stricter |
| `a_block_that_fits_goes_round_an_allocation_in_doubt` | On a loaded machine its commit was once not sent, so nothing was in doubt. It now stages that again, up to ten times | as strict |
| `a_command_that_was_paused_before_its_order_undoes_no_later_one` | no sleep | stricter |
| `a_repair_does_not_end_a_dispute_by_spreading_the_wrong_entry` | no longer expected to fail | stricter |
| `a_replica_that_has_missed_the_end_of_a_dispute_*` | drops the wrong replica's digests until the failover | the same assertions, but it **probably no longer guards** that replica's own doubt, since the voters now remember it too |

### Rows W10 to W14
These are the [weakened tests](known-rows.md) that no fix had touched.

| | the weakening | verdict |
|---|---|---|
| W10 | A calm seed whose load dawdles for up to 6 s excused every slow section | Needed for writers: without it 43 of 150 calm seeds fail. A dawdler is itself slow, and [others wait behind it](../bugs/slow-body-holds-others.md). **Narrowed:** a read-only section that does not dawdle must now keep the 2 s there. 900 fresh calm seeds do, and 30 of 150 fail if the dawdlers are counted too. Seeds with single faults dawdle for 0.2 s at most, and were never excused |
| W10 | No answer is judged after `force` in reckless seeds | Needed: that is now a salvage, which may lack commits and says so. It must still be readable, and `--forces` judges the real cluster |
| W11 | The lone root's test copies its disk once the write is decided | Needed: an earlier copy can [wait for good](../bugs/lone-home-old-disk-locks.md), which the guarantees allow. That case has its own test |
| W12 | The C test's call waits only once in its caller | Needed. A change fails a try that waits, so a body that always waits on a line that keeps changing commits only by luck. With the old body, two runs of three had not ended after 150 s. That a run which has waited commits is demanded on a quiet line |
| W13 | A retry's round trips, 3 for 2 | Restored: the test demands 2 again |
| W13 | Terms in office in 100 s, 4 for 3 | Follows a changed rule. Waits of 5, 25 and 50 s, as [documented](../../crates/core/peers/peers.md), allow exactly four. The count is still exact |
| W13 | Calls that make no crowd, 3 for 9 | Follows a changed rule (`65ac66e4`): a call also counts once for each that waits before it, so the fourth makes ten. Both sides of the threshold are still demanded |
| W13 | A disk without jitter | The test was wrong, as judged [above](#four-changes-from-before-the-round) |
| W14 | Smaller scopes of `reads` and `view` | The full searches never ended, and were not tried again. All five old scopes are now in `make test` as 20,000 random walks each, which find nothing, and do find a counterexample when a rule is left out. Walks prove nothing |

### Tests that had not been seen to fail
Each fix was taken out, a part at a time, and its tests were run.

| taken out | what failed |
|---|---|
| a page's checksum at a read, or at a write | `a_bit_that_flips_in_memory_*`, for each |
| the checksum of an old version, a prepared write, a prepare on its way, an entry, a waiting command, or an outcome and a result | at least one test for each, named for it |
| [start-after-moves](../bugs/start-after-moves.md): making way, or keeping the readers' bytes | both of its tests; the second |
| the same: a leader's handing over of its versions | **nothing** among the simulator's tests of moves and versions. `a_leader_keeps_the_freed_pages_that_a_slot_displaces_for_their_readers` is new, and fails |
| [restore-keeps-freed-pages](../bugs/restore-keeps-freed-pages.md): skipping freed pages, or writing those that are used again | its test, for each |
| [going round a lost home](../bugs/others-wait-for-a-lost-home.md): the detour, or the other turnstile | `blocks_of_a_few_runs_*` and `so_do_large_blocks_*`, for each |
| the same: the section's word on who answers | `blocks_of_a_few_runs_*` |
| the same: asking all homes before "no room" | `a_space_whose_last_room_*` and `so_do_large_blocks_*` |
| the same: a second peek, after the first has found a home silent | **nothing.** The exact search then goes round that home, so only conflicts are saved. No test was added |

### unseen.cpp
The file is younger than `b30b8ef7`, so it was compared with its first version, `bd43bf15`, by someone who wrote neither. It was read, not run. **It is as strict.**
Every `CHECK` is the same, each case still needs three runs in a worker's executor, and the limit on the wait is the same. The only addition is that the process attaches anew if it has become the executor itself. Runs there never counted, and still do not.

### After `9e93b870`
Each verdict is by reading, and by a tester who had not written the change.

| test | change and why | verdict |
|---|---|---|
| all tests on the testbed | it [starts nodes without a fork](../bugs/large-read-times-out.md); no test was touched | as strict. Only the chance meeting of a fork and a section is gone |
| `no_restart_winds_back_the_programs_own_heap`, `a_pointer_to_the_processs_own_memory_is_not_saved`, `two_bodies_under_one_name_*` | more cases | stricter |
| `the_runtime_takes_nothing_from_a_pool_*`, `a_dispute_does_not_end_because_the_right_replica_*`, `many_short_waits_cost_*`, `so_do_first_tries_*`, `nor_does_one_that_had_read_nothing_by_then` | no longer expected to fail | stricter |
| `a_dispute_does_not_end_because_its_record_is_damaged` | its helpers were split | as strict |
| `a_block_that_fits_goes_round_an_allocation_in_doubt` | no longer expected to fail; also a free in doubt, and a check of the heap | stricter, but its timeout had been raised from 10 s to 60 s. That was put back |
| the simulator's calm seeds | a reader that does not dawdle must keep 2 s | stricter |
| `and_the_small_ones_go_on_while_it_waits`, `nor_is_it_left_in_doubt_there` | Both are expected to fail, and stopped showing their bug when timing shifted. They now try more speeds of disk, which were picked by a scan | stricter as demands. But one speed that fails is enough to keep them expected, and the second fails at only one |
| `so_do_those_that_lose_a_conflict_on_their_way_to_it` | its outage was cut from 80 s to 15 s | **weaker.** That was put back |
| `a_disputed_home_comes_with_the_ways_out`, `typed_beside_c.cpp`, the test of local pointers | more cases | stricter |
| the heap's test memory; three tests that now build as C++20; the skip of the test of a time namespace | follow the code; the skip is now listed | as strict |

In a full run on a machine with a load of 150 to 220, `a_read_lets_go_of_what_it_has_fetched_*` failed: its read of 192 MiB ran out of its 10 s. It takes 1 s alone, and took under 2 s in a full run on a quiet machine.
It was staged later, with the node and the program on one core. Beside 0, 4, 8 and 14 busy loops the read took 1.2, 2.9, 4.8 and 8.4 s, and the node's own work stayed at 0.5 s. So nothing stalls or is sent twice.
The read needs about a seventeenth of a core, and with less its timeout ends it, as the header promises. Its timeout and its size are unchanged, but it now has a test program of its own, so that the suite's compilers do not take its cores.

### Changed after the runs beside other load
[The runs](../../bench/results/checks/2027-01-06-repeats.json) have each failure and its cause. The verdicts are by a reader who had not written the changes.

| test | change and why | verdict |
|---|---|---|
| `a_read_lets_go_of_what_it_has_fetched_*` | moved, as above | as strict. The move removes only the suite's share of the load, so a crowded machine can still fail it |
| `a_backup_outlasts_its_old_versions_and_a_leader` | It looked up its data in a single try, which failed when the test's own process was fenced. That look-up is now retried | as strict. As before, any error ends its wait for dropped versions, where only a conflict should |
| `one_thread_keeps_many_sections_open` | A commit got a conflict while the root changed its leader, which the header allows. At first, any section could then be retried alone | **weaker.** Replaced as the reader asked: all 1,000 must commit at their first try in one round of three, a round may fail only if a term rose in it, and all words are read back. A second reader found that as strict, and its read-back stricter |
| `nor_is_it_left_in_doubt_there` | the same six speeds, also with one larger disk | stricter |
| `and_the_small_ones_go_on_while_it_waits` | 21 speeds, with the former four among them | stricter |
| chaos | a new check of order without load | stricter. It could pass without a read, and now demands one |

### More tests that had not been seen to fail
Each was run with its fix taken out, and failed.

| test | what was taken out |
|---|---|
| `the_systemd_unit_hands_the_node_the_kernels_log` | the node's use of its standard input; and each of the unit's two lines, in the text that the test has built in |
| `an_answer_that_comes_after_a_majority_of_the_root_shows_no_earlier_order` | the rule that only the first majority counts |
| `an_admission_that_has_not_reached_its_process_casts_no_doubt` | the exception for such an admission |

### After `74369617`
Each verdict is by reading, and by a tester who had not written the change.

| test | change and why | verdict |
|---|---|---|
| `nor_does_one_if_that_replica_alone_was_heard_before_and_after`, `the_right_side_of_a_dispute_outlasts_a_removal_that_is_logged_already` | no longer expected to fail | stricter |
| `a_pointer_to_the_processs_own_memory_is_not_saved` | two more cases | stricter |
| `the_right_side_of_a_dispute_outlasts_damage_from_before_it_has_heard_of_it` | its staging moved into a function | as strict |
| the audit's `strangers` | it [waits for the stranger, and has a larger buffer](../bugs/audit-strangers-false-alarm.md) | as strict. A slow capture can still fail it for no fault of the nodes |
| chaos `death-in-restart` | it [waits for a move of the root to end](../bugs/chaos-picks-in-mid-move.md) before it picks its nodes | as strict |
| `one_that_has_missed_the_end_of_a_dispute_*`, `and_those_of_a_long_hole_in_that_log` | Both are new. Their staging was shared, and the second's damage became one stretch | slightly **looser**: a wait had grown from 10 s to 60 s, and nothing checked that the stretch was damaged. Both were put right |
| `no_call_times_out_among_dozens_*` | It is new. Its fix was undone, so it is expected to fail | **weaker**, as the undoing requires. It accepted any status, and now only `HF_UNAVAILABLE`. Its program failed so in 19 runs of 19 |
| `a_root_that_is_forced_on_from_empty_disks_*` | it [stages its cluster anew](../bugs/staging-hangs-on-placement.md) if the homes are not placed as it needs | as strict |
| the testbed, chaos and the benchmarks | they leave no [second marker](../bugs/refound-from-first-file.md) | as strict. Only that marker's own tests see it |

Twice a shift of the simulator's timing made `single_faults_keep_their_bounds_after_a_replacement` fail, in seeds 63 and 231: a try was told `HF_FENCED` well after a clock had jumped. The test is unchanged, and [the library was](../bugs/unfenced-sleeper.md).

## Changed tests after `94057aa9`
Someone who had written none of the changes read each against its old form, up to `dfb94858`: 69 tests that are gone or renamed, over 100 whose bodies differ, and the helpers, models and nemesis that they use.
**None accepts lost or wrong data.** Thirty-five are weaker on availability, as [halting](../decisions/halting.md) and [forgetful-voters](../decisions/forgetful-voters.md) intend. One limit of time stays raised, and one model's faults were narrowed.
No seed or oracle changed, and every planted bug is still caught.

### Put back
| test | what was looser | now |
|---|---|---|
| `a_call_that_gathers_for_longer_than_a_hold_lasts_is_not_starved_by_younger_sections` | It failed after `307c47d1`, with 41 misses against 36, and its latency was cut from 20 ms to 16 ms. | 20 ms again. It passes at 17 to 20 ms. Which later change cured it was not traced. |
| `a_replica_that_has_voted_among_other_processes_does_not_vouch_beside_an_empty_disk`, `a_voter_without_an_admission_may_have_been_admitted_by_an_election_that_no_log_shows` | Each accepted two lists of awaited nodes. | One list. |
| The three users of `stage_a_rejected_node` | Nothing checked the staging any more. | The rejected node must have missed the write. |
| `a_halt_does_not_end_because_every_record_of_it_in_the_logs_is_damaged` | It no longer checked that the disks were damaged. | Each log must have a hole. The old check cannot hold: a replica now counts as whole without that record. |
| `bad_calls_are_invalid`, in C | Three bad inputs no longer went to `hf_define`. | They do again. |
| Liveness in the model of recovery | A group might wait for any node that had forgotten its candidacy, even one with a sound disk. | Only for one that is not sound. |

### Replicas that differ (`c52ea46e`)
**Weaker on availability.** The group had to heal and serve. Now it must refuse, and a salvage must give the same bytes.

| was | is |
|---|---|
| `a_follower_that_differs_is_copied_afresh` | `a_follower_that_differs_halts_its_home_and_every_replica_names_it` |
| `a_leader_that_differs_gives_way_to_the_majority` | `so_does_a_leader_that_differs` |
| `a_copy_that_has_agreed_with_all_on_every_page_outvotes_like_any_other` | `a_copy_that_has_agreed_with_all_on_every_page_can_be_salvaged_like_any_other` |
| `a_home_in_dispute_serves_nobody_under_any_leader_until_a_third_replica_decides` | `a_halted_home_gets_no_leader_though_a_third_replica_returns` |
| `the_replicas_that_were_right_in_a_dispute_serve_at_once_when_they_are_elected` | `the_replicas_that_were_right_serve_a_salvage_together` |
| `a_dispute_in_a_pair_ends_when_the_operator_empties_the_wrong_node` | `a_halt_does_not_end_because_the_wrong_node_is_emptied` |
| `a_dispute_does_not_end_because_a_prepared_try_writes_to_the_page` | `a_halt_does_not_end_because_a_prepared_try_writes_to_the_page` |
| `a_dispute_does_not_end_because_a_prepared_try_writes_the_bytes_that_differ` | `a_halt_does_not_end_because_a_prepared_try_writes_the_bytes_that_differ` |
| `a_replica_that_is_away_when_it_is_outvoted_does_not_serve_its_bytes` | `a_replica_that_is_away_when_it_is_found_to_differ_does_not_serve_its_bytes` |
| `it_is_copied_afresh_soon_after_its_return_and_then_serves_at_once_when_it_is_elected` | `it_halts_soon_after_its_return` |
| `a_replica_that_has_missed_the_whole_of_a_dispute_does_not_serve_its_side_of_it` | `nor_does_it_serve_them_if_the_third_has_missed_the_sample` |
| `a_replica_that_has_missed_the_end_of_a_dispute_does_not_serve_its_side_of_it` | `the_two_that_agree_do_not_go_on_without_the_one_that_differs` |
| `two_sound_replicas_end_a_dispute_in_which_the_third_was_damaged` | `two_sound_replicas_do_not_end_a_halt_in_which_the_third_was_damaged` |
| `a_dispute_does_not_end_because_the_right_replica_is_rebuilt_elsewhere` | `a_halt_does_not_end_because_the_right_replica_is_rebuilt_elsewhere` |
| `the_right_replica_of_a_pair_is_replaced_only_once_the_operator_has_ended_the_dispute` | `the_right_replica_of_a_halted_pair_is_not_replaced` |
| `a_node_that_only_a_wrong_replica_of_the_root_has_registered_registers_again` | `a_root_whose_replicas_differ_halts_too` |
| `a_home_admits_a_restarted_member_after_a_wrong_replica_of_the_root_has_led` | `it_stays_halted_when_a_member_restarts` |
| `a_dispute_ends_for_a_learner_too` | `a_learner_halts_too` |
| `a_replica_that_refuses_a_copy_in_a_dispute_says_so_and_emptying_it_first_is_a_way_out` | `a_halt_does_not_end_because_all_but_the_right_replica_are_emptied` |
| `a_dispute_ends_though_the_third_replica_is_a_commit_ahead_of_the_log` | `a_halt_holds_for_a_third_replica_that_is_a_commit_ahead_of_the_log` |

**Weaker on availability.** These were expected to fail, since the group did not recover. It still does not: that is no longer demanded. The data is.

| was | is |
|---|---|
| `views_from_a_wrong_root_are_replaced_though_its_node_dies_at_once` | `it_halts_though_the_node_that_has_noticed_dies_at_once` |
| `emptying_the_wrong_replica_before_one_that_is_behind_is_a_way_out_too` | `a_halt_does_not_end_because_all_but_the_right_replica_are_emptied` |

**Weaker.** The same bytes are demanded, but the right node alone no longer has them all. A peer must last until the salvage, and run in it.

| was | is |
|---|---|
| `a_repair_does_not_end_a_dispute_by_spreading_the_wrong_entry` | `a_repair_does_not_end_a_halt_by_spreading_the_wrong_entry` |
| `the_right_side_of_a_dispute_outlasts_a_bad_bit_in_another_page` | `the_right_side_of_a_halt_outlasts_a_bad_bit_in_another_page` |
| `a_replica_that_has_not_heard_of_a_dispute_takes_only_the_entry_that_it_lacks` | `a_replica_that_has_not_heard_of_a_halt_takes_only_the_entry_that_it_lacks` |

**They stage less,** since the old state cannot arise: a dispute that has ended, a repair during one, or a removal without a comparison. The bounds and the data are the same.

| was | is |
|---|---|
| `a_replica_that_has_missed_the_end_of_a_dispute_doubts_itself_though_nobody_suspects_it` | `the_one_that_differs_stays_halted_though_nobody_reminds_it` |
| `a_dispute_outlasts_the_loss_of_a_whole_checkpoint_and_then_of_power` | `a_halt_outlasts_the_loss_of_a_whole_checkpoint_and_then_of_power` |
| `a_replica_that_is_mended_and_restarts_before_it_hears_of_a_dispute_does_not_end_it` | `a_replica_that_is_damaged_before_it_hears_of_a_halt_does_not_end_it` |
| `a_dispute_does_not_end_because_the_right_replica_is_removed` | `a_halt_does_not_end_because_the_right_replica_is_due_to_be_removed` |
| `the_right_side_of_a_dispute_outlasts_a_removal_that_is_logged_already` | `the_right_side_of_a_halt_outlasts_a_removal_that_is_long_due` |
| `so_it_does_if_the_removal_is_committed_already` | `so_it_does_if_its_digests_are_all_late` |
| `and_those_of_a_long_hole_in_that_log` | `so_does_a_long_hole_of_a_halted_replica_in_a_salvage` |
| `one_that_has_missed_the_end_of_a_dispute_takes_the_entries_beyond_its_own_log_in_runs` | `a_damaged_replica_takes_the_entries_beyond_its_own_log_in_runs` |
| `a_damaged_replica_that_has_missed_the_end_of_a_dispute_is_repaired_while_the_home_is_busy` | `a_damaged_replica_is_repaired_while_the_home_is_busy` |

**As strict, or stricter.** The same staging and refusal. Most now demand the right bytes from a salvage too.

| was | is |
|---|---|
| `a_disputed_home_is_salvaged_without_the_wrong_node` | `a_halted_home_is_salvaged_without_the_wrong_node` |
| `a_dispute_does_not_end_because_one_of_a_pair_restarts` | `a_halt_does_not_end_because_one_of_a_pair_restarts` |
| `a_dispute_does_not_end_because_all_restart` | `a_halt_does_not_end_because_all_restart` |
| `a_dispute_does_not_end_because_the_replica_that_is_right_goes_away` | `a_halt_does_not_end_because_the_replica_that_is_right_goes_away` |
| `a_dispute_does_not_end_because_the_checkpoints_are_damaged` | `a_halt_does_not_end_because_the_checkpoints_are_damaged` |
| `a_dispute_does_not_end_because_its_record_is_damaged` | `a_halt_does_not_end_because_its_record_is_damaged` |
| `a_dispute_does_not_end_because_every_record_of_it_in_the_logs_is_damaged` | `a_halt_does_not_end_because_every_record_of_it_in_the_logs_is_damaged` |
| `a_dispute_does_not_end_because_the_right_bytes_are_lost` | `a_halt_does_not_end_because_the_right_bytes_are_lost` |
| `the_right_replica_takes_no_copy_in_a_dispute` | `the_right_replica_takes_no_copy_in_a_halt` |
| `the_right_side_of_a_dispute_outlasts_the_loss_of_its_end_records` | `the_right_side_of_a_halt_outlasts_the_loss_of_its_end_records` |
| `the_right_side_of_a_dispute_outlasts_a_bad_entry_that_no_peer_has` | `the_right_side_of_a_halt_outlasts_a_bad_entry_that_no_peer_has` |
| `the_right_side_of_a_dispute_outlasts_damage_from_before_it_has_heard_of_it` | `the_right_side_of_a_halt_outlasts_damage_from_before_it_has_heard_of_it` |
| `the_right_side_of_a_dispute_outlasts_the_loss_of_its_whole_log` | `the_right_side_of_a_halt_outlasts_the_loss_of_its_whole_log` |
| `a_dispute_does_not_end_because_the_right_replica_is_demoted` | `a_halt_does_not_end_because_the_right_replica_is_demoted` |
| `a_long_hole_takes_few_questions_if_nobody_knows_of_a_dispute` | `a_long_hole_takes_few_questions` |
| `an_entry_that_was_spoilt_on_its_way_does_not_outvote_the_replica_that_is_right` | `an_entry_that_was_spoilt_on_its_way_halts_nothing` |

| other tests | verdict |
|---|---|
| `a_leaver_that_yields_no_digest_does_not_hold_up_its_move` | **Weaker on availability.** It has three replicas, not two. A pair waits for the word, in `in_a_pair_it_does_until_it_is_given_up`. |
| `without_a_majority_a_difference_is_reported_and_nothing_is_given_up`, `a_wrong_leader_and_its_copy_do_not_outvote_the_replica_that_is_right`, `a_follower_that_differs_is_found_while_commits_never_cease`, `a_repair_before_the_replicas_are_compared_keeps_the_right_entry_behind_a_bad_one`, the users of `assert_node_0_keeps_its_side` | Stricter: a salvage must give the data. |
| `the_right_replica_outlasts_a_move_during_which_it_is_cut_off`, `and_behind_a_longer_hole` | Stricter: no longer expected to fail. |
| The other tests of `disks::leavers` and `disks::holes`, `a_force_that_comes_to_nothing_leaves_no_page_zeroed`, `a_replica_whose_force_is_withdrawn_while_it_saves_takes_its_lost_page_after_all`, `a_leader_that_differs_answers_rightly_before_it_is_compared`, `so_does_one_whose_only_right_peer_is_down` | As strict. They were moved, or use new names. |
| `a_disputed_home_comes_with_the_ways_out`, now `a_halted_home_comes_with_its_nodes_digests_and_the_ways_out`; `damage_and_differences_are_never_called_healthy` | Stricter. |
| `a_digest_in_a_dispute_reaches_its_end` | Deleted with that kind of digest. |
| `a_directory_of_format_18_is_read_and_then_marked_so_that_the_former_program_refuses_it` | Stricter, and renamed: it covers format 19 too. |

### Forgetful voters (`8c101b29`, `211ebd4a`)
| test | verdict |
|---|---|
| `a_replica_that_kept_running_vouches_beside_an_empty_disk_if_the_third_process_was_plainly_dead`, now `a_replica_that_kept_running_goes_on_beside_an_empty_disk_and_a_restart_on_the_operators_word`; `a_node_that_has_slept_vouches_again_once_its_group_has_had_a_leader`, now `a_pair_refills_an_empty_disk_on_the_operators_word` | **Weaker on availability.** They get the operator's word, and read the same values. |
| `a_partner_that_has_lost_its_replica_is_probed`, `a_marker_that_has_outlasted_its_directory_exposes_a_twin`, `a_twin_that_still_takes_itself_for_the_leader_is_exposed_by_a_marker`, `a_term_that_is_forgotten_with_its_voters_disks_loses_no_write`, `trap_09_a_dead_leaders_last_append_makes_no_quorum_with_its_lost_disk`, `an_empty_peer_does_not_keep_a_damaged_replica_from_a_whole_peers_state` | The same. |
| `a_node_that_only_slept_goes_on_with_those_that_restarted_meanwhile` | The same: its empty disk has moved to `a_node_that_has_slept_goes_on_beside_an_empty_disk_on_the_operators_word`. |
| `a_node_that_only_slept_goes_on_with_an_old_disk_and_one_that_was_behind` | The same, though only one disk of three is bad, and none is empty. |
| `a_woken_twin_and_an_empty_disk_in_a_pair_give_no_stale_answer`, `a_woken_twin_a_lost_disk_and_a_given_up_one_that_returns_give_no_stale_answer`, `a_twin_that_knows_that_it_has_slept_does_not_vouch_beside_an_empty_disk` | Stricter. Their empty disks are in `a_twin_does_not_vouch_beside_an_empty_disk`, which passes. The first two keep their old machines, under new names, and are still expected to fail. |
| `a_woken_twin_an_old_disk_and_one_that_was_behind_give_no_stale_answer`, `a_member_that_a_firewall_rejected_makes_up_the_quorum` | Stricter: no longer expected to fail. |
| `a_live_process_that_was_taken_for_dead_is_admitted_again`, now `a_member_that_a_firewall_rejected_catches_up` | As strict, with its check put back. |
| `a_member_that_was_taken_for_dead_commits_nothing_behind_the_back_of_one_that_will_vouch`, now `what_a_rejected_member_commits_is_not_lost_to_one_that_kept_running` | Stricter on data: the write must succeed and last. The group waits for the real disk. |
| `a_twin_does_not_stand_in_for_its_successor_in_a_recovery_election`, `a_majority_that_stands_in_vain_holds_a_recovery_election_with_the_newcomer` | As strict. The first needs the word to reach its planted bug. |
| `a_winner_sends_no_entry_before_its_own_vote_is_flushed`; the storms' twin, whose clock is no longer advanced | Stricter. |
| `an_admission_that_has_not_reached_its_process_casts_no_doubt`; the model's `an_untaken_admission_casts_no_doubt_on_an_empty_disk` | **Weaker on availability.** `an_empty_disk_beside_a_restart_needs_the_word` demands the opposite. |
| The model's `an_ended_admission_lets_no_empty_voter_help_an_old_disk`, `a_group_bears_its_usual_faults_beside_an_ended_admission`, `a_lone_voter_asks_a_learner_whose_admission_has_ended`, `an_ended_admission_never_keeps_the_group_from_recovering` | Deleted with the step that they tested. |
| `a_twin_that_knows_that_it_has_slept_vouches_for_nothing`, now `a_twin_vouches_for_nothing`; `nor_a_woken_twin`, now `a_member_that_only_voted_for_the_successor_exposes_a_twin`; `the_root_bears_a_woken_twin_beside_an_old_disk` | Stricter. The last one's old scope now holds, and a larger one is expected to fail. |
| `the_root_bears_a_woken_twin_beside_an_empty_disk` | **Weaker.** It no longer shows that its scope fails without some rule. |
| `an_old_disk_does_not_pass_for_an_untaken_admission`, `nor_for_one_that_is_pending` | They hold as before. Slightly **weaker**: the first no longer checks its counterexample's story. The old story does not fit: the shortest one is now another. |

**A failure without a test.** Seed 16 of `--cells` made no progress at `c52ea46e`: [a pair waited for the word](../decisions/forgetful-voters.md#what-is-left). It passes at `35cde3e2`, with no fix.
The wait is documented, but nothing stages it. Restarts at up to 60 moments of a pair's repair did not bring it back.

### The stamp at commit (`ee9808d7`, `307c47d1`)
| test | verdict |
|---|---|
| `busy_gateways_keep_to_their_packets_and_cross_the_grid_in_one_period` | **Weaker.** Its limit went from 7 periods to 9. A section has two more crossings, so that cannot be put back. |
| The tests of `copies` and `fences` that use `resume_until_it_prepares`; `a_write_comes_after_the_commit_that_read_what_it_overwrites` | As strict. The assertions are the same, and the stagings now check that the prepares were sent, or catch their planted bug. |
| `one_commit_follows_the_golden_trace`; the users of `fence_a_program_while_its_home_is_suspended` | As strict. |
| The model's `the_former_rules_have_late_fenced_write`, `the_former_rules_have_unheard_fence`, `every_rule_is_needed` | As strict. They leave out only the new property. |

### The rest
| test | verdict |
|---|---|
| The model's scopes with trusted disks (`f7bc8d63`) | **Weaker than their first form,** and changed after a walk had failed. With the setting off they bear only the usual faults. The walk had woken the twin of a lone voter. The default never bore that, so the test was wrong, though no row of the known issues names that very case. A withdrawal amid more faults is no longer explored. |
| `a_c_procedure_sees_its_callers_variables` | Stricter: no longer expected to fail. |
| The other tests of calls, the audit's load and the two recorders | As strict. They declare their state, so their calls still run in other processes. |
| Chaos's `an_entry_goes_bad_on_all_disks_but_one_where_places_alone_would_leave_none` | As strict. A read at a hole now returns later entries, so it looks for the lost one by its index. |
| The tests of layouts, after `418168f4` | Stricter. |
| `what_cannot_be_undone_stops_the_program` | As strict. `snprintf` and `strtol` work now, so it calls `printf` and `access`. |
| The other tests of plain sections | Stricter. GCC keeps every option and case, and most run with Clang too. |
| `the_readmes_known_issues_are_the_tests_that_are_expected_to_fail`, now `the_known_issues_are_the_tests_that_are_expected_to_fail` | As strict. |
| `a_draft_that_was_dropped_for_a_state_that_never_came_is_read_again` | As strict, by a second checker. It now demands the wait for exactly the empty disk, and gives that up. Every earlier assertion and limit stays. |
| Chaos's `full-disk`; `the_systemd_unit_keeps_the_marker_where_it_lasts`; all others | As strict. They follow a new field, argument or name, or have more cases. |

### Attempts to break the six rules
The same checker read the code, and made these runs before disks could be trusted. None lost data, gave a new kind of wrong answer, or halted without cause. The rule of the locked directory was only read.

| attempt | runs | kept as |
|---|---|---|
| A halted home, with an old disk, cuts, a move, losses of power and `give-up` | 300 | `it_outlasts_an_old_disk_beside_cuts_moves_and_the_operators_word` |
| Three sets of directories of format 19, with three losses of power during the upgrade | 450 | `an_upgrade_that_loses_power_halfway_ends_the_same` |
| The stored cluster of `94057aa9` on real processes, killed 18 times within 0.7 s of a start | 1 | |
| Losses of power and stalled disks during elections. None may need the operator. | 400 | |
| A commit after the fence, with random nodes asleep beside the program, with and without cells | 150 | |
| A leaver and a voter of three die together, and the home must be rebuilt | 3 | |
| A leader halts unheard, and the others commit more | 6 | |

Two costs showed, both within what the documents say:
- With one or two replicas, an heir that dies before it has a copy keeps even a live leaver from leaving, until `give-up`. `so_does_an_heir_that_has_died` stages it.
- If a leader halts and is not heard, the others serve on, wrong bytes included, until they hear from it or differ among themselves.

## Changed tests after `8116e1f3`
A model that had written none of the changes read each against its old form, up to `d2e8de92`.
**None accepts lost or wrong data.** No limit was raised, and no planted bug was removed. Nine were looser, and are put back as far as the design allows.

### Put back
| test | what was looser | now |
|---|---|---|
| The oracle's `judge_succession` (`ce30b0f1`) | A batch had to wait for its executor's previous run, and then only for runs whose very bytes it read. | For every run that wrote a line which it read. Batches that clash on a line must also commit in the order of their runs. The old rule cannot hold, since independent batches are in flight together. |
| `five_voters_bear_two_old_disks_beside_a_lost_one` (`c0e42668`) | Changed after it failed. At its seed, the damaged replica was no longer silent. | Seeds 1 to 8. The replica must be silent in at least one. |
| `a_program_that_is_short_of_a_core_holds_up_the_others_for_less_than_the_bound` (`38514d77`) | Its delay went from 120 ms to 100 ms, where the open bug still shows. | `so_does_one_that_waits_longer_for_its_core` must pass at 120 ms. It failed with `cc36c835`, where a section took 6.3 s, and that change was taken out. |
| The simulator's `pause_per_packet` (`be27d02e`) | With the product's allowance, a lightly loaded process never rested. | `scale` and half the seeds with cells rest after every round again. The two tests of stalled links run both ways. |
| The pause between chaos's faults (`cdfedc93`) | Changed after a failure. Every fault waited for downtime to run off. | Only the five that need replicas to stay wait. For those the test was wrong: a rebuild after a crash loop is promised, and undoes their staging. |
| `the_ported_solver_finishes_its_plan_after_programs_and_nodes_were_killed` (`6490b0cb`) | Its program took a mutex, so a process's writers no longer conflicted. | `so_it_does_without_its_mutex`. The orders are still booked by one load. |
| Forced restarts of plain sections (`65c45133`) | A reader could fail only once on each page. | A section that borrows pages first goes through its tries without them. |
| The staging of the model's `calls::view` (`7235f954`) | Two batches in flight could stand in for a run on unsaved writes. | Only where no call reads what the other writes. |
| `one_commit_follows_the_golden_trace` (`5bca96c6`) | Its window ended before the last answers. | Two steps longer. |

### The rest
| test | verdict |
|---|---|
| `HOLDFAST_CHECK=0` for the Rust tests (`7779a5cf`) | As strict: the mode is new, and they run what they ran before. But a Rust user's debug build checks by default, and only `sections/checks.rs` and the unoptimised C and C++ programs run that way. |
| `judge_succession`, after seed 882000084 of `--calls` | The oracle was wrong: a failed run had written a line whole, and read its own bytes. Only that case is exempt. |
| `judge_view`, `judge_reruns` | As strict. The executor names the runs that it shows, and each is still replayed on the true history. |
| `Calls::draw` | As strict. A quarter of the seeds have two keys, and the other draws stay. |
| `closures_that_capture_equal_vectors_share_an_executor` | **Another test.** It passes with `define_with`. Its old case, a `Vec` captured under `define_shared`, still splits executors. The guide says so, and no test does. |
| `many_frees_share_their_round_trips`, `the_work_of_idle_workers_grows_no_faster_than_their_number`, four tests in `reach.rs`, three in `downtime.rs`, and the case `engine` of `changes_that_cpp_17_does_not_show_are_refused` | Stricter: no longer expected to fail, with the same loads and limits. |
| `two_hundred_programs_on_twenty_busy_lines_keep_the_bound` | The same. A bound on retries came and went with `cc36c835`. |
| Chaos's `outlast` (`19a81452`) | As strict, though changed after a failure. It begins to look sooner, so its deadline is earlier. |
| The model's `commit`, and the rules of `calls::view` | Stricter. The old scopes stay, beside new ones. |
| `the_woken_help_and_the_lane_comes_back_for_the_rest` | As strict. Its three counts are still exact. |
| `each_entry_brings_the_commands_that_it_holds` | As strict. It decodes the entries for the same counts. |
| `plain_reported.cpp` | As strict. `rand` works now, so it calls `dup`. A pointer is volatile, so that the optimiser keeps a line that must be reported. |
| The planted bugs that moved with their code; the harmless mutants; the fuzz target `wire_messages` | The same by reading. The checker did not run them. |
| All others | As strict. They follow a new field, argument or name. |

**Three runs of chaos failed after its pause was put back.** They had idle priority on 31 cores, at a load of 150 to 210. None lost data or gave a wrong answer, but their slowest sections took 2.4 to 3.6 s.
In one, `calm` after `mayhem` also failed: a home was handed to its preferred node three times in 60 s, and that node never won. The cause was not traced.
The same faults passed on twelve cores at ordinary priority, in a build that still had the longer pause.

**`a_root_that_is_forced_on_from_empty_disks_finds_the_homes_on_added_nodes` failed once in its set-up:** none of eight clusters got the placement that it needs. Run alone, six times, it needed one to three.
It now sets up at most forty. A model that did not write that found it as strict, since the fault and the assertions still run once. Load probably skews the placement, and the planner's changes are not ruled out. A staging that needs no luck would be better.

## The promises at `abd6ee0f`
On 2027-01-08 a model that had written none of the code repeated the check with new seeds, and added eleven promises, most of them about keys, upgrades and jobs ([the data](../../bench/results/checks/2027-01-08-promises-3.json)).
Among 1.28 million commits that wrote, nothing was lost and no answer was wrong. Under single faults the slowest call took 1.71 s. Of the 150 cases 148 held, and two could not stage their faults.
**The run with storms failed, and was not run again.** A node came back from an image that was older than its new replica, that home's leader restarted, and the home waited for `give-up`.
That wait is by design, but two checks in a row have now met it. The recorder gives the operator's word only for an empty disk, and the documents count such an image as one, so one of the two has to change.
Two releases side by side, Slurm and the simulator were no part of this check.

## Changed tests after `02fbb696`
A model that had written none of the changes read each against its old form, up to `be02e3e53`. It ran none of them.
**None accepts lost or wrong data.** No limit or seed was changed, and no planted bug, stored sample or older golden value. Three cover other cases than before, and were **not** put back.

| test | verdict |
|---|---|
| The simulator's `slabs::back_up` | **Another workload,** with the same checks. Every backup there now has a second try that carries reads, so this load no longer runs a backup on one lane. |
| The heap's `costs.rs` | **Another size,** with the same bounds. It follows `MAX_SPACE_BYTES` to 16 TiB, and no longer counts at 2 TiB. The heap's model has both. |
| `the_readme` | **Another program,** in C++, and only on x86-64. `from_git.rs` still runs the Rust one, but once, where this ran it twice. |
| `nor_is_it_left_in_doubt_there` (`1efb34480`) | Changed after it failed. It still passes only if no run fails. But as an expected failure it is looser: other failures may now come before the doubt. By its author's account, four runs end as unavailable since groups lie dormant, and the cause is only inferred. |
| `a_former_member_with_the_same_log_does_not_hide_whom_the_root_waits_for` (`21bebb3dd`) | Its set-up gained 20 writes after its staging assertion failed. Faults and assertions are the same, so it is as strict for its stated case. A former member that mends itself from its own log is no longer staged there. |
| `a_space_whose_free_part_is_all_in_small_gaps_is_full` (`f7bac1fe6`) | Stricter. The fill must end with `NoSpace` after exactly 512 blocks. Half of those are 50%, and the former 49% came from [a bug](../bugs/peek-leaves-hole.md). |
| `the_core_has_few_constant_durations_and_each_has_its_reason` (`9ce516dbe`) | As strict. It skips plain files in `crates/core`, and still reads every crate. |
| The structure's `crates` (`6cc45b14b`) | One more exception: `holdfast-golden`, only as a dependency of tests. |
| `a_program_cannot_pass_for_a_node` | Stricter: no longer expected to fail, with three impostors and a control. |
| `a_dialler_that_trusts_us_but_lacks_the_secret_is_told_nothing` | As strict. The same two forgeries, with certificates. |
| `refuses_nonsense_and_writes_nothing`, `a_broken_file_says_what_to_do_and_keeps_the_secret` | As strict. Each value is still one beyond the largest. |
| The crowd's `demand_bound` | As strict. The same time, load and bound, in two parts. |
| The simulator's cores, roles and levels | As strict. Rounds take time only where a test gives them costs. |
| The loader in `format_19.rs` | As strict. The same saved bytes, read by their eight fields. |
| `write-sample`'s timeout of 120 s | It writes samples, and judges no older test. But the new tests of upgrades use it, so its timeout bounds no stall there. |
| `overload`, `load-causes-failover` | Unchanged, and still expected to fail. They moved from the open bugs to the limits, and were not fixed. |
| All others | As strict. They follow a new field, argument, name or path, or have more cases. |

A search of the new tests found none without an assertion or a call of a checking function. They were not all read.
## An operator's check, 2027-01-08
By someone who wrote none of the code, with real processes on four cores, tmpfs, and 64 to 128 MiB of data.
**`holdfast run`, without Slurm:** 334 rounds with kills at random moments, changing options and two runs at once never started stale. But with all of `--disks` put back from an older copy, a saved run started stale and replaced the newer backup.
It now asks the nodes for the revocation that preceded that backup, and restores if none has it. [two-folders-share-disks](../bugs/two-folders-share-disks.md) is open. Inside a run, `rotate --finish` needs `--force`, since `run` holds the old key.
**Backups:** seven under the main job with hot homes, four lanes allowed and a kill during or just after each, verified in other shapes and in 16 TiB. So did the main job through a kill in 16 TiB, and a backup and directories of `94057aa9`.
**Keys:** three granted roles met 21 commands as documented. Six rotations, with a node down or the command killed, and two rolling restarts kept all 40,000 sections, at 500 a second; the slowest took 0.6 s. CRLF and a byte order mark are read, and UTF-16 is refused clearly.
**`init --machines`** took or clearly refused 18 inputs. No cluster from it was run: three loopback hosts need `HOLDFAST_MACHINE`, which the trial left out.

## Fresh seeds on trailing prepares and dormant groups
2027-01-08, by someone who wrote none of the code. 26,940 seeds from 884000000 ran on `be02e3e53`, and 77,524 from 884300000 on `e7fc13328`, in 21 modes:
plain, each of the simulator's switches for a kind of run but `--steps` alone, and `--cells` with each of `--copies`, `--calls`, `--limps`, `--wide`, `--steps` and `--nodes 30`.
**None lost data or gave a wrong answer. Fifteen failed on time or progress.** None of those was fixed, or given a test.

| mode | seeds on `be02e3e53` | seeds on `e7fc13328` | failure |
|---|---|---|---|
| `--cells` | 884020987 | | 2.14 s, with a node cut off from the others. The same on the later commit |
| `--limps` | 884041056 | 884341514 | 2.15 and 2.33 s, beside a limping machine. The first is the same on the later commit |
| `--cells --limps` | | 884411297, 884412658 | 2.12 and 3.05 s, beside a limping machine |
| `--cells --calls` | | 884401071 | 2.01 s, with a slow disk |
| `--cells --nodes 30` | 884210034, 884210049 | 884510051, 884510076, 884510243, 884510254, 884510272, 884510274 | Not whole 30 s after a storm |
| `--cells` | | 884321865 | The root of two nodes stays without a leader |

- The six slow sections were [traced later](../bugs/starved-leader.md). With `--regime one-at-a-time`, 1,000 seeds each of `--cells` and `--limps` from 884600000 passed on both `02fbb696` and `e7fc13328`. That is too few to compare misses this rare.
- In the first two runs of 30 nodes, all homes were being moved to six new nodes, and the last few were under way. 884210049 fails with the same message on `02fbb696`. The other six were traced later, and are the same: two to five homes were in mid-move at the end, and the root had logged 7 to 22 entries a second since the storm.
- The pair's trace matches [half-refilled-pair-waits](../bugs/half-refilled-pair-waits.md): one node was killed between a copy and the entry that would admit it, and then counted as empty.

Reading found no fault in the trailing prepare and its count of orders, dormancy, a gateway's own asks and joins, early parts of copies, Raft's flat messages, or the wait for notices.
A rehearsal keeps the span that the home gave for its snapshot, so its commit is validated like any other. The leader's shorter path was read only in part.
The closing of unused links, the congestion window and the home's scheduler were not read. No new fault was staged, and nothing ran on real processes.

## The tests that changed for 0.2.0, by a second reader
2027-01-08, by a model that wrote none of the code. It covers `bd537ca0..7dfe6be2`, from the diff. No test was deleted, and no seed changed. **Five had become looser, and are as strict again.**
The restored tests passed once each, on four cores of a machine with a load of about 100. So did `holdfast chaos --faults up-for-moments,calm --seed 88590001`.

| test or harness | verdict |
|---|---|
| `programs_are_refused_before_a_node_runs_out_of_files` | **Was looser.** After it failed beside 45 spinners, its attachments became processes, which make fewer test dials. The old workload is back beside it, as `so_are_the_attachments_of_one_process`. The cause of that failure is [not fixed](staging-under-load.md), so it can fail again under such load. |
| chaos's `await_quiet` | **Was looser in one way.** The wait is right: a node gets its replicas back by plan (in the run above, three hand-overs came 3 s after their return), so the old test was wrong to demand constant terms then. But the wait lay within the fault's time, which excuses fenced and unanswered tries, and `calm` used to judge ten seconds of it. The fault now begins after the wait. |
| `a_node_keeps_trying_to_write_its_note_*` | **Was looser.** Its order could wait 120 s for health, and has its 10 s again. Starting the watcher first changes no count. |
| `a_restore_leaves_a_cluster_alone_*` | **Was narrower.** It always stopped after the restore's own check for emptiness. The old stop, as soon as it has joined, is back as `so_does_one_that_had_only_just_joined`. |
| `Stepped::until_status` | **Was looser.** It passed over a survey that failed, where the tests used to fail. They do again. |
| `Stepped` otherwise, in `mistakes` and two tests of `backup` | As strict. The predicates, the deadline and the assertions are the same. A stop at each line only shortens a step. |
| `a_restore_that_waited_for_another_*` | Stricter. It demands the state that 1,500 steps were meant to reach. |
| `nor_is_it_left_in_doubt_there` | Stricter: the first failure of any kind counts. Its twelve old cases write the same pages. They lie within the expected failure, so a doubt that came back there would not be noticed. |
| `a_root_that_is_forced_on_*` | As strict. Each home has a replica on an added node outside the root, now by demand. The fault and the assertion are the same. |
| `conflicts_advises_a_call_*` | As strict. The advice goes by how many wait, and the same 32 threads do. |
| `a_time_that_a_read_only_key_has_forged_*`, `a_copy_of_the_folder_*` | Stricter. They are no longer expected to fail. |
| `a_space_that_is_all_allocated_*`, `a_removed_node_loses_its_key_*`, `show_decodes_*`, `standard.cpp`, `gdb_plain.cpp`, `pages.cpp`, `plain_library.cpp`, `depot.cpp` | Stricter. They only gain data and checks. |
| `plain_refused.cpp`, `plain_reported.cpp`, `calls/plain.cpp` | As strict. Printing is allowed now, so they make other calls that are not. |
| chaos's `Status` | As strict: `whole` is the old `healthy`. The audit, the benchmarks and `upgrades` still read `healthy`, and so demand more. |
| The simulator's shortest round, and its limps of one link | As strict. The first is the node's own rule. The second leaves older limps as they were. |
| The models' `after`, `crowd_one_line`, `uplink`'s `used`, the coordinator's clock, `outcomes`' `drop_marked`, the transport's ports, the fuzzer of messages, the main job's `mask` | As strict. Code moved, or follows a new argument. |
| `home-state.txt`, `harmless.txt` | As strict. No golden byte differs, and the excused mutant is the same bound in its new file. |
| `bench/many`, `bench/backup/run` | They verify what they did. The second now reads the backup before it times the restore, so that figure is for a cached file. A restore just after a backup reads from the disk. |

**Programs of `94057aa9`.** Its documents promise `healthy` only if all is caught up, which still holds. A script that waits for it on a full cluster has its step in the changelog.
One break had no step: the second fault below, which is fixed.

### Trying to break the bindings and commands
On real processes. **No data in a space was lost. The first two faults were wrong answers.**

| fault | outcome |
|---|---|
| In Python, `key in map` was false for every key of a C++ map, since it compared with the pairs. | Fixed. |
| In a static variable's initialiser, `fwrite` and `fflush` to a full disk reported success, and a stream did not throw. | Fixed. A short `fwrite` there returns 0, and not its count. |
| With GCC at every level but `-O0`, a program with three string streams stopped at `stringbuf::str`. In the larger program of the tests it had been inlined. | Fixed, with `fill()` and the constructor from a temporary string. |
| [letters-overtake-output](../bugs/letters-overtake-output.md), [show-misses-keys](../bugs/show-misses-keys.md), [cut-start-leaves-disks](../bugs/cut-start-leaves-disks.md) | Open. |

| what held | how it was tried |
|---|---|
| Streams, printing, and stores to a try's own blocks | 1,500 random sections that lose, throw, nest or fail, against the same code outside a section, with GCC and Clang. Twelve threads' sections and calls printed each number once. |
| The handle's last lines, and `->` | 449 tries of 1,500 random reads and changes through overlapping types, against a model. No try of eight threads' transfers saw a wrong sum. |
| Containers in Python and `show` | 41 fields, with odd sizes, wide alignments, functions with state, and nesting. |
| Long NumPy reads | 982 of 4 to 38 MiB, beside a writer and two kills. None was torn or stale. |
| Backups and restores | One each of 38 MiB to ext4 and tmpfs, with a kill, passed `restore --check`; no other file system was tried. Ten rounds of restores of the first, with a kill, other orders, and in five a second restore. All ended whole, three after the command was run again as it asked. |
| `holdfast run`, without Slurm | 289 rounds with copies and swaps of the folder, 183 kills, and 78 rotations, with 57 more commands of a rotation racing the run's end. Each run had its folder's state, or was an unsaved copy and was refused. |

## The promises of 0.2.0
On 2027-01-08 a model that had written none of the code [listed the promises afresh](../../bench/results/checks/promises.md), and checked `7dfe6be2` with seeds from 8860000 ([the data](../../bench/results/checks/2027-01-08-promises-4.json)).
D30 is gone, since no document promises it now, and D78 to D82 are new. **Among 2.08 million commits that the recorder and the audit judged, nothing was lost and no answer was wrong.**
Those runs had 4,059 loads, half a million sections of snapshots, and 30,721 refused writes of a read-only key. The crowd passed on three seeds of three, with at most 1.76 s.
Three of the recorder's four runs passed, and 17 of the audit's 18 scenarios. Its control failed, as it must. The main job's slowest section took 0.54 s through seven rotations, and 0.16 s through an upgrade.

| what failed | what was seen | cause | since |
|---|---|---|---|
| `jobs` | `holdfast run` got SIGTERM 0.6 s after its nodes were killed. It made no backup, and exited with 1. The next run had every commit. | Saving never started nodes again. | Fixed by `40855dfd`, on which the staged case and the same seed pass. |
| `five` | A home waited for `give-up`. | Its replica had been rebuilt onto a node just after that node's image was taken. Two members then came back from images. | A wait by design. Three checks in a row have met it. |
| The audit's `tangle` | `add` did not end in 120 s, and the new node got no replica. | By reading: it was killed twice within 4 s. Each absence counts as 60 s of downtime, up to 240 s, and a node with over 120 s gets no replicas. | Open. |
| All six `new-*` runs | With four programs that each load up to 300 KB, on four busy cores, 56 of 1,629 loads took 2 to 4.6 s, also with no fault. With cells they took up to 5.8 s, and on eight cores two took over 2 s. Steps of loads outlasted the timeout. | A load's allocation, commit and retry each run sections of their own. In the slow ones that were read, each took 0.05 to 1.2 s, over two to four tries. Why so long was not traced. | Open. |
| `new-cells`, `new-large` | A home committed nothing for 2.5 s during a rotation. A commit took 12.9 s under overlapping faults. A call took 2.2 s beside loads of 18 MiB. | Not traced. The first may be the recorder's error, since slots moved and may have taken its canary along. | Open. |
| `metric-space` | `holdfast_healthy` stays 1 while `status` says that the space is all allocated. | Only `status` reads the heap. | Documented. |

**The rule of downtime has wider effects than its name suggests.** A cut of 8 s, a death of 6 s and a planned restart moved all of a node's homes away, and 46 s later back. It also made the move that `five` then met.
**`holdfast restart` took 12 to 82 s** for three to five nodes under the recorder. In the one that was read, a resting node kept two homes for 25 s, just after their other members had restarted. No home stood still for it.

Of the 150 cases, 146 held as they are. `local-pointer` and `layout-change` held in copies, since a refusal now ends with a backtrace and this build has no LTO. No second model has read those two edits.
`repair-reserve` could not stage its fault: it hooks libc's `unlink`, the node calls `unlinkat` through rustix, and a hook on libc's `unlinkat` did not fire either. `force-root` twice did not get the placement that it needs.
`new-large` and a trial of `jobs` ended early through the checker's own errors, and ran again with those mended. No other failed run was repeated without a fix.

## Fresh seeds on release 0.2.0
2027-01-08, by someone who wrote none of the code. 71,203 seeds from 887000000 ran on `7dfe6be2`, in 30 modes that use each of the simulator's switches for a kind of run.
27,180 had `--calls` and 22,643 `--cells`; 221 had 36 nodes, and 12 had 130. The mix was uneven: 22,740 were the short runs of `--copies`, and some storms had only 330.
**None lost data or gave a wrong answer. 23 failed on time or progress, and one by the simulator's own fault.** None was fixed, or given a new test. The last search had 15 failures in 104,464, with another mix.

| mode | failed | a seed | failure |
|---|---|---|---|
| `--calls --limps` | 8 of 600 | 887003914 | 2.1 to 3.7 s, like [limping-seeds](../bugs/limping-seeds.md). Not traced |
| `--cells --calls` | 4 of 4,140 | 887012958 | 2.1 to 3.4 s. Not traced |
| `--calls --regime calm` | 1 of 1,300 | 887032068 | 2.4 s with cells and no fault. Not traced |
| `--cells --nodes 36`, some with `--calls` | 8 of 221 | 887005298 | [Not whole 30 s after a storm](../bugs/small-homes-move-slowly.md). Every group had a leader, and two to five were in mid-move. This seed's links and disks are quick |
| `--rot`; `--cells --calls` | one each | 887001215; 887023391 | A pair waits for a replica that counts as empty, as in [half-refilled-pair-waits](../bugs/half-refilled-pair-waits.md) |
| `--forces` | 1 of 1,760 | 887007824 | "Two decisions", on `bd537ca0` too |

In the last, an order to force was sent to a paused node before the salvage. The simulator turns running nodes into a salvage's, so that node woke and obeyed, and the forced home said truly that it had lost a vote.
The wiretap excuses that only after an order given during the salvage. A real salvage has its own processes and secret. The rest of that run was not judged.

**The same seeds before and after.** None of these shows a change of rate.

| runs | failed on `bd537ca0` | on `7dfe6be2` |
|---|---|---|
| 600 of `--calls --limps --regime one-at-a-time`, from 887600000 | 16 | 20 |
| 80 of `--cells --nodes 36 --regime storm`, from 887700000 | 5 | 4 |
| 20 variants of `--calls --regime calm` 887032068 | 10 | 10 |
| 300 variants of `--cells --calls` 887505026 | 55 | 59 |

**Paths that seeds seldom reach.** [A patch](../trials/forced-paths.patch) forces them on by the letters of `HF_FORCE`: the long beat, the rules for a light load, the beat of 200 ms, a read-only key's wait for a stamp,
a crowded index of tries, and long walks. Of 5,370 seeds from 887500000, one failed: 887505026 was still committing, at about a call a second, 30 s after its storm. Its variants above fail without the patch.

**On real processes,** with three nodes on four cores. These programs were not kept.

| what held | how it was tried |
|---|---|
| Packed writes, the handle's last lines, reads that are only validated, long reads | 300 C threads ran 114,743 random sections against a model, with pairs that would show a write skew, beside 229 reads of 6 MiB. Nodes were killed or paused 16 times. |
| A read-only key | 599,803 snapshots were whole and had every confirmed commit, through 12 kills and pauses. The slowest took 0.58 s. Six backups with that key succeeded. |
| A restore's orders | Twelve times two restores raced, and node 0 was killed or paused as the cluster was closed or opened. One succeeded each time, and all twelve spaces had one checksum. |

Reading all that changed since `bd537ca0` in `core`, `io`, `node` and `holdfast`, with the C handle and `restore`, found no fault.
Salts from the processor were only read: no snapshot of a machine was taken, and no processor lacked the instruction. Reordered stamps and gathered marks got no staging beyond the seeds.

## The fixes of 0.3.0
All testers and readers were models that had written none of the code.

### New bugs, by pass
| pass | nodes | `run` and commands | C++ | Python, layouts | library | made by the fixes |
|---|---|---|---|---|---|---|
| Three testers of 0.2.0, for just under an hour each | 3 | 11 | 2 | 7 | 10 | |
| Five readers of the fixes, for 10 to 20 minutes each | 4 | 7 | 9 | 4 | 5 | 19 of 29 |
| Three testers of `b8e7331c`, for just over an hour each | 6 | 7 | 7 | 2 | 5 | at least 9 of 27 |
| Four readers of the next fixes, for 15 to 35 minutes each | 3 | 6 | 6 | 3 | 2 | 16 of 20 |
| Three testers of `476bde5d`, for about an hour each | 1 | 2 | 5 | 0 | 2 | at least 4 of 10 |
| Three testers of `0d43478a`, for an hour each | 1 | 3 | 3 | 1 | 2 | at least 4 of 10 |
| Six readers of the next fixes, for 10 to 25 minutes each | 1 | 11 | 9 | 0 | 2 | at least 12 of 23 |

Only finds with a case are counted. They are not running out. Between the last two passes of testers, three others found 21 bugs in `b2315566`, and readers of their fixes at least 8 more. Those counts by area were not kept, and some of the readers were cut short.
A [longer wait for hand-overs](../bugs/slow-handover-fails.md) was left out for what its reader found. Three fixes were undone for what their readers found: votes for empty replicas of known disks, older `shared_ptr`s and `exception_ptr`s in plain sections, and one deadline for a load's whole step.
[The record against each promise](../../bench/results/checks/2027-01-10-record.md) is of `0d43478a`: 73 promises held, 57 held in part, 13 were broken by known bugs, and 6 were not reached. One of `b2315566`, with other faults, had 98, 32, 17 and 2.

### The judges
A simulated run is now judged for safety first, however it ends, and a world also while its test is failing. The measure of the 2 s sees open sections and quick errors. The slow expected failures in `open.rs`, `crowd.rs` and `starved.rs` must end.
Chaos excuses only the programs behind a wall, where the wall stops nobody else. Walls between nodes still excuse all.

The 22 named seeds that had failed on time or progress ran again on `d6fb567e`, with 318 of the range from 887600000 and all 80 from 887700000. A seed's run shifts with the code. 34 failed on time or progress, and none on safety.

### The recorder's five runs
Seeds 1210001 to 1210005 on `da3b053e`, with `--waive slow` and no cap on claims, on a machine with four times more work than cores. None lost data or gave a wrong answer, but only two passed.
In two, objects stayed unusable for 5 to 8 s after their program was cut off or revoked. That may have come from slow readers' claims, which were then taken out again. In one, a call passed its timeout by a second.
On `57d207e5`, with seeds 1240001 to 1240005 and a less crowded machine, all five passed.
On `b33aed5c`, with seeds 1710001 to 1710005, none lost data or answered wrongly. One found [a refused allocation](../bugs/doubled-timeout-overflows.md).

### Changed tests
| test | change | the reader's verdict |
|---|---|---|
| `Slowest`, `crowd.rs`, `demand_commit`, `nor_is_it_left_in_doubt_there`, `calls_beside_sections_keep_the_bound_through_slow_cells`, chaos's walls | As above. Twelve passing cases left an expected failure. | stricter |
| `so_does_one_that_waits_longer_for_its_core` | It fails under the mended measure, and is marked as `limping-seeds`. | an open bug; its cause was not checked |
| `this_release_cannot_read_a_log_of_the_next_level` | It makes more commits first. Once, the root's level had refused the node before it read the home's entry. | accepted |
| `a_restore_that_gives_up_does_not_open_the_cluster`, `a_backup_that_wakes_late_…`, `Stepped`, the case `force-outruns-repair` | Their staging waits for conditions, and not for times. | accepted |
| `a_quick_link_has_the_whole_window_after_six_steps` | A quick link is 1 GB a second, not 100 MB. | **weaker,** as a cost of the fix |
| The planted bug `TwinRecovers` | It removes two guards. | accepted, but it no longer shows that the first alone is needed |
| `a_narrow_link_gets_what_it_carries_in_a_fifth_of_the_timeout` | Now `a_link_that_narrows_gets_…` and `no_step_fills_a_link_of_50_mbit_…`. It demanded the steps that stalled others. | accepted |
| `a_backup_beside_a_program_that_has_not_stopped_is_never_taken_for_the_newest_state` | Now `the_backup_has_every_commit_of_a_program_with_another_key_that_never_stops`. It demanded a failed save. | accepted |
| `so_is_one_during_which_another_program_came_and_committed_and_went` | Now `no_program_can_attach_during_the_backup`. | accepted, after a first version was too lenient |
| `a_program_of_an_earlier_run_cannot_write_and_none_can_give_orders`; the solver under Slurm | The key's new place; status 76 after `down`. | as strict |
| `no_call_times_out_among_dozens_of_processes_that_cannot_start_an_executor` | All calls must succeed. That one takes 10 s is a known race. | accepted, once its six runs were put back |
| `the_heap_in_a_tiny_space_and_in_the_largest` | It allows retries, whose absence made it fail now and then. | accepted |
| `the_word_is_not_called_done_while_a_group_waits_for_a_hung_disk` | It no longer assumes who takes over. | accepted |
| `conflicts_and_watch_name_the_sections_that_were_held_up`, and `poke`, `fresh` and `set` | Their rival no longer runs inside a body. | accepted |
| The tests of notes and markers; `puppets.rs`; the coordinator's mock home; the containers' `CHECK` | They wait for the background write; send a real directory's id; answer every extent; work in sections. | accepted |
| `a_layout_costs_no_round_trip_and_another_languages_only_once`, `every_compiler_finds_the_same_layouts` | Another baseline; one more name. | as strict; stricter |
| The tests of `letters-overtake-output`, `show-misses-keys`, `cut-start-leaves-disks` and `alloc-beside-a-late-home` | They must pass. | stricter |
| `the_known_issues_are_the_tests_that_are_expected_to_fail`; level 1's golden files | It sees more kinds of mark; their bytes are unchanged. | accepted |
| The expected failures of bugs that were fixed after `b8e7331c` | They must pass. Where a part is left, a new test has the mark. | stricter |
| `test_a_swap_with_one_record_loses_no_struct` | Now `test_no_form_of_swap_or_rotation_loses_a_value`, which demands a refusal. | accepted |
| `test_fields.py` | More kinds and ways; it reads the bytes directly. | as strict |
| The cases `live-copy-put-back`, `restart-repeats-input`, `up-renamed-while-running` and `stop-at-start-exits-1` | Replaced by [four tests with no race](../bugs/live-copy-put-back.md). | stricter |
| The case `restart-beside-full-disk` | Now `the_others_may_restart_beside_a_disk_that_has_long_been_full`. | stricter, but only in the simulator |
| The case `half-lost-never-saves` | It attaches with rank 0's key, and demands status 76 and the last commit. | accepted |
| `slow_sections_are_sent_one_at_a_time` | Now `a_narrow_link_never_gets_a_whole_mebibyte_at_once`. | as strict |
| `short_waits_on_a_narrow_link_…` | Its 50 waits may take longer, since each is now confirmed. The 4 s stand. | accepted |
| `calls_allocate_and_free_without_leaking_or_sharing_a_block` | Its guard against a hang is for each 2,000 calls. On slow disks, steady progress took 124 s. | accepted, though **looser** in time |
| `programs_are_refused_before_a_node_runs_out_of_files` | An attach that times out is tried again, and the writes have 60 s. | accepted, though **looser** in time |
| `run/folders.rs`, `run/saving.rs`, `script-hides-failure`, `script-undoes-down`; `readers.rs` | A shared set-up; other clusters. | accepted |

A reader rejected two changes, which were undone: a longer failover time for `many_frees_share_their_round_trips`, and a controlling terminal for `terminal-input-torn`.

### Other checks
30,000 fresh seeds from 1500000000 ran on `2b78f332`, in 16 modes: 13,000 plain, 5,000 with calls, 3,000 with cells alone, and only 200 with `--limps`. None lost data or answered wrongly.
One failed on time: in seed 1500100910 of `--calls`, a call took 2.13 s beside a machine that was cut off. It was not traced.

30,000 more, from 1700000000, ran on `b33aed5c` in the same modes but `--limps`, with 200 of `--repairs`. None lost data or answered wrongly. Three failed on time or progress, and have no test of their own:
1700101290 of `--calls` leaves a pair waiting for a replica that counts as empty, like [half-refilled-pair-waits](../bugs/half-refilled-pair-waits.md). 1700300035 and 1700300955 of `--cells --calls` took 2.5 and 2.6 s beside one fault, and were not traced.

The record's 18 kinds of run were repeated on `b33aed5c`, from seed 970731260, with 179 faults and 1,186,019 writing commits. None lost data or answered wrongly. Times were judged in one, which kept them.

The audit's `tangle` held on `3435baee`, with seed 8860308 and the fresh 1509377. A thousand nodes [came back from a power loss](../../bench/README.md#many-nodes-on-one-machine) on `2b78f332`.

### Tests changed after `476bde5d`
Each was judged by a model that wrote none of them, mostly by reading.

| test | change | the reader's verdict |
|---|---|---|
| `cloned-device-returns`, `finish-fences-reader`, `read_only_programs_leave_room_…`, `a_revoked_key_is_refused_at_once_…` | Shared set-ups; two must now pass; the last deletes the markers too. | as strict or stricter, by a model that wrote none of them |
| `full-snapshot-stops-reads` | Now the second try of `snapshot-blocks-reads`. | the same demand |
| Three tests in `readers.rs` | A kill for a pause; no excuse for "unchanged"; a second word. | two are stricter, though only the simulator now has a silent home (a paused node passed when tried). The third had to change: its old form passes without ever losing |
| `a_loads_first_allocation_has_one_timeout`, `writes_to_many_arrays_…` | A new expected failure; it must pass, and counts its commit too. | stricter |
| `test_no_form_of_swap_or_rotation_loses_a_value` | A swap through slices must now give what lists give, where it had to be refused. | **weaker,** as a cost of the fix: `x[:], y[:] = y, x` loses a row in silence, as with lists and NumPy. The refusal stopped programs that work on 0.2.0 |
| `a_folder_that_is_renamed_while_it_is_up_…`, `a_running_copy_can_attach_after_a_rename` | The node must live on; the attach is from inside the copy. | stricter; accepted, since it must pass, though no other process is shown to attach by the copy's path |
| Tests of C++'s `->`, and those whose set-up is now shared | They follow the fixes. `an_exempted_struct_may_end_in_a_flexible_array` only compiled, and is now run as part of `an_arrow_reaches_all_…`. | as strict or stricter |
| The commands' tests | They start their commands through `setpriv`, with no fork. | as strict |
| `a_bad_file_writes_nothing_and_a_restore_that_is_cut_short_…` | It looks again if `status` says that the root has no leader. | accepted, though **looser** in time: any other answer still fails, and the attach must be refused |
| `status_and_conflicts_name_the_thread_…` | It claims again if its claim has lapsed, and its timeout is 60 s. | accepted, though **looser**: a claim that lapses early now and then passes |
| `a_lost_home_is_salvaged_…` | Its cluster rebuilds no replica. | accepted: the staging needs that, and no demand has changed |
| `a_restore_that_gives_up_…`, `what_a_restore_read_…`, `Stepped` | A restore is stopped at a line that it says. The one that is killed has now written everything, and not a part. | accepted: the demands stand, and other tests resume a partial restore |
| `a_restart_that_overlaps_…`, `a_node_keeps_trying_to_write_its_note_…`, `no_program_can_attach_during_the_backup`, `forgers.rs`, `trust.rs`, `volumes.py`, the feed's and the marker's tests | Shared set-ups, or a new argument. | as strict |
| `a_read_only_program_goes_on_when_its_key_is_changed`, `new-key-fences-reader` | The reader must keep its epoch. The case must pass, with two changes, restarts and cells. | stricter |
| `withdrawal-before-upgrade` | It allows no `give-up`, waits for the last answer to expire, and has a second try. | stricter; it was run on 0.2.0, and still shows the loss |
| `second-restore-is-lost`; the cases' runner | A second try; every try of a known case runs. | stricter |
| `a_loads_first_allocation_has_one_timeout`, `so_do_read_only_reads_of_their_zeros` | They must pass, in more forms. A new test has the mark for what is left. | stricter |
| `no_call_counts_that_has_run_in_a_passing_zone`, `the_ports_of_a_cluster_that_is_down_come_last`, `so_is_one_among_many_that_are_live`, and the C++ tests of moves, tails, fibers and pointers | More cases and demands. Clang builds the fibers with hidden symbols now. | stricter |
| The golden files | Level 1 has the same bytes. Level 2, which no release has, gains five kinds, and its `Cutoffs` changed. | accepted |
| `test_greenlets.py`'s `transfer` | A try that is run by hand runs again after `Retry`, and so does the last read. | accepted: both balances are still demanded, and any other error fails |
| `force-outruns-repair` | Its helpers moved, unchanged. | as strict |
| The C++ tests of moves, pure results, tails and fibers | More cases. | stricter |
| `Granted::start`, `a_grant_holds_no_secret_…` | A shared set-up. | as strict, by another model |
| `fibers.cpp`, `typed_reach.cpp` (up to `a0a55910`) | More cases; two new ones are expected to fail. | stricter |
| `cut-ends-repair` | It must pass, and so must a second `force` once the link is mended. A second try pauses the lender. | stricter, once the cut's try accepted only its own refusal. The second try passes with either of two fixes |

[staging-under-load](staging-under-load.md) has the causes of the commands' tests that failed now and then on crowded cores.
