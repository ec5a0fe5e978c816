//! The threads of a working program. Each rests between its sections, so that the machine is not overloaded.

use std::io::stdin;
use std::panic::resume_unwind;
use std::process;
use std::thread::{scope, sleep};
use std::time::Duration;

use holdfast::{Error, Procedure, Result, Section, Space};
use rand::rngs::StdRng;
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};
use serde_json::json;

use crate::record::{Kind, PlannedPanic, Try, describe, new_tag, note, now, section, sleeping};
use crate::world::{ACCOUNTS, BELLS, COUNTERS, SEATS, TOKENS, World, mailbox_name, place_of_register};

/// Far longer than the judge allows a sleeper to be late.
const LONGEST_SLEEP: Duration = Duration::from_secs(30);

const HARMLESS: u64 = 0;
const CRASH: u64 = 1;
const HANG: u64 = 2;

holdfast::plain! {
    struct Order {
        world: World,
        key: u64,
        call: u64,
        /// What the procedure does to any process but its caller.
        poison: u64,
        caller: u64,
    }
}

/// Counts one up, and returns the run's tag.
fn count(section: &mut Section, order: &Order) -> Result<u64> {
    if order.poison != HARMLESS && order.caller != u64::from(process::id()) {
        note(json!({"is": "poisoned", "tag": new_tag(), "call": order.call}));
        if order.poison == CRASH {
            process::abort();
        }
        sleep(Duration::MAX);
    }
    let mut this = Try::new(json!({"call": order.call}));
    let version = order.world.read(section, &mut this, order.key)?;
    order.world.write(section, &mut this, order.key, version + 1)?;
    Ok(this.tag)
}

/// What a thread does again and again.
type Step = Box<dyn Fn(&Load, &mut StdRng) + Send>;

struct Load {
    space: Space,
    world: World,
    count: Procedure<Order, u64>,
}

impl Load {
    /// One writing section in ten returns early or panics, after it has made its writes.
    fn write(&self, rng: &mut StdRng, mut body: impl FnMut(&mut Section, &mut Try) -> Result<()>) {
        let ending = rng.random_range(0..20);
        section(&self.space, if rng.random() { Kind::Asking } else { Kind::Writing }, |section, this| {
            body(section, this)?;
            match ending {
                0 => Err(Error::Cancelled),
                1 => resume_unwind(Box::new(PlannedPanic)),
                _ => Ok(()),
            }
        });
    }

    /// Reads up to 20 accounts, and rewrites all but one of them, or none.
    fn use_accounts(&self, rng: &mut StdRng) {
        let width = if rng.random_ratio(1, 8) { rng.random_range(5..=20) } else { rng.random_range(2..=4) };
        let keys = ACCOUNTS.choose_multiple(rng, width);
        let body = |section: &mut Section, this: &mut Try| {
            section.prefetch(&Vec::from_iter(keys.iter().map(|&key| self.world.range(key))))?;
            for &key in &keys {
                let version = self.world.read(section, this, key)?;
                if key != keys[0] && !section.is_read_only() {
                    self.world.write(section, this, key, version + 1)?;
                }
            }
            Ok(())
        };
        if rng.random_ratio(1, 4) {
            section(&self.space, Kind::Reading, body);
        } else {
            self.write(rng, body);
        }
    }

    fn move_token(&self, rng: &mut StdRng) {
        let world = &self.world;
        let wanted = rng.random_range(TOKENS);
        let queue = if rng.random() { "exact" } else { "sharded" };
        let to = ["exact", "sharded", "map", "array"][rng.random_range(0..4)];
        let priority = now() as u64 / 1_000_000 + rng.random_range(0..5000);
        self.write(rng, |section, this| {
            let mut taken = world.take(section, wanted)?;
            if taken.is_none() {
                let popped =
                    if queue == "exact" { world.exact.pop(section) } else { world.sharded.pop(section) }?;
                this.set("popped", json!([queue, popped.map(|(priority, _)| priority)]));
                taken = popped.map(|(_, token)| (queue, token));
            }
            let Some((from, token)) = taken else { return Ok(()) };
            token.found(section, this, from)?;
            let token = token.renew(section, this, to, priority)?;
            match to {
                "exact" => world.exact.push(section, priority, &token),
                "sharded" => world.sharded.push(section, priority, &token),
                "map" => world.map.insert(section, &token.mark.key, &token).map(drop),
                _ => world.array.set(section, (token.mark.key - TOKENS.start) as usize, &token),
            }
        });
    }

    /// A player changes the bell only in its turn, so a sleeper gets one change, and a missed one stops the game.
    fn ring_bell(&self, game: u64, side: u64) {
        let key = BELLS.start + game;
        section(&self.space, Kind::Sleeping, |section, this| {
            let version = self.world.read(section, this, key)?;
            if version % 2 == side {
                return self.world.write(section, this, key, version + 1);
            }
            sleeping(&place_of_register(key, side), || section.wait_for_change(LONGEST_SLEEP))?;
            section.check()
        });
    }

    /// The same game, with one token and two queues.
    fn return_ball(&self, game: u64, side: u64) {
        let mine = (2 * game + side) as usize;
        let theirs = mine ^ 1;
        section(&self.space, Kind::Sleeping, |section, this| {
            let mailboxes = self.world.mailboxes.to_vec(section)?;
            let popped = sleeping(&mailbox_name(mine), || mailboxes[mine].pop_wait(section, LONGEST_SLEEP))?;
            let Some((_, ball)) = popped else { return Ok(()) };
            ball.found(section, this, &mailbox_name(mine))?;
            let ball = ball.renew(section, this, &mailbox_name(theirs), 0)?;
            mailboxes[theirs].push(section, 0, &ball)
        });
    }

    fn call(&self, key: u64, poison: u64) {
        let call = new_tag();
        let order = Order { world: self.world, key, call, poison, caller: process::id().into() };
        note(json!({"is": "call", "tag": call, "began": now()}));
        let result = self.count.call(self.world.range(key).0, &order);
        let error = result.as_ref().err().map(describe);
        note(json!({"is": "called", "tag": call, "run": result.ok(), "error": error, "ended": now()}));
    }
}

/// Works until it is killed. Each line `crash` or `hang` on standard input makes one poisoned call, and is echoed after it.
pub fn work(space: Space, seed: u64, seat: u64) -> Result<()> {
    let (world, _) = space.run_read_only(World::find)?;
    let load = &Load { count: space.define_shared("count", (), count)?, space, world };
    let mut seeds = StdRng::seed_from_u64(seed);
    scope(|threads| {
        let mut repeat = |longest_rest_ms: u64, step: Step| {
            let mut rng = StdRng::from_rng(&mut seeds);
            threads.spawn(move || {
                loop {
                    step(load, &mut rng);
                    sleep(Duration::from_micros(rng.random_range(0..1000 * longest_rest_ms)));
                }
            });
        };
        for _ in 0..3 {
            repeat(40, Box::new(Load::use_accounts));
            repeat(20, Box::new(|load, rng| load.call(rng.random_range(COUNTERS), HARMLESS)));
        }
        for _ in 0..2 {
            repeat(60, Box::new(Load::move_token));
        }
        for (game, side) in [(seat, 0), ((seat + 1) % SEATS, 1)] {
            repeat(1000, Box::new(move |load, _| load.ring_bell(game, side)));
            repeat(1000, Box::new(move |load, _| load.return_ball(game, side)));
        }
        repeat(8000, Box::new(|load, _| _ = section(&load.space, Kind::Reading, World::read_all)));
        for word in stdin().lines().map_while(|line| line.ok()) {
            load.call(COUNTERS.start, if word == "crash" { CRASH } else { HANG });
            println!("{word}");
        }
        process::exit(0)
    })
}
