//! What each key allows: through the library and the command, and for a program that sends whatever it likes.

use std::time::Duration;

use holdfast::{Addr, Error, SPACE_BASE, Section, Space};
use holdfast_transport::{ClusterFile, Endpoint, Event};
use holdfast_wire::ids::{Age, Salt, TryKey};
use holdfast_wire::message::{
    Decision, HomeReply, HomeRequest, Participant, Prepare, RootReply, RootRequest, Vote, Witness,
};
use holdfast_wire::ops::{Op, OpsBuilder};
use holdfast_wire::view::orders::Step;
use holdfast_wire::view::restores::Purpose;
use holdfast_wire::voucher::Voucher;
use holdfast_wire::{Epoch, GroupId, Message, Peer, Time, View};

use super::{Granted, assert_denied};
use crate::{count, eventually, fails, succeeds};

/// Talks to a cluster of one node and one home, without the library's own checks.
struct Raw {
    endpoint: Endpoint,
    /// Whatever the home has answered.
    from_home: Vec<HomeReply>,
}

impl Raw {
    fn new(file: &ClusterFile) -> Raw {
        Raw { endpoint: Endpoint::for_command(file).unwrap(), from_home: Vec::new() }
    }

    fn send(&mut self, message: &Message) {
        self.endpoint.send(Peer::Node(0), message);
    }

    fn ask<T>(&mut self, question: Message, mut pick: impl FnMut(Message) -> Option<T>) -> T {
        let mut answer: Option<T> = None;
        eventually("the node answers", || {
            self.send(&question);
            for _ in 0..10 {
                self.endpoint.poll(Duration::from_millis(if answer.is_none() { 10 } else { 0 }), |event| {
                    match event {
                        Event::Message(_, Message::FromHome(_, reply, _)) => self.from_home.push(reply),
                        Event::Message(_, message) => answer = answer.take().or(pick(message)),
                        _ => {}
                    }
                });
            }
            answer.is_some()
        });
        answer.unwrap()
    }

    fn view(&mut self) -> View {
        self.ask(Message::AskStatus { with_view: true }, |answer| match answer {
            Message::Status(status) => status.view.map(|view| *view),
            _ => None,
        })
    }

    fn join(&mut self) -> Epoch {
        let history = self.view().history;
        let join =
            RootRequest::Join { name: "raw".into(), history, view_version: 0, purpose: Purpose::Backup };
        self.ask(Message::ToRoot(join), |answer| match answer {
            Message::FromRoot(RootReply::Joined { epoch, .. }) => Some(epoch),
            _ => None,
        })
    }

    /// Sends a try that adds `delta` to the first word of the space, and commits those that the home has voted for.
    fn try_to_add(&mut self, order: u64, delta: i64) {
        let epoch = self.join();
        let ask = RootRequest::AskStamp { ask: order, epoch: Some(epoch), above: Time::ZERO };
        let grant = self.ask(Message::ToRoot(ask), |answer| match answer {
            Message::FromRoot(RootReply::Stamp { grant, .. }) => grant,
            _ => None,
        });
        let (term, reading) = self.ask(Message::WhoLeads(GroupId::Home(0)), |answer| match answer {
            Message::Leads(_, term, reading) => Some((term, reading)),
            _ => None,
        });
        let mut ops = OpsBuilder::default();
        ops.push(Op::Add { page: 0, start: 0, delta });
        let (ops, stamp) = (ops.finish(), grant.stamp.time());
        let prepare = Prepare {
            key: TryKey { epoch, order, tag: 0 },
            participants: [Participant { home: 0, term }].into_iter().collect(),
            after: stamp,
            lease: grant.lease.until.time(),
            echo: Some(reading),
            read_at: stamp,
            age: Age { born: stamp, tie_break: order },
            witness: Some(Witness { serial: order, salt: Salt::default(), is_named: false }),
            direct: false,
            trails: false,
            settle_delay: 0,
            lag_steps: 0,
            map_version: grant.map_version,
            batch: None,
            kept: None,
            pin: None,
            checksum: ops.checksum(),
            ops,
        };
        self.send(&Message::ToHome(0, HomeRequest::Prepare(prepare), Voucher::of(stamp)));
        self.view();
        for reply in self.from_home.clone() {
            if let HomeReply::Vote(key, Vote::Yes(time)) = reply {
                self.send(&Message::ToHome(
                    0,
                    HomeRequest::Decide(key, Decision::Commit(time)),
                    Voucher::of(time),
                ));
            }
        }
        self.endpoint.flush();
    }

    /// Returns once the node has read it.
    fn order(&mut self, step: Step) {
        let order = self.view().order(vec![step]);
        self.send(&Message::ToRoot(RootRequest::Order(order)));
        self.view();
    }
}

fn first_word(section: &mut Section) -> Result<i64, Error> {
    let mut bytes = [0; 8];
    section.read(Addr(SPACE_BASE), &mut bytes).map(|()| i64::from_le_bytes(bytes))
}

#[test]
fn a_read_only_key_cannot_write() {
    let granted = Granted::start(1, 1);
    granted.grant("read-only", "reader");
    granted.grant("program", "writer");
    let space = granted.attach("reader").unwrap();
    let [mut reader, mut node, mut writer] =
        ["reader", "node0", "writer"].map(|name| Raw::new(&granted.file(name)));
    // The same messages from a program's key show that they would commit.
    let mut order: u64 = 0;
    eventually("the program's key has written", || {
        order += 1;
        reader.try_to_add(order, 1 << 20);
        node.try_to_add(order, 1 << 40);
        writer.try_to_add(order, 1);
        space.run_read_only(first_word).unwrap() >= 3
    });
    assert!(space.run_read_only(first_word).unwrap() <= order as i64);
    assert_eq!((reader.from_home, node.from_home), (vec![], vec![]));
}

#[test]
fn the_library_tells_a_read_only_program_what_it_cannot_do() {
    let granted = Granted::start(1, 2);
    granted.grant("read-only", "reader");
    granted.grant("program", "writer");
    let writer = granted.attach("writer").unwrap();
    assert_eq!(count(&writer, 7), 7);
    let mut open = writer.begin().unwrap();
    let counter = open.root_get("counter").unwrap();
    open.add(counter, 1).unwrap();
    let id = open.id();
    for name in ["reader", "node0"] {
        let space: Space = granted.attach(name).unwrap();
        assert_eq!(space.run(|section| section.root_get("counter")), Ok(counter));
        assert_denied(space.run(|section| section.write(counter, &[1])), "read-only, so it cannot write");
        assert_denied(space.run(|section| section.add(counter, 1)), "cannot write");
        assert_denied(space.run(|section| section.alloc(8, Addr(0))), "cannot allocate");
        assert_denied(space.run(|section| section.free(counter)), "or free");
        assert_denied(space.run(|section| section.root_set("other", counter)), "cannot set a root");
        assert_denied(space.load(|section| section.alloc(8, Addr(0))), "read-only");
        assert_denied(space.outcome(id), "cannot ask for an outcome");
        let procedure = space.define("nothing", |_, _: &u64| Ok(0u64)).unwrap();
        assert_denied(procedure.call(counter, &0), "cannot make a call");
        for words in ["status", "roots", &format!("backup --out {name}.backup")] {
            succeeds(granted.folder(), &format!("{words} --cluster {name}.toml"));
        }
    }
    drop(open);
    assert_eq!(count(&writer, 0), 7);
}

#[test]
fn a_programs_key_gives_no_order_and_runs_no_node() {
    let granted = Granted::start(1, 1);
    let id = granted.grant("program", "program");
    granted.grant("read-only", "reader");
    granted.run("backup --out space.backup");
    let mut operator = Raw::new(&granted.file("cluster"));
    let order = holdfast_wire::view::orders::Order { ticket: Some(7), ..operator.view().order(Vec::new()) };
    for name in ["program", "reader", "node0"] {
        Raw::new(&granted.file(name)).order(Step::TrustDisks(true));
        let orders = [
            "trust-disks on",
            "restart",
            "remove --id 0",
            "add --nodes 127.0.0.1:1",
            "restore --from space.backup",
        ];
        let others = [
            "give-up --id 0 --accept-loss",
            "grant program --out x",
            "keys",
            &format!("revoke {id}"),
            "rotate",
        ];
        for words in orders.into_iter().chain(others) {
            fails(granted.folder(), &format!("{words} --cluster {name}.toml"), "not to the operator");
        }
    }
    // It takes effect only if no order has since it was made.
    eventually("the operator's order is the first", || {
        operator.send(&Message::ToRoot(RootRequest::Order(order.clone())));
        operator.view().last_ticket == 7
    });
    assert!(!operator.view().root.trusts_disks);

    fails(
        granted.folder(),
        "node --cluster program.toml --id 0 --dir other",
        "granted to a program, not to node 0",
    );
    assert!(!granted.folder().join("other").exists());
}
