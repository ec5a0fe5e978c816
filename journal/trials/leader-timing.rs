// A trial. Make it a module of crates/core/server/src/home/leader/tests.rs, give that crate mimalloc, and run `timing` in a release build.
#![allow(clippy::all)]
use super::*;
use holdfast_wire::ids::*;
use holdfast_wire::message::*;
use holdfast_wire::voucher::Voucher;
use rand::{Rng, SeedableRng};
use smallvec::SmallVec;
use std::collections::VecDeque;
use std::time::Instant;
#[global_allocator]
static A: mimalloc::MiMalloc = mimalloc::MiMalloc;
#[inline(never)]
fn timed_in(b: &mut Bench, mut p: &[u8], arena: &mut Arena) {
    while !p.is_empty() {
        let Message::ToHome(_, r, _) = Message::read(&mut p, |x| arena.copy(x)).unwrap() else { panic!() };
        b.leader.receive(Peer::Compute(1), r, &mut b.state, &mut b.cx);
    }
}
#[inline(never)]
fn timed_adv(b: &mut Bench) -> Vec<Bytes> {
    b.leader.advance(&Leadership::default(), false, &mut b.state, &mut b.cx)
}
#[inline(never)]
fn timed_apply(b: &mut Bench, e: &Entry) {
    b.leader.apply_entry(&holdfast_replication::checked_commands(e), &mut b.state, &mut b.cx)
}
#[inline(never)]
fn timed_follow(s: &mut State, e: &Entry) {
    crate::home::follower::apply_entry(s, &holdfast_replication::checked_commands(e))
}
#[inline(never)]
fn timed_out(b: &mut Bench, out: &mut Vec<u8>) {
    for (_, m) in b.cx.outbox.messages.drain(..) {
        m.write(out)
    }
}
#[test]
fn timing() {
    let env = |n: &str, d: u64| std::env::var(n).map_or(d, |v| v.parse().unwrap());
    println!(
        "sizes {} {} {} {} {}",
        size_of::<Message>(),
        size_of::<HomeReply>(),
        size_of::<Prepare>(),
        size_of::<crate::home::prepared::Prepared>(),
        size_of::<tries::Open>()
    );
    let nodes = vec![NodeInfo { address: "node:1".into(), domain: String::new() }];
    let cx = new_host(Config::new(0, Layout::new(nodes, 12, 1, 1 << 40), 0));
    let page_of = |n: u64| n / 16 * 192 + n % 16;
    let make = || {
        let mut s = State::new(0, 12);
        (0..21845).for_each(|n| s.pages.write(page_of(n), 0, &[n as u8; 4096], Time(1)));
        s
    };
    let (mut state, mut follower) = (make(), make());
    let b = &mut Bench { leader: Leader::new(0, 1, START, &mut state, &cx), state, cx };
    let rng = &mut rand::rngs::SmallRng::seed_from_u64(1);
    let (mut arena, mut out, mut p, mut decisions, mut entries) =
        (Arena::default(), Vec::new(), Vec::new(), VecDeque::new(), VecDeque::new());
    let mut junk = vec![1u8; env("JUNK", 3000) as usize * 1024];
    let (mut t, mut order, mut yeses, rounds) =
        ([const { Vec::new() }; 5], 1u64 << 20, 0, env("ROUNDS", 6000));
    let mut reads = VecDeque::new();
    for round in 0..rounds {
        let now = Time::of_stamp(200 + round);
        if round % 100 == 0 {
            let r = Readers { horizon: Time::of_stamp(round), older: vec![] };
            b.leader.retention.set_readers(&r, &b.cx);
            follower.set_readers(&r, 32 << 20);
            b.leader.log.push(Command::Forget {
                settled: Settled { below: Time::of_stamp(round + 100), stragglers: vec![] },
                homes: 12,
            });
        }
        b.cx.inputs.clock.now += Duration::from_millis(1);
        p.clear();
        let mut put = |r| Message::ToHome(0, r, Voucher::of(now)).write(&mut p);
        for _ in 0..16 {
            let n = [1, 1, 1, 1, 2, 2, 2, 3][rng.random_range(0..8)];
            let ex: SmallVec<[Extent; 3]> = (0..n)
                .map(|_| {
                    let most = if rng.random_bool(0.6) { 1092 } else { 21845 };
                    Extent {
                        page: page_of(rng.random_range(0..most)),
                        start: 256 * rng.random_range(0..16),
                        len: 256,
                    }
                })
                .collect();
            let age = Age { born: now, tie_break: rng.random::<u64>() >> 4 << 2 };
            put(HomeRequest::Read(
                rng.random(),
                Read::new(When::Latest { at_least: now, age, claim: Claim::IfContended }, ex.clone()),
            ));
            reads.push_back((ex, age));
            if reads.len() < 48 {
                continue;
            }
            let (ex, age) = reads.pop_front().unwrap();
            let mut ops = OpsBuilder::default();
            for e in ex {
                let mut bytes = [0u8; 256];
                rng.fill(&mut bytes);
                ops.push(Op::Write { page: e.page, start: e.start, read: true, bytes: &bytes });
            }
            let ops = ops.finish();
            order += 1;
            put(HomeRequest::Prepare(
                Prepare {
                    key: TryKey { epoch: 5 + round % 3, order, tag: rng.random() },
                    participants: (0..rng.random_range(4..13))
                        .map(|home| Participant { home, term: 1 })
                        .collect(),
                    after: now,
                    lease: Time::MAX,
                    echo: Some(b.cx.clock.reading),
                    read_at: now,
                    age,
                    witness: rng.random_bool(1. / 7.).then(|| holdfast_wire::message::Witness {
                        serial: order,
                        salt: Salt(rng.random()),
                        is_named: false,
                    }),
                    direct: false,
                    settle_delay: 0,
                    lag_steps: 0,
                    map_version: 0,
                    batch: None,
                    kept: None,
                    checksum: ops.checksum(),
                    ops,
                }
                .into(),
            ));
        }
        while decisions.len() > 32 {
            let (k, t) = decisions.pop_front().unwrap();
            put(HomeRequest::Decide(k, Decision::Commit(t)));
        }
        junk.iter_mut().step_by(64).for_each(|x| *x = x.wrapping_add(1));
        std::hint::black_box((&junk, holdfast_wire::checksum::sum(&p)));
        let mut at = Instant::now();
        let mut lap = |i: usize| {
            let n = Instant::now();
            t[i].push((n - at).as_nanos() as u64);
            at = n;
        };
        timed_in(b, &p, &mut arena);
        lap(0);
        entries.extend(timed_adv(b));
        lap(1);
        let e = (entries.len() > 5).then(|| Entry {
            at: Default::default(),
            reconfigures: false,
            data: entries.pop_front().unwrap(),
        });
        e.iter().for_each(|e| timed_apply(b, e));
        lap(2);
        out.clear();
        timed_out(b, &mut out);
        lap(3);
        if env("FOLLOW", 1) == 1 {
            e.iter().for_each(|e| timed_follow(&mut follower, e));
        }
        lap(4);
        let mut rest = &out[..];
        while !rest.is_empty() {
            if let Message::FromHome(_, HomeReply::Vote(k, Vote::Yes(t)), _) =
                Message::read(&mut rest, |_| Bytes::new()).unwrap()
            {
                decisions.push_back((k, t));
                yeses += 1;
            }
        }
    }
    let t = t.map(|mut t| {
        t.sort();
        t[t.len() / 4] / 16
    });
    println!(
        "yes {:.2} ns a try: in,adv,apply,out,follow {t:?} leader {}",
        yeses as f64 / rounds as f64 / 16.,
        t[..4].iter().sum::<u64>()
    );
}
