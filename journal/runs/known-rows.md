# How each known fault ended
The review of `b30b8ef7` listed the faults that the project's own records already admitted, and the tests that had been weakened. This entry has one line for each, under the list's own numbers.
Someone who wrote none of the fixes compiled it from the code, the tests and the journal. Each named test exists. They were not run again without their fixes.
[contradictions](contradictions.md) has the list's contradictions and flaky tests.

- **Refused** means that the library or the command now says no, before anything is saved. An **allowed wait** blocks where data is in doubt.
- **Impossible** means that the bug's file argues that no design can keep the promise. Those rows are among the [known issues](../../KNOWN_ISSUES.md) too.
- A test marked † is expected to fail.

## Lost data
| | what it was | how it ended | journal | test |
|---|---|---|---|---|
| L1 | Two old disks went on without a dismissed third | fixed | [two-old-disks](../bugs/two-old-disks.md) | [`two_old_disks_wait_for_the_third`](../../testing/sim/tests/suite/absentees.rs) |
| L2 | A woken twin beside an empty disk | fixed for three nodes; impossible for some pairs | [twin-and-empty-disk](../bugs/twin-and-empty-disk.md), [twin-in-a-pair](../bugs/twin-in-a-pair.md) | [`a_woken_twin_and_an_empty_or_old_disk_wait_for_the_third`](../../testing/sim/tests/suite/absentees.rs), [`a_woken_twin_and_an_empty_disk_in_a_pair_give_no_stale_answer`](../../testing/sim/tests/suite/absentees.rs) † |
| L3 | A woken twin beside old disks | fixed where a marker knows; else impossible | [twin-beside-lost-directory](../bugs/twin-beside-lost-directory.md), [twin-beside-old-disks](../bugs/twin-beside-old-disks.md) | [`a_marker_that_has_outlasted_its_directory_exposes_a_twin`](../../testing/sim/tests/suite/absentees.rs), [`a_woken_twin_an_old_disk_and_one_that_was_behind_give_no_stale_answer`](../../testing/sim/tests/suite/absentees.rs) † |
| L4 | A given-up node made a second root | fixed | [given-up-node-still-runs](../bugs/given-up-node-still-runs.md) | [`a_node_that_was_given_up_and_never_stopped_makes_no_second_root_with_an_empty_one`](../../testing/sim/tests/suite/absentees.rs) |
| L5 | `replace` gave a disk up unasked | refused without `--accept-loss` | [replace-trusts](../bugs/replace-trusts.md) | [`a_machine_that_stays_dark_after_a_power_loss_is_replaced_without_force`](../../crates/cli/tests/commands/resize.rs) |
| L6 | Two old disks, and a third that was behind | impossible | [every-copy-is-old](../bugs/every-copy-is-old.md) | [`two_old_disks_and_one_that_was_behind_lose_no_write`](../../testing/sim/tests/suite/limits.rs) † |
| L7 | The former three, after a growth to five | fixed; impossible if the markers go back too | [five-before-they-know](../bugs/five-before-they-know.md), [machines-from-before-a-growth](../bugs/machines-from-before-a-growth.md) | [`two_old_disks_and_one_that_slept_through_a_growth_wait_for_the_newcomers`](../../testing/sim/tests/suite/absentees.rs) |
| L8 | A lone root's old disk | impossible | [lone-root-old-disk](../bugs/lone-root-old-disk.md) | [`a_single_replicas_old_disk_loses_no_write`](../../testing/sim/tests/suite/limits.rs) † |
| L9 | A second root from a single node's disk | fixed; the rest as L7 | [second-root-from-single-node-disk](../bugs/second-root-from-single-node-disk.md) | [`markers_keep_directories_from_before_a_growth_from_serving`](../../testing/sim/tests/suite/limits.rs) |
| L10 | A second root beside a removed node | fixed; the rest as L7 | [second-root-removed-node](../bugs/second-root-removed-node.md) | [`markers_keep_directories_from_before_a_growth_from_serving`](../../testing/sim/tests/suite/limits.rs) |
| L11 | The first file founded a second cluster | refused; impossible if the markers are lost | [all-empty](../bugs/all-empty.md), [refound-from-first-file](../bugs/refound-from-first-file.md) | [`nodes_whose_volumes_did_not_mount_found_nothing`](../../crates/cli/tests/commands/founding.rs), [`machines_that_have_nothing_but_the_first_file_found_no_second_cluster`](../../testing/sim/tests/suite/limits.rs) † |
| L12 | Removed nodes with old disks | fixed; the rest as L7 | [removed-node-old-disk](../bugs/removed-node-old-disk.md) | [`removed_nodes_with_old_disks_make_no_second_root`](../../testing/sim/tests/suite/absentees.rs) |
| L13 | A node resumed with its memory | impossible, unless the kernel tells it | [node-memory-snapshot](../bugs/node-memory-snapshot.md) | [`a_node_that_is_put_back_with_its_memory_loses_no_write`](../../testing/sim/tests/suite/limits.rs) † |
| L14 | Twins under a forced root | refused, as L32 | [twins-under-forced-root](../bugs/twins-under-forced-root.md) | [`an_order_to_force_the_root_on_does_not_bring_a_twin_back`](../../testing/sim/tests/suite/salvage.rs) |
| L15 | Two leaders in a term, in the model | harmless in the model, whose property was narrowed; staged on the code, where it happens and loses nothing | [two-empty-disks-two-leaders](../bugs/two-empty-disks-two-leaders.md) | [`a_term_that_is_forgotten_with_its_voters_disks_does_no_harm`](../../testing/model/tests/models/recovery.rs), [`a_term_that_is_forgotten_with_its_voters_disks_loses_no_write`](../../testing/sim/tests/suite/members.rs) |
| L16 | An entry bad in every last frame | fixed: the group blocks | [last-frame](../bugs/last-frame.md) | [`a_commit_that_is_bad_in_every_last_frame_blocks_its_home`](../../testing/sim/tests/suite/disks/ends.rs) |
| L17 | The same beside an empty disk | fixed: the group blocks | [last-frame](../bugs/last-frame.md) | [`a_commit_that_is_bad_in_a_last_frame_beside_an_empty_disk_blocks_its_home`](../../testing/sim/tests/suite/disks/ends.rs) |
| L18 | An overwritten end passed for old | fixed | [blank-end](../bugs/blank-end.md) | [`commits_that_are_zeroed_at_the_end_of_every_log_block_their_home`](../../testing/sim/tests/suite/disks/ends.rs) |
| L19 | A damaged frame passed for the last | fixed | [damaged-frame-passes-for-last](../bugs/damaged-frame-passes-for-last.md) | [`a_hole_that_no_catalogue_follows_has_held_what_the_record_names_or_else_anything`](../../crates/io/storage/tests/storage/salvage.rs) |
| L20 | A last segment vanished unnoticed | fixed | [vanished-last-segment](../bugs/vanished-last-segment.md) | [`a_last_segment_that_has_vanished_is_missed_though_the_frame_before_it_has_bad_bits`](../../crates/io/storage/tests/storage/ends.rs) |
| L21 | A full disk deleted before its base was safe | fixed | [full-disk-deletes-before-base](../bugs/full-disk-deletes-before-base.md) | [`a_base_on_a_full_disk_that_goes_bad_has_not_cost_what_it_replaces`](../../crates/io/storage/tests/storage/ends.rs) |
| L22 | A torn frame's stale manifest | fixed | [stale-manifest-on-full-fs](../bugs/stale-manifest-on-full-fs.md) | [`nothing_is_logged_until_what_a_torn_frame_has_left_is_erased`](../../crates/io/storage/tests/storage/ends.rs) |
| L23 | A spoilt entry outvoted the right replica | fixed | [spoilt-entry-outvotes](../bugs/spoilt-entry-outvotes.md) | [`an_entry_that_was_spoilt_on_its_way_does_not_outvote_the_replica_that_is_right`](../../testing/sim/tests/suite/disks/mod.rs) |
| L24 | Loose entries of a term used again | fixed | [loose-entries-term-reused](../bugs/loose-entries-term-reused.md) | [`a_vote_is_remembered_though_its_frame_is_gone`](../../crates/io/storage/tests/storage/ends.rs) |
| L25 | Discarded disks served | refused, as L32 | [discarded-serve](../bugs/discarded-serve.md) | [`a_write_that_disks_acknowledge_after_a_salvage_without_them_stays`](../../testing/sim/tests/suite/salvage.rs) |
| L26 | A forced root forgot an order | refused, as L32 | [forgotten-order](../bugs/forgotten-order.md) | [`no_order_is_there_for_the_root_to_forget`](../../testing/sim/tests/suite/salvage.rs) |
| L27 | Discarded replicas took slots | fixed | [forgotten-order-takes-slots](../bugs/forgotten-order-takes-slots.md) | [`a_forgotten_order_costs_no_slot_that_its_survivor_gave_away`](../../testing/model/tests/models/census.rs) |
| L28 | An unheard forced root took over | refused, as L32 | [silent-forced-root](../bugs/silent-forced-root.md) | [`a_root_that_was_told_to_go_on_while_nobody_heard_never_takes_over`](../../testing/sim/tests/suite/identity.rs) |
| L29 | A lost vote undid an intact home | refused, as L32 | [lost-vote-undoes-intact-home](../bugs/lost-vote-undoes-intact-home.md) | [`a_commit_whose_vote_is_away_stays_in_doubt_and_is_never_undone`](../../testing/sim/tests/suite/salvage.rs) |
| L30 | `force` passed over a slow node | refused unless it is named | [force-drops-last-copy](../bugs/force-drops-last-copy.md) | [`the_only_copy_is_not_passed_over_because_its_node_is_silent`](../../crates/cli/tests/commands/force.rs) |
| L31 | A half-restored cluster was opened | refused, as L32 | [half-restored-cluster-opened](../bugs/half-restored-cluster-opened.md) | [`an_order_to_force_the_root_on_opens_no_half_restored_cluster`](../../testing/sim/tests/suite/restores.rs) |
| L32 | `force` kept losing writes | refused on a real cluster; a salvage replaces it | [discarded-serve](../bugs/discarded-serve.md) | [`a_lost_root_is_salvaged_and_the_cluster_returns_in_full_if_its_disks_do`](../../crates/cli/tests/commands/force.rs) |

## Wrong answers
| | what it was | how it ended | journal | test |
|---|---|---|---|---|
| A1 | Copies got each other's answers | fixed | [hedged-copies](../bugs/hedged-copies.md) | [`a_copy_takes_no_answer_and_no_stamp_that_was_meant_for_the_other`](../../testing/sim/tests/suite/copies.rs) |
| A2 | Copies drew the same ids | fixed; impossible for an id from before the snapshot | [copies-share-ids](../bugs/copies-share-ids.md), [id-before-snapshot](../bugs/id-before-snapshot.md) | [`nobody_is_told_of_one_copys_try_by_the_name_of_the_others`](../../testing/sim/tests/suite/copies.rs), [`nor_is_a_third_program_that_has_the_name_from_that_copy`](../../testing/sim/tests/suite/copies.rs) † |
| A3 | Tags of 32 bits | fixed, with 64 | [tag-collision](../bugs/tag-collision.md) | [`half_a_million_copies_that_agree_in_all_but_chance_have_as_many_tags`](../../crates/core/wire/src/copies.rs) |
| A4 | A leader that differs answers | fixed in a dispute; known issue before it | [disputed-reads](../bugs/disputed-reads.md), [differing-leader-answers](../bugs/differing-leader-answers.md) | [`a_home_in_dispute_serves_nobody_under_any_leader_until_a_third_replica_decides`](../../testing/sim/tests/suite/disks/mod.rs), [`a_leader_that_differs_answers_rightly_before_it_is_compared`](../../testing/sim/tests/suite/disks/mod.rs) † |
| A5 | A program invents a time | fixed; one that lies on purpose is [one-key-no-roles](../bugs/one-key-no-roles.md) | [forged-time](../bugs/forged-time.md) | [`a_plausible_time_that_was_never_issued_hides_no_commit`](../../testing/sim/tests/suite/confused.rs) |
| A6 | A failed try took effect after `force` | refused, as L32 | [forced-failed-try](../bugs/forced-failed-try.md) | [`a_try_that_failed_takes_no_effect_though_only_a_deposed_leader_is_left`](../../testing/sim/tests/suite/salvage.rs) |
| A7 | Half a section after `force` | refused, as L32 | [forced-half-section](../bugs/forced-half-section.md) | [`only_a_salvage_has_half_a_section`](../../testing/sim/tests/suite/salvage.rs) |
| A8 | A write after its fence | fixed; impossible if the home's clock stands still | [late-fenced-write](../bugs/late-fenced-write.md) | [`a_live_programs_prepare_is_refused_from_the_moment_of_its_fence`](../../testing/sim/tests/suite/fences.rs), [`a_prepare_is_refused_from_the_moment_of_its_fence`](../../testing/sim/tests/suite/fences.rs) † |
| A9 | A word found unchanged, then that write | fixed; the rest as A8 | [unchanged-then-fenced-write](../bugs/unchanged-then-fenced-write.md) | [`a_writing_try_that_begins_after_a_fence_closes_the_home_with_its_first_read`](../../testing/sim/tests/suite/fences.rs), [`a_word_that_an_older_try_finds_unchanged_after_a_fence_stays_so`](../../testing/sim/tests/suite/fences.rs) † |
| A10 | A dead caller's late batch | fixed | [dead-callers-batch-late](../bugs/dead-callers-batch-late.md) | [`a_batch_is_not_accepted_long_after_its_caller_has_died`](../../testing/sim/tests/suite/calls/aftermath.rs) |
| A11 | A try or a run saw an old state | fixed | [stale-null](../bugs/stale-null.md), [writing-try-sees-old-state](../bugs/writing-try-sees-old-state.md) | [`a_busy_process_sees_anothers_commit_before_any_notice`](../../testing/sim/tests/suite/lines.rs), [`a_procedure_sees_a_commit_that_its_executor_has_not_heard_of`](../../testing/sim/tests/suite/calls/sharing.rs) |
| A12 | A procedure sees unsaved writes | known issue, by design | [procedure-sees-unsaved](../bugs/procedure-sees-unsaved.md) | [`a_procedure_sees_only_writes_that_are_saved`](../../testing/sim/tests/suite/calls/traps.rs) † |
| A13 | An exit by `err` under a call | fixed | [exit-through-err](../bugs/exit-through-err.md) | [`an_exit_of_any_kind_waits_for_the_run_under_way_and_no_other_begins`](../../crates/ffi/tests/suite/calls.rs) |
| A14 | An exit under `dlopen` | fixed | [exit-under-dlopen](../bugs/exit-under-dlopen.md) | [`a_process_whose_exit_would_go_unheard_executes_no_calls`](../../crates/ffi/tests/suite/calls.rs) |
| A15 | A procedure reads the executor's variables | fixed with plain pointers; else known issue | [procedure-reads-globals](../bugs/procedure-reads-globals.md) | [`no_block_reads_the_executors_variables`](../../crates/ffi/tests/suite/calls.rs), [`a_c_procedure_sees_its_callers_variables`](../../crates/ffi/tests/suite/calls.rs) † |
| A16 | A library replaced before `hf_define` | fixed | [library-replaced-before-define](../bugs/library-replaced-before-define.md) | [`nor_do_two_libraries_with_no_build_id_whose_files_were_replaced_by_one`](../../crates/ffi/tests/suite/calls.rs) |
| A17 | A pure function shares the try's memory | refused if it writes; else known issue | [pure-function-misuse](../bugs/pure-function-misuse.md) | [`what_cannot_be_undone_stops_the_program`](../../crates/ffi/tests/suite/plain/mod.rs), [`a_pure_function_keeps_nothing_of_a_failed_try`](../../crates/ffi/tests/suite/plain/mod.rs) † |
| A18 | The program's own heap was wound back | refused at a restart | [own-allocator-rewound](../bugs/own-allocator-rewound.md) | [`no_restart_winds_back_the_programs_own_heap`](../../crates/ffi/tests/suite/plain/mod.rs), [`the_runtime_takes_nothing_from_a_pool_that_a_section_is_changing`](../../crates/ffi/tests/suite/plain/mod.rs) |
| A19 | A reference from `->` lost updates | fixed | [ptr-arrow-writeback](../bugs/ptr-arrow-writeback.md) | [`typed_pointers_with_gcc_and_clang`](../../crates/ffi/tests/suite/cpp.rs), [`the_c_functions_see_a_write_through_a_kept_reference`](../../crates/ffi/tests/suite/cpp.rs) |
| A20 | Local pointers in the space | refused where the type is known; else known issue | [local-pointer](../bugs/local-pointer.md), [local-pointers-in-space](../bugs/local-pointers-in-space.md) | [`a_pointer_to_the_processs_own_memory_is_not_saved`](../../crates/ffi/tests/suite/plain/mod.rs), [`a_local_pointer_that_is_copied_as_bytes_is_not_saved`](../../crates/ffi/tests/suite/plain/mod.rs) † |
| A21 | Chaos misses one planted bug | fixed: chaos ends with a check without load. A test on real nodes catches it too, as the simulator does | [bugs-chaos](bugs-chaos.md#in-the-test-itself) | [`trap_06_unrelated_pages_keep_real_time_order`](../../testing/sim/tests/suite/traps.rs), [`a_reader_sees_no_write_without_an_earlier_one_at_another_home`](../../crates/holdfast/tests/sections/rules.rs) |

## Security
| | what it was | how it ended | journal | test |
|---|---|---|---|---|
| S1 | One key, and no roles | known issue | [one-key-no-roles](../bugs/one-key-no-roles.md) | [`a_program_cannot_pass_for_a_node`](../../crates/io/transport/src/tests/wire.rs) † |
| S2 | Metrics have no login | unchanged, and not promised | [running](../../docs/operations/running.md#watching) |  |
| S3 | Disks and backups are not encrypted | unchanged, and not promised | [running](../../docs/operations/backups.md) |  |
| S4 | Strangers' handshakes take a core | known issue | [handshake-cpu](../bugs/handshake-cpu.md) | [`a_strangers_first_message_is_not_answered_however_often_it_comes`](../../crates/io/transport/src/tests/strangers.rs) † |
| S5 | Chosen keys made a map deep | fixed, but for maps of layout 1 | [unkeyed-map-hash](../bugs/unkeyed-map-hash.md) | [`keys_that_were_chosen_to_collide_make_a_map_no_deeper`](../../crates/holdfast/tests/collections.rs) |
| S6 | Programs shut the operator out | fixed | [full-node-refuses-operator](../bugs/full-node-refuses-operator.md) | [`a_node_that_is_full_of_programs_keeps_a_few_places_for_commands`](../../crates/io/transport/src/tests/strangers.rs) |
| S7 | TLS records are our own code | unchanged as a risk. Read again, and two holes fixed | [copy-reuses-nonces](../bugs/copy-reuses-nonces.md) | [`copies_do_not_seal_different_texts_with_one_nonce`](../../crates/io/transport/src/tests/records.rs) |

## Crashes, and what never ends
| | what it was | how it ended | journal | test |
|---|---|---|---|---|
| H1 | A torn frame beside an unknown end | fixed | [torn-beside-damage](../bugs/torn-beside-damage.md) | [`a_torn_write_beside_a_missing_file_blocks_nothing`](../../testing/sim/tests/suite/disks/ends.rs) |
| H2 | A program bound itself to a dying history | refused, as L32 | [attach-binds-dying-history](../bugs/attach-binds-dying-history.md) | [`a_program_that_attaches_as_a_node_with_an_order_to_force_returns_is_served`](../../testing/sim/tests/suite/salvage.rs) |
| H3 | The survivor of `force` exited | refused, as L32 | [forced-survivor-exits](../bugs/forced-survivor-exits.md) | [`a_node_that_is_told_twice_to_go_on_as_the_root_does_not_end`](../../testing/sim/tests/suite/salvage.rs) |
| H4 | Bad blocks that were never used | fixed | [bad-block-ahead](../bugs/bad-block-ahead.md) | [`bad_blocks_that_two_logs_have_yet_to_reach_block_nothing`](../../testing/sim/tests/suite/disks/ends.rs) |
| H5 | A checkpoint that is cut short is unused | known issue, with no fix tried | [cut-checkpoint-unused](../bugs/cut-checkpoint-unused.md) | [`a_page_that_is_intact_only_in_a_checkpoint_that_was_cut_short_is_served`](../../testing/sim/tests/suite/disks/mod.rs) † |
| H6 | Many replicas, and no catalogue | fixed | [many-replicas-no-catalogue](../bugs/many-replicas-no-catalogue.md) | [`with_very_many_groups_a_bad_bit_still_harms_only_those_in_its_frame`](../../crates/io/storage/tests/storage/salvage.rs) |
| H7 | A dismissed member made no majority | fixed; known issue behind a firewall that rejects | [dismissed-majority](../bugs/dismissed-majority.md), [rejected-majority](../bugs/rejected-majority.md) | [`a_member_that_was_long_away_makes_up_the_quorum_unless_it_has_restarted`](../../testing/sim/tests/suite/absentees.rs), [`a_member_that_a_firewall_rejected_makes_up_the_quorum`](../../testing/sim/tests/suite/absentees.rs) † |
| H8 | Recovery waits for a dead member | allowed wait | [recovery-waits-for-all](../bugs/recovery-waits-for-all.md) | [`with_one_node_dead_a_restart_waits_for_it_or_for_the_word`](../../testing/sim/tests/suite/absentees.rs) |
| H9 | Ended epochs grew without bound | refused at a cap | [ended-epochs-grow](../bugs/ended-epochs-grow.md) | [`a_witness_does_not_grow_with_the_number_of_programs_that_have_crashed`](../../testing/sim/tests/suite/epochs.rs) |
| H10 | A start exceeded its memory | fixed, or refused with the figure; known issue for the sum of the caps | [start-exceeds-memory](../bugs/start-exceeds-memory.md), [caps-exceed-budget](../bugs/caps-exceed-budget.md) | [`a_node_whose_data_cannot_fit_says_how_much_it_needs_and_starts_with_that`](../../testing/sim/tests/bounds/starts.rs), [`the_calls_that_wait_are_within_the_budget`](../../testing/sim/tests/bounds/main.rs) † |
| H11 | A replica without room stayed behind | fixed; allowed wait if no node has room | [no-room-stays-behind](../bugs/no-room-stays-behind.md) | [`a_voter_that_its_home_has_outgrown_is_replaced_by_a_node_that_has_room`](../../testing/sim/tests/suite/room.rs) |
| H12 | A large try lost on full disks | no longer starved; known issue that it is slow | [large-try-loses-on-full-disk](../bugs/large-try-loses-on-full-disk.md) | [`a_section_over_all_homes_gets_its_turn_at_logs_that_small_ones_keep_full`](../../testing/sim/tests/suite/room.rs) † |
| H13 | A program aborts for lack of memory | refused for large copies; else known issue | [program-oom-aborts](../bugs/program-oom-aborts.md) | [`a_commit_that_the_process_has_no_room_to_pack_is_refused`](../../crates/ffi/tests/suite/c.rs), [`a_small_write_in_a_process_that_has_no_room_at_all_does_not_end_it`](../../crates/ffi/tests/suite/c.rs) † |
| H14 | A large section fenced its program | fixed | [fenced-by-own-write](../bugs/fenced-by-own-write.md) | [`a_large_section_does_not_get_its_own_program_fenced`](../../testing/sim/tests/suite/starved.rs) |
| H15 | A very slow link commits nothing | known issue, from 1 s on where it was listed as 2 s | [slow-link-never-commits](../bugs/slow-link-never-commits.md) | [`a_program_whose_round_trips_take_over_two_seconds_commits`](../../testing/sim/tests/suite/open.rs) † |
| H16 | A limping program starved | it commits in the end; known issue that it is slow | [limping-program-starves](../bugs/limping-program-starves.md) | [`a_late_program_that_needs_many_round_trips_gets_a_busy_line_in_the_end`](../../testing/sim/tests/suite/starved.rs), [`a_late_program_gets_a_busy_line_within_the_bound`](../../testing/sim/tests/suite/starved.rs) † |
| H17 | A crash killed over two executors | fixed | [crash-kills-executors](../bugs/crash-kills-executors.md) | [`so_is_one_whose_witness_failed_over_between_the_two`](../../testing/sim/tests/suite/calls/traps.rs) |
| H18 | A program stood still for 10 s | fixed for a link that crawls; that run is not explained | [program-stood-still-10s](../bugs/program-stood-still-10s.md) | [`so_is_one_that_crawls_either_way`](../../crates/io/transport/src/tests/relayed.rs) |
| H19 | A moving slot refused half its prepares | fixed | [slot-locked-in-doubt](../bugs/slot-locked-in-doubt.md) | [`a_slot_that_cannot_leave_for_a_section_in_doubt_goes_on_serving`](../../testing/sim/tests/suite/moves.rs) |
| H20 | Endless offers of a replica | fixed | [endless-offers](../bugs/endless-offers.md) | [`a_replica_is_not_offered_to_unreachable_nodes_by_turns_while_another_could_take_it`](../../testing/sim/tests/suite/repairs.rs) |
| H21 | Two leaders cannot reach each other | allowed wait, unchanged. The test has only the way round | [guarantees](../../docs/reference/limits.md#waits-by-design) | [`two_leaders_that_cannot_reach_each_other_settle_through_their_followers`](../../testing/sim/tests/suite/grey.rs) |
| H22 | A call in doubt outlasts its timeout | allowed wait, unchanged | [guarantees](../../docs/reference/guarantees.md#calls) | [`a_call_in_a_prepared_batch_outlasts_its_timeout`](../../testing/sim/tests/suite/calls/traps.rs) |
| H23 | A cluster file whose nodes are all gone | refused, as before | [all-known-nodes-gone](../bugs/all-known-nodes-gone.md) |  |
| H24 | A single replica's old disk keeps a lock | allowed wait | [lone-home-old-disk-locks](../bugs/lone-home-old-disk-locks.md) | [`a_single_replicas_old_disk_gives_no_half_of_a_section_that_it_has_in_doubt`](../../testing/sim/tests/suite/limits.rs) |
| H25 | Stamps run out | refused | [stamps-run-out](../bugs/stamps-run-out.md) | [`stamps_that_have_run_out_do_not_begin_again`](../../testing/sim/tests/suite/confused.rs) |
| H26 | Ordinary C++ stops the program | refused, as before | [cpp](../../docs/guides/plain-sections.md#what-a-section-may-call) | [`what_cannot_be_undone_stops_the_program`](../../crates/ffi/tests/suite/plain/mod.rs) |
| H27 | A program's records had no cap | refused at a cap, which is a known issue | [program-bits-uncapped](../bugs/program-bits-uncapped.md), [fenced-too-often](../bugs/fenced-too-often.md) | [`a_program_that_is_fenced_again_and_again_keeps_a_bounded_number_of_bits`](../../testing/sim/tests/suite/epochs.rs), [`a_program_rejoins_however_often_it_was_fenced`](../../testing/sim/tests/suite/epochs.rs) † |
| H28 | Programs outrun a backup | refused, as before. No test reaches the refusal | [running](../../docs/operations/backups.md) |  |

## Time bounds
| | what it was | how it ended | journal | test |
|---|---|---|---|---|
| T1 | A wide try stalled each replica | fixed; known issue that one long round remains, which costs an election if it takes over 1 s | [wide-try-stalls-node](../bugs/wide-try-stalls-node.md), [large-entry-election](../bugs/large-entry-election.md), [large-entry-stalls-node](../bugs/large-entry-stalls-node.md) | [`no_replica_takes_in_more_than_a_few_thousand_pages_at_once`](../../testing/sim/tests/suite/wide.rs), [`the_round_in_which_a_leader_takes_in_a_large_try_costs_no_election`](../../testing/sim/tests/suite/wide.rs), [`no_round_sends_a_large_try_whole`](../../testing/sim/tests/suite/wide.rs) † |
| T2 | A returning machine's backlog | fixed earlier. Shown on nine nodes, and not again on 64 machines | [backlog-on-return](../bugs/backlog-on-return.md) | [`a_machine_that_comes_back_does_not_fill_the_links_with_its_backlog`](../../testing/sim/tests/suite/limping.rs) |
| T3 | The executor saturates | fixed for many lines; known issue for one | [executor-saturates](../bugs/executor-saturates.md) | [`calls_about_many_lines_go_back_to_their_callers_in_time`](../../testing/sim/tests/suite/calls/saturated.rs), [`calls_about_one_line_keep_the_bound`](../../testing/sim/tests/suite/calls/saturated.rs) † |
| T4 | A call took 2.11 s with no fault | known issue, as T5. That run was not traced | [plain-beside-callers](../bugs/plain-beside-callers.md) |  |
| T5 | Plain sections beside callers | known issue | [plain-beside-callers](../bugs/plain-beside-callers.md) | [`a_slow_section_that_adds_to_a_line_of_calls_keeps_the_bound`](../../testing/sim/tests/suite/calls/places.rs) † |
| T6 | Seed 4573 of `--calls` | known issue: its cluster and load still miss the bound | [calls-through-slow-cells](../bugs/calls-through-slow-cells.md), [call-loses-its-place](../bugs/call-loses-its-place.md) | [`calls_beside_sections_keep_the_bound_through_slow_cells`](../../testing/sim/tests/suite/seeds.rs) † |
| T7 | Undiagnosed seeds of `--calls` | known issue, as T5 and T6: fresh seeds still miss so. The four oldest pass now, though as other runs | [plain-beside-callers](../bugs/plain-beside-callers.md), [slow-seeds](slow-seeds.md#calls) | [`calls_beside_sections_keep_the_bound_through_slow_cells`](../../testing/sim/tests/suite/seeds.rs) † |
| T8 | One busy line | known issue; impossible | [one-busy-line](../bugs/one-busy-line.md) | [`a_thousand_threads_share_one_line_within_the_bound`](../../testing/sim/tests/suite/open.rs) † |
| T9 | A leader that loses what it sends | known issue beside a busy line. The real run was not reproduced | [outgoing-loss](../bugs/outgoing-loss.md) | [`so_do_sections_on_a_busy_line_whose_leader_loses_a_fifth_of_what_it_sends`](../../testing/sim/tests/suite/open.rs) † |
| T10 | A leader on a narrow link | fixed for an heir; known issue beside a busy line | [narrow-leader](../bugs/narrow-leader.md) | [`an_heir_whose_link_is_narrowed_keeps_nobody_waiting_for_long`](../../testing/sim/tests/suite/limping.rs), [`nor_does_one_that_has_a_busy_line`](../../testing/sim/tests/suite/limping.rs) † |
| T11 | Erratic disks | known issue; impossible | [erratic-disks](../bugs/erratic-disks.md) | [`sections_on_one_line_keep_the_bound_while_all_disks_stall_at_random`](../../testing/sim/tests/suite/open.rs) † |
| T12 | A hiccup of slow disks | known issue; impossible | [erratic-disks](../bugs/erratic-disks.md) | [`sections_on_one_line_keep_the_bound_through_a_hiccup_of_slow_disks`](../../testing/sim/tests/suite/open.rs) † |
| T13 | Seeds with a limping machine | two causes in fresh seeds fixed; else known issue. The listed seeds were not staged | [limping-seeds](../bugs/limping-seeds.md) | [`a_program_that_is_short_of_a_core_holds_up_the_others_for_less_than_the_bound`](../../testing/sim/tests/suite/open.rs) † |
| T14 | A limp and a death | fixed up to 200 ms; else known issue, and so is a leap of all round trips | [late-machine-failover](../bugs/late-machine-failover.md), [very-late-machine-failover](../bugs/very-late-machine-failover.md), [round-trips-leap](../bugs/round-trips-leap.md) | [`of_three_machines_one_is_late_and_the_leaders_machine_dies`](../../testing/sim/tests/suite/limping.rs), [`beside_a_very_late_machine_a_failover_keeps_the_bound`](../../testing/sim/tests/suite/limping.rs) †, [`leaders_keep_their_homes_when_all_round_trips_leap`](../../testing/sim/tests/suite/overload.rs) † |
| T15 | A section of 2.06 s with cells | fixed: traced to a section that was overtaken in line | [slow-seeds](slow-seeds.md#a-section-of-206-s), [overtaken-in-line](../bugs/overtaken-in-line.md) | [`two_hundred_programs_on_twenty_busy_lines_keep_the_bound`](../../testing/sim/tests/suite/crowd.rs) |
| T16 | A hand-over stalled for 3 s | fixed | [hand-over-stalls](../bugs/hand-over-stalls.md) | [`a_successor_that_dies_in_a_hand_over_stops_the_home_for_under_two_seconds`](../../testing/sim/tests/suite/hand_overs.rs) |
| T17 | Packet loss without BBR | known issue | [lossy-program](../bugs/lossy-program.md) | [`a_program_that_loses_a_fifth_of_its_packets_keeps_the_bound`](../../testing/sim/tests/suite/open.rs) † |
| T18 | Overload | known issue; impossible | [overload](../bugs/overload.md) | [`threads_that_offer_more_than_the_links_carry_keep_the_bound`](../../testing/sim/tests/suite/overload.rs) † |
| T19 | Single misses on real machines | known issue, with no test | [unexplained-on-real-machines](../bugs/unexplained-on-real-machines.md) |  |
| T20 | A slow body holds up others | known issue; impossible | [slow-body-holds-others](../bugs/slow-body-holds-others.md) | [`a_slow_section_holds_up_the_others_for_less_than_the_bound`](../../testing/sim/tests/suite/open.rs) † |
| T21 | C++ calls that throw slow the others | known issue | [throwing-calls-slow-others](../bugs/throwing-calls-slow-others.md) | [`one_thread_whose_calls_throw_leaves_the_others_half_their_rate`](../../testing/sim/tests/suite/calls/sharing.rs) † |

## Other promises
| | what it was | how it ended | journal | test |
|---|---|---|---|---|
| O1 | A reader failed with no fault | fixed: both seeds were traced to O2's cause | [reader-loses-at-hand-over](../bugs/reader-loses-at-hand-over.md), [slow-seeds](slow-seeds.md#two-readers) | [`a_young_reader_outlasts_a_hand_back`](../../testing/sim/tests/suite/versions.rs) |
| O2 | A reader lost at a change of leader | fixed; known issue after a restart | [reader-loses-at-hand-over](../bugs/reader-loses-at-hand-over.md), [versions-lost-at-restart](../bugs/versions-lost-at-restart.md) | [`a_reader_outlasts_a_change_of_leader`](../../testing/sim/tests/suite/versions.rs), [`a_reader_outlasts_a_restart_of_all_replicas`](../../testing/sim/tests/suite/open.rs) † |
| O3 | A newcomer deposed a leader | gone with the rule that caused it, and now tested with late answers | [slow-seeds](slow-seeds.md#a-newcomer-and-late-answers) | [`nor_does_one_that_gets_some_accounts_late`](../../testing/sim/tests/suite/grey.rs) |
| O4 | 16 MiB in strewn pieces are refused | known issue, with no fix tried | [16-MiB-refused](../bugs/16-MiB-refused.md) | [`sixteen_mebibytes_commit_as_three_bytes_of_each_page`](../../crates/holdfast/tests/sections/bytes.rs) † |
| O5 | A copy in doubt gets `HF_FORGOTTEN` | known issue | [copy-gets-forgotten](../bugs/copy-gets-forgotten.md) | [`a_copy_in_doubt_gets_its_answer_however_long_it_was_away`](../../testing/sim/tests/suite/copies.rs) † |
| O6 | Outcomes forgotten after `force` | refused, as L32 | [forgotten-after-force](../bugs/forgotten-after-force.md) | [`an_order_to_force_the_witness_on_makes_it_forget_no_commit`](../../testing/sim/tests/suite/doubts.rs) |
| O7 | A leader with no majority serves readers | allowed, unchanged: its answers are true. It stepped down within 25 ms after `kill -9`, and 0.5 s after a pause | [protocol](../../crates/core/protocol.md#failover) | [`trap_07_a_deposed_leader_cannot_mislead_a_reader`](../../testing/sim/tests/suite/traps.rs) |
| O8 | Others wait for a lost home | fixed for blocks that fit between its runs; else known issue | [others-wait-for-a-lost-home](../bugs/others-wait-for-a-lost-home.md) | [`a_large_block_is_allocated_while_a_home_is_lost`](../../crates/holdfast/tests/sections/faults.rs) † |
| O9 | A short timeout blamed a healthy home | fixed earlier, and now tested | [short-timeout-unavailable](../bugs/short-timeout-unavailable.md) | [`a_read_with_a_short_timeout_behind_a_slow_section_does_not_blame_the_home`](../../testing/sim/tests/suite/timeouts.rs) |
| O10 | Load alone causes a failover | known issue; impossible | [load-causes-failover](../bugs/load-causes-failover.md) | [`a_leader_that_waits_for_a_core_keeps_its_home`](../../testing/sim/tests/suite/overload.rs) † |
| O11 | False conflicts after a failover | fixed; known issue after a restart | [false-conflicts](../bugs/false-conflicts.md), [versions-lost-at-restart](../bugs/versions-lost-at-restart.md) | [`sections_on_different_lines_do_not_conflict_across_a_change_of_leader`](../../testing/sim/tests/suite/versions.rs), [`sections_on_different_lines_do_not_conflict_across_a_restart_of_all_replicas`](../../testing/sim/tests/suite/open.rs) † |
| O12 | Small leaks | fixed for removed roots; known issue for maps' tables. An exit's leftovers are capped, as H9 | [null-root-keeps-room](../bugs/null-root-keeps-room.md), [map-keeps-its-tables](../bugs/map-keeps-its-tables.md) | [`names_that_are_removed_leave_their_room_to_others`](../../crates/holdfast/src/heap/tests/costs.rs), [`a_map_that_is_emptied_gives_its_tables_back`](../../crates/holdfast/tests/collections.rs) † |

## Weakened tests
| | what it was | how it ended | journal | test |
|---|---|---|---|---|
| W1 | Storms spared a twin in a root of two | fixed beside an empty disk. Beside an old one it is impossible, and still spared | [sleeper-vouches](../bugs/sleeper-vouches.md), [twin-in-a-pair](../bugs/twin-in-a-pair.md) |  |
| W2 | `latent-damage` spared too much | fixed | [latent-damage-spared-too-much](../bugs/latent-damage-spared-too-much.md) | [`a_page_may_go_bad_twice_if_the_third_copy_can_be_brought_up_to_date`](../../testing/chaos/src/lab/rot.rs) |
| W3 | No pauses of gateways | no weakening; unchanged |  |  |
| W4 | Two tests demand a wait | no weakening |  |  |
| W5 | The ledger of `--forces` excused a loss | fixed: only a salvage's copy is excused | [lost-vote-undoes-intact-home](../bugs/lost-vote-undoes-intact-home.md) |  |
| W6 | Storms spoiled one disk at a time | fixed, by `--old-disks`. What is impossible is still spared | [storms-spared-removed-founders](../bugs/storms-spared-removed-founders.md) |  |
| W7 | The model's enemy was weakened | fixed, with one property narrowed | [two-empty-disks-two-leaders](../bugs/two-empty-disks-two-leaders.md) | [`five_bear_two_words_or_an_old_disk_beside_one`](../../testing/model/tests/models/recovery.rs), [`random_walks_with_words_find_nothing`](../../testing/model/tests/models/recovery.rs) |
| W8 | Tests that demanded a wrong answer | fixed: turned round. Half of one is expected to fail, as L3 | [checks](checks.md#the-last-rounds-changed-tests) |  |
| W9 | Excuses at the log's end | fixed. A disk whose end is unknown gets the operator's word | [last-frame](../bugs/last-frame.md) | [`nor_does_one_in_which_blocks_are_zeroed_and_the_end_record_is_damaged`](../../crates/io/storage/tests/storage/histories.rs) |
| W10 | The simulator's wide excuses | fixed for jumps of clocks, and for readers beside dawdlers; needed for writers | [checks](checks.md#rows-w10-to-w14) |  |
| W11 | The lone root's test avoids H24 | needed, and H24 has a test of its own | [checks](checks.md#rows-w10-to-w14), [lone-home-old-disk-locks](../bugs/lone-home-old-disk-locks.md) |  |
| W12 | A waiting call waits only once | needed: the old test demanded what the header rules out | [checks](checks.md#rows-w10-to-w14) |  |
| W13 | Four tests with changed counts or jitter | one restored, two follow changed rules, one was wrong | [checks](checks.md#rows-w10-to-w14) |  |
| W14 | Two smaller scopes of models | back as random walks; still not searched in full | [checks](checks.md#rows-w10-to-w14) | [`walks_keep_real_time_order_through_an_election`](../../testing/model/tests/models/reads.rs), [`so_it_does_on_walks_with_more_runs`](../../testing/model/tests/models/calls.rs) |
| W15 | Tests that were loosened and put back | fixed earlier |  |  |
| W16 | The outside check missed a forgery | fixed | [contradictions](contradictions.md#weakened-tests) |  |
| W17 | No failing seed in `make test` | fixed for each open bug that is staged. It still runs only low seeds | [README](../../KNOWN_ISSUES.md) | [`the_readmes_known_issues_are_the_tests_that_are_expected_to_fail`](../../testing/structure/src/documents.rs) |
