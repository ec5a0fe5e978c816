//! Cached lines, and a process's own commits.

use holdfast_model::cluster::{Rule, Rules};
use holdfast_model::lines::{LINE_IS_TRUE, OWN_COMMITS_ARE_SEEN, Scope};

use crate::{budget, fails, holds};

const CALM: Scope = Scope {
    writes: 2,
    answers: 1,
    notices: 1,
    own_write: true,
    other_change: false,
    departure: false,
    budget: budget(0, 2),
    rules: Rules::ALL,
};
const FAILOVER: Scope = Scope { budget: budget(1, 0), ..CALM };
const DEPARTURE: Scope = Scope { writes: 1, departure: true, ..CALM };
/// Messages that cross, and notices that skip an entry.
const DISORDER: Scope = Scope { writes: 1, answers: 2, notices: 2, other_change: true, ..CALM };

#[test]
fn cached_lines_are_true() {
    for scope in [CALM, FAILOVER, DEPARTURE, DISORDER] {
        holds(scope, 2);
    }
}

#[test]
#[ignore = "takes minutes; run with --release"]
fn larger_scopes_hold() {
    holds(Scope { budget: budget(1, 1), ..CALM }, 4);
    holds(Scope { answers: 2, notices: 2, ..FAILOVER }, 4);
    holds(Scope { budget: budget(1, 1), ..DEPARTURE }, 4);
    holds(Scope { writes: 2, ..DISORDER }, 4);
    holds(Scope { writes: 3, ..CALM }, 4);
}

#[test]
fn every_rule_is_needed() {
    let two_notices = Scope { writes: 1, notices: 2, ..CALM };
    for (rule, scope) in [
        (Rule::PrepareEndsTheSubscription, CALM),
        (Rule::LatestReadWaitsForAPreparedWrite, CALM),
        (Rule::PrepareSubscribesWhatIsKept, CALM),
        (Rule::CommitRaisesTheClock, CALM),
        (Rule::LateLineIsRefused, Scope { own_write: false, ..CALM }),
        (Rule::OnlyNoticedTimesAreShared, CALM),
        (Rule::NoticeMustFollowOn, CALM),
        (Rule::GapVoidsSubscriptions, two_notices),
        (Rule::LineFromBeforeAGapIsRefused, two_notices),
        (Rule::DepartureEndsTheSubscription, DEPARTURE),
        (Rule::NewTermVoidsSubscriptions, Scope { budget: budget(1, 1), ..CALM }),
        (Rule::EarlierTermIsIgnored, Scope { budget: budget(1, 1), ..CALM }),
    ] {
        assert_eq!(
            fails(Scope { rules: Rules::ALL.without(rule), ..scope }).property,
            LINE_IS_TRUE,
            "{rule:?}"
        );
    }
    let rules = Rules::ALL.without(Rule::OwnCommitDropsOlderLines);
    assert_eq!(fails(Scope { rules, ..CALM }).property, OWN_COMMITS_ARE_SEEN);
}
