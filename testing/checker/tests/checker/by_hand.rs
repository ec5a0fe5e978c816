//! The smallest history for each anomaly, most of them beside a twin that differs in one thing and is correct.

use holdfast_checker::Anomaly::{self, *};
use holdfast_checker::{
    Answer, ClientId, Ending, Event, Failure, Fault, Micros, Outage, Rules, Shape, Try, TryId, check,
};

const SECOND: Micros = 1_000_000;
const X: u32 = 0;
const Y: u32 = 1;
/// The version that no try wrote.
const ZERO: u16 = 0;

/// Try `n` is the only one of process `n`.
fn id(process: u16) -> TryId {
    TryId { client: ClientId { process, thread: 0 }, number: 1 }
}

#[derive(Clone)]
struct Sketch(Try, Micros, Ending);

fn section(n: u16, began: Micros, ended: Micros) -> Sketch {
    let record = Try {
        id: id(n),
        read_only: false,
        retry: false,
        only_home: None,
        began,
        first_read: Some(0),
        commit_called: Some(0),
        reads: Vec::new(),
        writes: Vec::new(),
        sums: Vec::new(),
        adds: Vec::new(),
        flaws: Vec::new(),
    };
    Sketch(record, ended - began, Ending::Committed)
}

impl Sketch {
    fn with(mut self, change: impl FnOnce(&mut Try)) -> Sketch {
        change(&mut self.0);
        self
    }
    fn reads(self, register: u32, writer: u16) -> Sketch {
        self.with(|record| record.reads.push((register, (writer != ZERO).then(|| id(writer)))))
    }
    fn writes(self, register: u32) -> Sketch {
        self.with(|record| record.writes.push(register))
    }
    fn rewrites(self, register: u32, writer: u16) -> Sketch {
        self.reads(register, writer).writes(register)
    }
    fn adds(self, lane: u8) -> Sketch {
        self.with(|record| record.adds.push((0, lane)))
    }
    fn sums(self, sum: u64) -> Sketch {
        self.with(|record| record.sums.push((0, sum)))
    }
    fn read_only(self) -> Sketch {
        self.with(|record| record.read_only = true)
    }
    fn on_home(self, home: u32) -> Sketch {
        self.with(|record| record.only_home = Some(home))
    }
    fn fails(self, failure: Failure) -> Sketch {
        Sketch(self.0, self.1, Ending::Failed(failure))
    }
    fn in_doubt(self) -> Sketch {
        Sketch(self.0, self.1, Ending::Unknown)
    }
}

fn found(rules: &Rules, sketches: &[Sketch], others: &[Event]) -> Vec<Anomaly> {
    let events = sketches.iter().cloned().flat_map(|Sketch(record, took, ending)| {
        [Event::Ended { id: record.id, took, ending }, Event::Tried(record)]
    });
    check(events.chain(others.iter().cloned()), rules).anomalies.into_keys().collect()
}

const LAX: Rules = Rules {
    final_read: None,
    least_writers: 0,
    clock_error: 0,
    faults_recorded: false,
    short_of_memory: false,
};
const TIMED: Rules = Rules { faults_recorded: true, ..LAX };

fn order(sketches: &[Sketch]) -> Vec<Anomaly> {
    found(&LAX, sketches, &[])
}

fn fault(victims: &[u16], from: Micros, to: Micros) -> Event {
    let (kind, detail) = ("pause".to_owned(), String::new());
    Event::Fault(Fault {
        kind,
        detail,
        from,
        healed: to,
        to,
        victims: victims.to_vec(),
        silenced: Some((from, to)),
    })
}

#[test]
fn lost_update_and_write_skew() {
    let first = section(1, 10, 20).rewrites(X, ZERO).reads(Y, ZERO);
    assert_eq!(order(&[first.clone(), section(2, 10, 20).rewrites(X, 1)]), []);
    assert!(order(&[first.clone(), section(2, 10, 20).rewrites(X, ZERO)]).contains(&LostUpdate));
    assert_eq!(order(&[first, section(2, 10, 20).reads(X, ZERO).rewrites(Y, ZERO)]), [Cycle]);
}

#[test]
fn stale_read_unless_the_clocks_allow_it() {
    let history = [section(1, 10, 20).rewrites(X, ZERO), section(2, 25, 30).read_only().reads(X, ZERO)];
    assert_eq!(order(&history), [Cycle]);
    assert_eq!(found(&Rules { clock_error: 4, ..LAX }, &history, &[]), [Cycle]);
    assert_eq!(found(&Rules { clock_error: 5, ..LAX }, &history, &[]), []);
}

#[test]
fn read_from_the_future() {
    assert_eq!(order(&[section(1, 30, 40).rewrites(X, ZERO), section(2, 10, 20).reads(X, 1)]), [Cycle]);
}

#[test]
fn real_time_inverted_on_unrelated_pages() {
    let reader = section(3, 1, 100).read_only().reads(X, ZERO).reads(Y, 2);
    let first = section(1, 10, 20).rewrites(X, ZERO);
    assert_eq!(order(&[first.clone(), section(2, 15, 40).rewrites(Y, ZERO), reader.clone()]), []);
    assert_eq!(order(&[first, section(2, 30, 40).rewrites(Y, ZERO), reader]), [Cycle]);
}

#[test]
fn long_fork() {
    let writers = [section(1, 1, 99).rewrites(X, ZERO), section(2, 1, 99).rewrites(Y, ZERO)];
    let readers =
        [section(3, 1, 99).reads(X, 1).reads(Y, ZERO), section(4, 1, 99).reads(X, ZERO).reads(Y, 2)];
    assert_eq!(order(&[writers, readers].concat()), [Cycle]);
}

#[test]
fn a_failed_writer_may_be_stale_but_not_inconsistent() {
    let writer = section(1, 10, 20).rewrites(X, ZERO).rewrites(Y, ZERO);
    let failed = section(2, 30, 40).fails(Failure::Conflict).reads(X, ZERO);
    assert_eq!(order(&[writer.clone(), failed.clone().reads(Y, ZERO)]), []);
    assert_eq!(order(&[writer.clone(), failed.clone().reads(Y, 1)]), [InconsistentTry]);
    assert_eq!(order(&[writer, failed.read_only()]), [InconsistentTry]);
}

#[test]
fn writes_that_must_not_be_seen() {
    let (writer, reader) = (section(1, 10, 20).rewrites(X, ZERO), section(2, 30, 40).reads(X, 1));
    assert_eq!(order(&[writer.clone().fails(Failure::Unavailable), reader.clone()]), [AbortedRead]);
    assert_eq!(order(&[writer.clone().fails(Failure::Fenced), reader.clone()]), [FencedWrite]);
    assert_eq!(order(&[writer, section(2, 30, 40).reads(Y, 1)]), [Garbage]);
    assert_eq!(order(&[reader]), [Garbage]);
}

#[test]
fn a_try_in_doubt_is_all_or_nothing_and_stays_so() {
    let writer = section(1, 10, 20).rewrites(X, ZERO).rewrites(Y, ZERO).in_doubt();
    let early = |version| section(2, 30, 40).reads(X, version);
    let late = |version| section(3, 50, 60).reads(Y, version);
    assert_eq!(order(&[writer.clone(), early(ZERO), late(ZERO)]), []);
    assert_eq!(order(&[writer.clone(), early(ZERO), late(1)]), []);
    assert_eq!(order(&[writer, early(1), late(ZERO)]), [Cycle]);
}

#[test]
fn blind_writes_take_one_order() {
    let history = |last| {
        let readers = [section(3, 30, 40).reads(X, 1), section(4, 50, 60).reads(X, last)];
        order(&[[section(1, 10, 20).writes(X), section(2, 10, 20).writes(X)], readers].concat())
    };
    assert_eq!(history(1), []);
    assert_eq!(history(2), [Cycle]);
    assert_eq!(history(ZERO), [Cycle]);
    let crossed = section(3, 30, 40).reads(X, 1).reads(Y, 2);
    let both = |n| section(n, 10, 20).writes(X).writes(Y);
    assert_eq!(order(&[both(1), both(2), crossed]), [Cycle]);
}

#[test]
fn adds_count_once_and_with_their_sections() {
    let adders = [section(1, 10, 20).adds(0), section(2, 10, 50).adds(1).rewrites(X, ZERO)];
    let with = |reader: Sketch| order(&[adders[0].clone(), adders[1].clone(), reader]);
    let reader = section(3, 30, 40);
    assert_eq!(with(reader.clone().sums(0x01).reads(X, ZERO)), []);
    assert_eq!(with(reader.clone().sums(0x11).reads(X, 2)), []);
    assert_eq!(with(reader.clone().sums(0x10)), [WrongSum]);
    assert_eq!(with(reader.clone().sums(0x02)), [WrongSum]);
    assert_eq!(with(reader.clone().sums(0x11).reads(X, ZERO)), [Cycle]);
    assert_eq!(with(reader.sums(0x01).reads(X, 2)), [Cycle]);
}

#[test]
fn outcomes_agree_with_everything() {
    let told = |at, answer| Event::Answer { about: id(1), asker: 9, at, answer };
    let writer = section(1, 10, 20).rewrites(X, ZERO).in_doubt();
    let with_reader =
        |seen, answers: &[Event]| found(&LAX, &[writer.clone(), section(2, 50, 60).reads(X, seen)], answers);
    let (yes, no) = (told(30, Answer::Committed), told(40, Answer::NotCommitted));
    assert_eq!(with_reader(1, std::slice::from_ref(&yes)), []);
    assert_eq!(with_reader(ZERO, std::slice::from_ref(&yes)), [Cycle]);
    assert_eq!(with_reader(1, std::slice::from_ref(&no)), [ContradictoryOutcome]);
    assert_eq!(with_reader(1, &[yes, no.clone()]), [ContradictoryOutcome]);
    assert_eq!(found(&LAX, &[section(1, 10, 50).writes(X)], &[no]), [ContradictoryOutcome]);
    assert_eq!(with_reader(1, &[told(119 * SECOND, Answer::Forgotten)]), [ForgottenEarly]);
    assert_eq!(with_reader(1, &[told(121 * SECOND, Answer::Forgotten)]), []);
    let fenced = fault(&[1], SECOND, 9 * SECOND);
    assert_eq!(with_reader(1, &[told(121 * SECOND, Answer::Forgotten), fenced]), [ForgottenEarly]);
}

#[test]
fn a_run_must_do_something_and_end_with_a_full_read() {
    let rules = Rules::new(Shape::new(1, 0, 1));
    let writer = section(1, 10, 20).rewrites(X, ZERO);
    let sweep = |began, version| section(2, began, 40).read_only().reads(X, version).reads(Y, ZERO);
    assert_eq!(found(&rules, &[writer.clone(), sweep(30, 1)], &[]), []);
    assert_eq!(found(&rules, &[writer.clone(), sweep(30, ZERO)], &[]), [LostWrite, Cycle]);
    assert_eq!(found(&rules, &[writer, sweep(15, 1)], &[]), [EmptyRun]);
    assert_eq!(found(&rules, &[sweep(30, ZERO)], &[]), [EmptyRun]);
}

#[test]
fn a_section_is_timed_across_its_retries_unless_its_process_is_the_victim() {
    let lost = section(1, 0, SECOND).fails(Failure::Conflict);
    let retried =
        |ended| section(1, SECOND, ended).with(|record| (record.retry, record.id.number) = (true, 2));
    let slow = [lost.clone(), retried(2 * SECOND + 1)];
    assert_eq!(found(&TIMED, &[lost, retried(2 * SECOND)], &[]), []);
    assert_eq!(found(&TIMED, &slow, &[]), [SlowSection]);
    assert_eq!(found(&TIMED, &slow, &[fault(&[2], 0, SECOND)]), [SlowSection]);
    assert_eq!(found(&TIMED, &slow, &[fault(&[1], 0, SECOND)]), []);
    assert_eq!(found(&TIMED, &[retried(20 * SECOND)], &[fault(&[1], 0, 2 * SECOND)]), [NoRecovery]);
}

#[test]
fn a_lost_majority_blocks_its_homes_and_no_others() {
    let (from, to) = (SECOND, 9 * SECOND);
    let events = [
        Event::Outage(Outage { homes: Some(vec![7]), processes: None, from, to }),
        Event::Blocked { homes: vec![7], from, to },
    ];
    let on = |home, ended| {
        found(&TIMED, &[section(1, 2 * SECOND, ended).rewrites(X, ZERO).on_home(home)], &events)
    };
    assert_eq!(on(7, 10 * SECOND), []);
    assert_eq!(on(7, 3 * SECOND), [CommitWithoutMajority]);
    assert_eq!(on(8, 3 * SECOND), []);
    assert_eq!(on(8, 10 * SECOND), [BystanderBlocked]);
}

#[test]
fn a_paused_process_is_fenced_and_its_tries_settled() {
    let pause = [fault(&[1], SECOND, 11 * SECOND)];
    let late =
        section(1, 0, 12 * SECOND).rewrites(X, ZERO).with(|record| record.commit_called = Some(11 * SECOND));
    assert_eq!(found(&TIMED, &[late.clone().fails(Failure::Fenced)], &pause), []);
    assert_eq!(found(&TIMED, &[late], &pause), [FencedWrite]);

    let orphan = section(1, 0, 12 * SECOND).rewrites(X, ZERO);
    let read_at = |began| found(&TIMED, &[orphan.clone(), section(2, began, began + 9).reads(X, 1)], &pause);
    assert_eq!(read_at(5 * SECOND), []);
    assert_eq!(read_at(7 * SECOND), [SlowSettling]);
    let unaware = |n, began| section(n, began, began + 9).reads(X, ZERO);
    assert_eq!(found(&TIMED, &[orphan.clone(), unaware(2, 2 * SECOND)], &pause), []);
    assert_eq!(
        found(&TIMED, &[orphan, unaware(2, 2 * SECOND), unaware(3, 7 * SECOND)], &pause),
        [FencedWrite]
    );
}

#[test]
fn without_a_fault_only_writers_lose() {
    let lost = section(1, 10, 20).fails(Failure::Conflict);
    assert_eq!(found(&TIMED, std::slice::from_ref(&lost), &[]), []);
    assert_eq!(found(&TIMED, &[lost.clone().read_only()], &[]), [FailureWithoutFault]);
    assert_eq!(found(&TIMED, &[lost.clone().read_only()], &[fault(&[], 15, 30)]), []);
    assert_eq!(found(&TIMED, &[lost.clone().fails(Failure::Fenced)], &[]), [FailureWithoutFault]);
    assert_eq!(found(&TIMED, &[lost.fails(Failure::Unexpected)], &[]), [UnexpectedError]);
}

/// What the caller records before it makes the call.
fn announced(Sketch(record, ..): &Sketch) -> Event {
    Event::Called(Try { reads: Vec::new(), sums: Vec::new(), first_read: None, ..record.clone() })
}

#[test]
fn a_call_that_takes_effect_twice() {
    let once = section(1, 10, 20).rewrites(X, ZERO).adds(0);
    let with = |call: &Sketch, sum| {
        found(&LAX, &[call.clone(), section(2, 30, 40).read_only().sums(sum)], &[announced(call)])
    };
    assert_eq!(with(&once, 1), []);
    assert_eq!(with(&once, 2), [WrongSum]);
    assert_eq!(with(&section(1, 10, 20).rewrites(X, 1).adds(0), 1), [Garbage]);
}

#[test]
fn a_call_that_failed_and_took_effect() {
    let call = announced(&section(1, 10, 20).writes(X));
    let failed = Event::Ended { id: id(1), took: 10, ending: Ending::Failed(Failure::Unavailable) };
    let reader = [section(2, 30, 40).reads(X, 1)];
    assert_eq!(found(&LAX, &reader, std::slice::from_ref(&call)), []);
    assert_eq!(found(&LAX, &reader, &[call, failed]), [AbortedRead]);
}

#[test]
fn a_dead_callers_call_that_takes_effect_late() {
    let others = [announced(&section(1, 10, 20).writes(X)), fault(&[1], SECOND, 9 * SECOND)];
    let missed_at = |at: Micros| {
        let reader = |n, at: Micros, writer| section(n, at, at + 10).read_only().reads(X, writer);
        found(&TIMED, &[reader(2, 2 * SECOND, ZERO), reader(3, at, ZERO), reader(4, 8 * SECOND, 1)], &others)
    };
    assert_eq!(missed_at(5 * SECOND), []);
    assert_eq!(missed_at(7 * SECOND), [Cycle]);
}

#[test]
fn a_dead_callers_add_may_be_there_or_not() {
    let others = [announced(&section(1, 10, 20).adds(0)), fault(&[1], SECOND, 9 * SECOND)];
    let with = |sum| found(&TIMED, &[section(2, 8 * SECOND, 8 * SECOND + 10).read_only().sums(sum)], &others);
    assert_eq!([0, 1, 2].map(with), [vec![], vec![], vec![WrongSum]]);
}

#[test]
fn a_dead_callers_add_neither_comes_nor_goes_after_the_bound() {
    let others = [announced(&section(1, 10, 20).adds(0)), fault(&[1], SECOND, 9 * SECOND)];
    let reader = |process, at, sum| section(process, at, at + 10).read_only().sums(sum);
    let with = |at, [first, second]: [_; 2]| {
        found(&TIMED, &[reader(2, at, first), reader(3, 8 * SECOND, second)], &others)
    };
    assert_eq!(with(2 * SECOND, [0, 1]), []);
    let late = [[0, 0], [1, 1], [0, 1], [1, 0]].map(|sums| with(7 * SECOND, sums));
    assert_eq!(late, [vec![], vec![], vec![WrongSum], vec![WrongSum]]);
}

#[test]
fn a_dead_callers_add_that_was_seen_before_the_bound_stays() {
    let others = [announced(&section(1, 10, 20).adds(0)), fault(&[1], SECOND, 9 * SECOND)];
    let reader = |process, at, sum| section(process, at, at + 10).read_only().sums(sum);
    let with = |at, sum| found(&TIMED, &[reader(2, 2 * SECOND, 1), reader(3, at, sum)], &others);
    assert_eq!([with(8 * SECOND, 1), with(2 * SECOND, 0)], [[], []]);
    assert_eq!([with(3 * SECOND, 0), with(8 * SECOND, 0)], [[WrongSum], [WrongSum]]);
}
