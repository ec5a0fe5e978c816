//! Machines that are offered more than they can carry. The slowest looks as if it limped, but nobody has room for its work.

use std::cell::Cell;
use std::rc::Rc;

use holdfast_client::{Mode, Try};
use holdfast_known::known_issue;
use holdfast_sim::world::{Job, Limp, Program};
use holdfast_sim::{MILLI, SECOND, Setup, World, load};
use holdfast_wire::{GroupId, Peer};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::limping::{LATE, elections, led_by, rewrite};
use crate::stage::*;

/// Each leads two homes, and has a link of so many kilobytes a second.
const WIDTHS: [u64; 9] = [300, 318, 336, 309, 240, 300, 318, 336, 309];
const HOMES: u32 = 2 * WIDTHS.len() as u32;
const THREADS_PER_MACHINE: usize = 35;

#[test]
fn the_slowest_of_machines_at_their_limit_does_not_topple_the_others() {
    let mut setup = Setup { ceiling_step: 1 << 20, ..Setup::new(WIDTHS.len() as u32, HOMES, 3) };
    setup.storage.log_limit_bytes = Some(64 << 20);
    let mut world = World::new(setup, 1);
    world.oracle = None;
    await_whole(&mut world);
    let sections = Rc::new(Cell::new(0));
    for (machine, width) in world.nodes().zip(WIDTHS) {
        world.limp(&[Peer::Node(machine)], Limp::Narrow(width * 1000));
        let peer = world.attach();
        for _ in 0..THREADS_PER_MACHINE {
            let (sections, mut rng) = (sections.clone(), SmallRng::from_rng(&mut world.rng));
            world.spawn(peer, async move |program| {
                load::join(&program).await;
                loop {
                    program.sleep(rng.random_range(0..SECOND)).await;
                    rewrite(&program, HOMES.into(), &mut rng).await;
                    sections.set(sections.get() + 1);
                }
            });
        }
    }
    let before = elections(&world);
    let [first, .., last] = [(); 4].map(|()| {
        world.run_for(3 * SECOND);
        sections.take()
    });
    let elections = elections(&world) - before;
    println!("{elections} elections; {first} sections at first and {last} at last");
    assert!(elections <= 16 && last * 4 >= first * 3, "{elections} elections; {last} sections after {first}");
}

/// No two sections need touch the same line. The links alone take seconds for what all the threads have to send.
#[test]
fn threads_that_offer_more_than_the_links_carry_keep_the_bound() {
    let (mut world, a, _) = stage();
    world.nodes().for_each(|node| world.limp(&[Peer::Node(node)], Limp::Narrow(200_000)));
    let sections = Vec::from_iter((0..1000).map(|nth| {
        let body = async move |attempt: &mut Try<Program>| attempt.write(nth * 1024, &[1; 1024]);
        world.spawn(a, async move |program| run(&program, Mode::Writing, body).await)
    }));
    known_issue("overload", "over 2 s", || {
        assert!(
            world.run_until(2 * SECOND, |_| sections.iter().all(Job::is_done)),
            "a section took over 2 s"
        );
    });
}

/// Other work keeps its thread from a core, and nothing has failed.
#[test]
fn a_leader_that_waits_for_a_core_keeps_its_home() {
    let (mut world, ..) = stage();
    world.run_for(30 * SECOND);
    let before = elections(&world);
    world.pause(Peer::Node(0));
    world.run_for(400 * MILLI);
    world.resume(Peer::Node(0));
    world.run_for(SECOND);
    known_issue("load-causes-failover", "was replaced", || {
        assert_eq!(elections(&world), before, "it was replaced")
    });
}

/// Each link falls silent once, for as long as it has become slower.
#[test]
fn leaders_keep_their_homes_when_all_round_trips_leap() {
    let elections_at = |late_ms| {
        let (mut world, ..) = stage();
        world.run_for(45 * SECOND);
        let before = elections(&world);
        world.nodes().for_each(|node| world.limp(&[Peer::Node(node)], Limp::Late(late_ms * MILLI)));
        world.run_for(5 * SECOND);
        elections(&world) - before
    };
    assert_eq!([150, 250].map(elections_at), [0, 0]);
    assert_eq!([300, 400].map(elections_at), [0, 0], "they were replaced");
}

/// Node 0 is late, and has just lost its home to node 1.
fn stage_heir() -> World {
    let (mut world, ..) = stage_with(Setup::new(6, 6, 3));
    world.limp(&[Peer::Node(0)], LATE);
    assert!(world.run_until(3 * SECOND, |world| world.leader(GroupId::Home(0)) == Some(1)));
    world.cure(Peer::Node(0));
    world.run_for(500 * MILLI);
    world
}

#[test]
fn an_heir_that_turns_late_keeps_its_homes_until_it_has_given_back_the_others() {
    let mut world = stage_heir();
    world.limp(&[Peer::Node(1)], LATE);
    let has_kept = |world: &World| [0, 1].iter().all(|&home| world.leader(GroupId::Home(home)) == Some(1));
    assert!(!world.run_until(5 * SECOND, |world| !has_kept(world)));
    assert!(world.run_until(5 * SECOND, |world| world.leader(GroupId::Home(0)) == Some(0)));
    assert!(world.run_until(8 * SECOND, |world| led_by(world, 1) == 0));
}

#[test]
fn an_heir_that_has_carried_the_load_has_no_excuse() {
    let mut world = stage_heir();
    world.limp(&[Peer::Node(0)], LATE);
    world.run_for(5 * SECOND);
    world.limp(&[Peer::Node(1)], LATE);
    assert!(world.run_until(3 * SECOND, |world| world.leader(GroupId::Home(1)) == Some(2)));
}

/// The root prefers node 1 while node 0 limps, and node 0 again once that has been well for a while.
#[test]
fn a_leader_that_the_root_no_longer_prefers_has_inherited_nothing_and_has_no_excuse() {
    let mut setup = Setup::new(3, 1, 3);
    setup.layout.timing.repair_ms = 2_000;
    let (mut world, ..) = stage_with(setup);
    let preferred = |world: &World| world.view().map(|view| view.homes[0].wanted[0]);
    world.limp(&[Peer::Node(0)], LATE);
    assert!(world.run_until(20 * SECOND, |world| preferred(world).is_some_and(|it| it != 0)));
    world.cure(Peer::Node(0));
    assert!(world.run_until(20 * SECOND, World::has_preferred_leaders));
    let heir = world.leader(GroupId::Home(0)).unwrap();
    assert_ne!(heir, 0);
    world.intercept(|it| is_raft(it, "take-over"));
    assert!(world.run_until(60 * SECOND, |world| preferred(world) == Some(0)));
    world.limp(&[Peer::Node(heir)], LATE);
    let has_moved = |world: &World| world.leader(GroupId::Home(0)).is_some_and(|it| it != heir);
    assert!(world.run_until(2 * SECOND, has_moved));
}

#[test]
fn an_heir_that_turns_very_late_loses_its_homes_and_the_next_one_keeps_them() {
    const VERY_LATE: Limp = Limp::Late(300 * MILLI);
    let mut world = stage_heir();
    world.limp(&[Peer::Node(1)], VERY_LATE);
    assert!(world.run_until(2 * SECOND, |world| world.leader(GroupId::Home(1)) == Some(2)));
    world.cure(Peer::Node(1));
    world.run_for(500 * MILLI);
    world.limp(&[Peer::Node(2)], VERY_LATE);
    assert!(!world.run_until(3 * SECOND, |world| world.leader(GroupId::Home(2)) != Some(2)));
}

/// Home 1 keeps its leader, which gets round to nothing that others send it.
#[test]
fn a_slow_home_is_asked_less_often_about_each_of_many_tries() {
    let [alone, in_a_crowd] = [1, 200].map(|tries: u64| {
        let (mut world, ..) = stage();
        let programs = Vec::from_iter((0..10).map(|_| world.attach()));
        for &program in &programs {
            [X, Y].into_iter().for_each(|at| write(&mut world, program, at, 1));
        }
        world.intercept(|it| is_to_home(it, 1));
        for nth in 0..tries {
            world.spawn(programs[nth as usize % programs.len()], async move |program| {
                let mut attempt = program.begin(Mode::Writing);
                [X, Y].into_iter().for_each(|at| put(&mut attempt, at + nth * 64, 2));
                attempt.commit().await
            });
        }
        world.run_for(2 * SECOND);
        let held = world.stop_intercepting();
        let inquiries = held.iter().filter(|it| is_inquiry(it));
        inquiries.count() as u64 / tries
    });
    println!("{alone} inquiries about one try, and {in_a_crowd} about each of many");
    assert!(in_a_crowd > 0 && in_a_crowd * 2 < alone, "{in_a_crowd} against {alone}");
}
