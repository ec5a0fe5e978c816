//! One commit on two homes, message by message, against `one_commit.trace`.
//!
//! The trace is the protocol's story, and a change to it should be read as one. `UPDATE_GOLDEN=1` rewrites it.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use holdfast_client::{Mode, Try};
use holdfast_sim::world::{Brief, Envelope, Program, raft_kind};
use holdfast_sim::{MILLI, Setup};
use holdfast_wire::message::{HomeReply, HomeRequest, ReplicaBody, RootReply, RootRequest};
use holdfast_wire::{Message, Peer};

use crate::stage::*;

const GOLDEN: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/suite/one_commit.trace");
/// One way over the network, and one flush: far longer than a round, so that the trace falls into steps.
const STEP: u64 = 2 * MILLI;

/// What the message is for, without the numbers that differ from run to run. None for signs of life.
fn gist(message: &Message) -> Option<String> {
    let first_word = |debug: String| debug.split(|c: char| !c.is_alphanumeric()).next().map(str::to_owned);
    Some(match message {
        Message::ToRoot(RootRequest::AskStamp { .. }) => "root: AskStamp".to_owned(),
        Message::FromRoot(RootReply::Stamp { grant: Some(_), .. }) => "root: Stamp".to_owned(),
        Message::FromRoot(RootReply::Stamp { .. }) => "root: its term".to_owned(),
        Message::ToHome(home, HomeRequest::Decide(_, decision), _) => {
            format!("home {home}: Decide {}", first_word(format!("{decision:?}"))?)
        }
        Message::ToHome(home, request, _) => format!("home {home}: {}", first_word(format!("{request:?}"))?),
        Message::FromHome(home, HomeReply::Vote(_, vote), _) => {
            format!("home {home}: Vote {}", first_word(format!("{vote:?}"))?)
        }
        Message::FromHome(home, reply, _) => format!("home {home}: {}", first_word(format!("{reply:?}"))?),
        Message::Replica(message) => match &message.body {
            ReplicaBody::Raft(raft) if raft_kind(raft).starts_with("append") => {
                format!("{}: {}", message.group, raft_kind(raft))
            }
            _ => return None,
        },
        _ => return None,
    })
}

#[test]
fn one_commit_follows_the_golden_trace() {
    // A flush ends a little before its step, or chance would decide whether it takes along what arrives then.
    let setup = Setup { latency: STEP, disk_latency: STEP - 100, jitter: false, ..Setup::new(5, 2, 3) };
    let (mut world, a, _) = stage_with(setup);
    // The commit falls between two reports to the root, which would add entries of their own.
    world.run_for(200 * MILLI);
    assert_eq!(read(&mut world, a, [X, Y]), Ok([0, 0]));
    world.run_for(5 * STEP);

    let mut steps = BTreeMap::<(u64, String, Peer), Vec<Peer>>::new();
    let body = async |attempt: &mut Try<Program>| {
        attempt.prefetch(&[(X + 512, 8), (Y + 512, 8)]).await?;
        let (x, y) = (get(attempt, X + 512).await?, get(attempt, Y + 512).await?);
        put(attempt, X + 512, x.wrapping_sub(1));
        put(attempt, Y + 512, y + 1);
        Ok(())
    };
    let job = world.spawn(a, async move |program| run(&program, Mode::Writing, body).await);
    let sent = Rc::new(RefCell::new(Vec::new()));
    let (mut trace, mut returned) = (String::new(), None);
    for step in 0..18 {
        let envelopes = sent.clone();
        world.run_until_sent(if step == 0 { STEP / 2 } else { STEP }, move |envelope| {
            envelopes.borrow_mut().push(envelope.clone());
            false
        });
        for Envelope { from, to, message } in sent.take() {
            if let Some(gist) = gist(&message) {
                steps.entry((step, gist, from)).or_default().push(to);
            }
        }
        returned = returned.or(job.is_done().then_some(step));
    }
    for ((step, gist, from), mut receivers) in steps {
        if let Some(at) = returned.take_if(|at| *at < step) {
            trace += &format!("{at:>2}  commit returns\n");
        }
        receivers.sort_unstable();
        let receivers: Vec<_> = receivers.into_iter().map(|to| Brief(to).to_string()).collect();
        trace += &format!("{step:>2}  {} > {:<15} {gist}\n", Brief(from), receivers.join(" "));
    }
    assert_eq!(world.finish(job), Ok(()));
    if std::env::var_os("UPDATE_GOLDEN").is_some() {
        std::fs::write(GOLDEN, &trace).unwrap();
    }
    assert!(
        trace == std::fs::read_to_string(GOLDEN).unwrap(),
        "if this is meant, rerun with UPDATE_GOLDEN=1:\n{trace}"
    );
}
