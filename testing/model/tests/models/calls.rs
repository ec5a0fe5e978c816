//! Calls: exactly-once at the witness, and what an executor shows its procedures.

mod once {
    use holdfast_model::calls::once::{
        AT_MOST_ONE_RUN_COMMITS, CALLER_IS_TOLD_THE_TRUTH, FENCED_CALL_COMES_FIRST, Rule, Scope, Step,
    };

    use crate::{assert_story, fails, holds};

    const FAILOVERS: Scope = Scope { batches: 2, sessions: 2, failovers: 2, fence: false, without: None };
    const FENCE: Scope = Scope { failovers: 1, fence: true, ..FAILOVERS };

    #[test]
    fn a_call_takes_effect_once() {
        holds(FAILOVERS, 2);
        holds(FENCE, 2);
    }

    #[test]
    #[ignore = "takes minutes; run with --release"]
    fn larger_scopes_hold() {
        holds(Scope { batches: 3, sessions: 3, fence: true, ..FAILOVERS }, 4);
    }

    #[test]
    fn every_rule_is_needed() {
        for (rule, property) in [
            (Rule::OnlyAWaitingCallIsAccepted, CALLER_IS_TOLD_THE_TRUTH),
            (Rule::CallIsInOnePreparedBatch, AT_MOST_ONE_RUN_COMMITS),
            (Rule::PreparedCallsAreInherited, CALLER_IS_TOLD_THE_TRUTH),
            (Rule::PreparedCallIsNotClosed, CALLER_IS_TOLD_THE_TRUTH),
            (Rule::ClosingCallIsNotAdmitted, CALLER_IS_TOLD_THE_TRUTH),
            (Rule::RecordedCallIsNotAdmitted, AT_MOST_ONE_RUN_COMMITS),
            (Rule::AcknowledgedCallIsNotAdmitted, CALLER_IS_TOLD_THE_TRUTH),
            (Rule::ExpiredCallIsForgotten, CALLER_IS_TOLD_THE_TRUTH),
            (Rule::PreparedCallDoesNotExpire, CALLER_IS_TOLD_THE_TRUTH),
            (Rule::ClosureIsToldFromTheLog, CALLER_IS_TOLD_THE_TRUTH),
            (Rule::ResultAwaitsTheDecision, CALLER_IS_TOLD_THE_TRUTH),
            (Rule::WitnessChecksTheCaller, FENCED_CALL_COMES_FIRST),
            (Rule::EveryParticipantChecksTheCaller, FENCED_CALL_COMES_FIRST),
            (Rule::ProposalIsWithinALease, FENCED_CALL_COMES_FIRST),
            (Rule::LentLeaseComesWithItsView, FENCED_CALL_COMES_FIRST),
        ] {
            assert_eq!(fails(Scope { without: Some(rule), ..FENCE }).property, property, "{rule:?}");
        }
    }

    #[test]
    fn a_late_copy_of_a_call_would_outlive_its_record() {
        let found = fails(Scope { without: Some(Rule::AcknowledgedCallIsNotAdmitted), ..FAILOVERS });
        assert_story!(found, Step::Acknowledge, Step::Apply, Step::Send, Step::HandOut, Step::Prepare(..));
    }
}

mod view {
    use holdfast_model::calls::view::{
        COMMITTED_RUN_WAS_CURRENT, EVERY_RUN_SEES_ONE_STATE, NO_BATCH_LOSES_TO_ITS_PREDECESSOR, Program,
        Rule, Scope, Step,
    };

    use crate::{assert_story, broken_on_walks, fails, holds};

    const fn call(writes: &'static [usize]) -> Program {
        Program { reads: &[0, 1], writes }
    }

    const fn foreign(writes: &'static [usize]) -> Program {
        Program { reads: &[], writes }
    }

    const fn scope(programs: &'static [Program]) -> Scope {
        Scope { programs, runs: 2, ticks: 1, are_others_batches: true, without: None }
    }

    /// A foreign try writes both lines, so half of it can be seen.
    const BOTH: Scope = scope(&[call(&[0]), call(&[1]), foreign(&[0, 1])]);
    /// It writes a line that the calls only read, so a run can outlive what it rests on.
    const BENEATH: Scope = scope(&[call(&[0]), call(&[0]), foreign(&[1])]);
    /// The second call does not touch the line on which the first loses.
    const APART: Scope = scope(&[call(&[0]), Program { reads: &[0], writes: &[0] }, foreign(&[1])]);
    /// Each call has a line to itself.
    const INDEPENDENT: Scope = scope(&[
        Program { reads: &[0], writes: &[0] },
        Program { reads: &[1], writes: &[1] },
        foreign(&[0, 1]),
    ]);
    /// The calls share a line that they only read.
    const READING: Scope = scope(&[call(&[0]), Program { reads: &[1], writes: &[] }, foreign(&[1])]);

    #[test]
    fn every_run_sees_one_state() {
        [BOTH, BENEATH, APART].into_iter().for_each(|scope| holds(scope, 2));
    }

    #[test]
    fn so_it_does_with_both_batches_in_flight() {
        [INDEPENDENT, READING].into_iter().for_each(|scope| holds(Scope { ticks: 0, ..scope }, 2));
    }

    /// The first loses at one home. The second still validates at the other, which has never seen a change.
    #[test]
    fn a_batch_that_is_sent_beside_the_one_that_it_ran_on_commits_a_false_read() {
        let found = fails(Scope { without: Some(Rule::BatchAwaitsItsPredecessor), ..APART });
        assert_eq!(found.property, COMMITTED_RUN_WAS_CURRENT);
    }

    #[test]
    #[ignore = "takes minutes; run with --release"]
    fn larger_scopes_hold() {
        [BENEATH, APART].into_iter().for_each(|scope| holds(Scope { runs: 3, ..scope }, 4));
        holds(Scope { runs: 3, ticks: 0, ..BOTH }, 4);
        [INDEPENDENT, READING].into_iter().for_each(|scope| holds(scope, 4));
    }

    #[test]
    #[ignore = "takes minutes; run with --release"]
    fn two_foreign_tries_hold() {
        holds(scope(const { &[call(&[0]), call(&[1]), foreign(&[0, 1]), foreign(&[1])] }), 4);
    }

    /// The states of these scopes do not fit in memory.
    #[test]
    fn so_it_does_on_walks_with_more_runs() {
        const WALKS: u32 = 20_000;
        let two_foreign = scope(const { &[call(&[0]), call(&[1]), foreign(&[0, 1]), foreign(&[1])] });
        let longer = [BOTH, BENEATH, APART].map(|scope| Scope { runs: 4, ticks: 2, ..scope });
        for scope in longer.into_iter().chain([Scope { runs: 3, ..two_foreign }]) {
            assert_eq!(broken_on_walks(&scope, WALKS), None, "{scope:?}");
            let careless = Scope { without: Some(Rule::ForeignPrepareRevokes), ..scope };
            assert!(broken_on_walks(&careless, WALKS).is_some(), "{scope:?}");
        }
    }

    #[test]
    fn every_rule_is_needed() {
        for (rule, scope) in [
            (Rule::ForeignPrepareRevokes, BOTH),
            (Rule::OnlyTheOwnSessionIsSpared, BOTH),
            (Rule::FetchAwaitsAPreparedWrite, BOTH),
            (Rule::SyncRaisesTheClock, BOTH),
            (Rule::TimeAwaitsEveryHome, BOTH),
            (Rule::EarlyLineIsInvisible, BOTH),
            (Rule::RevocationUndoesTheBatch, BENEATH),
            (Rule::LostLineAwaitsTheDecision, BENEATH),
            (Rule::AbortUndoesTheNextBatch, APART),
            (Rule::DoubtfulLineIsNotFetched, BOTH),
            (
                Rule::HomesVouchForTheReadTime,
                scope(const { &[Program { reads: &[0], writes: &[0] }, call(&[0]), foreign(&[1])] }),
            ),
        ] {
            let found = fails(Scope { without: Some(rule), ..scope });
            assert!(
                [EVERY_RUN_SEES_ONE_STATE, COMMITTED_RUN_WAS_CURRENT].contains(&found.property),
                "{rule:?}"
            );
        }
    }

    #[test]
    fn running_on_would_mix_a_doomed_call_with_what_doomed_it() {
        let found = fails(Scope { without: Some(Rule::LostLineAwaitsTheDecision), ..BENEATH });
        assert_eq!(found.property, EVERY_RUN_SEES_ONE_STATE);
        assert_story!(found, Step::Run(_), Step::Send(_), Step::Fetch(1), Step::Run(_));
    }

    #[test]
    fn a_batch_that_is_sent_too_soon_only_loses() {
        let found = fails(Scope { without: Some(Rule::BatchAwaitsItsPredecessorsTime), ..BENEATH });
        assert_eq!(found.property, NO_BATCH_LOSES_TO_ITS_PREDECESSOR);
    }
}
