//! A call keeps one line from younger sections, and they are in line for the next that it needs. If its fetch of that one were
//! younger than they are, each would wait for the other until the call counted as stuck.

use holdfast_wire::space::PAGE_BYTES;

use super::lost_homes::{raise, spawn_raise};
use super::sharing::send_about_x;
use super::*;

const LINE: u64 = LINE_BYTES as u64;

pub fn consult(workspace: &mut Workspace) -> Result<u64, Failure> {
    let value = raise(&(Z + LINE).to_le_bytes(), workspace)?;
    workspace.read(Z, &mut [0; 8])?;
    Ok(value)
}

/// A section that reads two lines at once, and raises the first word of the first. Returns that of the second.
fn spawn_section(world: &mut World, peer: Peer, at: u64) -> Job<Result<u64, Failure>> {
    world.spawn(peer, async move |program| {
        let body = async |attempt: &mut Try<Program>| {
            attempt.read(at, &mut [0; 2 * LINE_BYTES]).await?;
            let value = get(attempt, at).await?;
            put(attempt, at, value + 1);
            get(attempt, at + LINE).await
        };
        run(&program, Mode::Writing, body).await
    })
}

/// The mask of the lines that a home gives an executor, of the page at this offset.
fn lines_handed_over(envelope: &Envelope, at: u64) -> u64 {
    let Message::FromHome(_, HomeReply::Executor(ToExecutor::Events(_, events)), _) = &envelope.message
    else {
        return 0;
    };
    events.items().iter().fold(0, |mask, event| match event {
        Event::Lines { lines, .. } if lines.page == at / PAGE_BYTES as u64 => mask | lines.mask,
        _ => mask,
    })
}

/// Having met a later time, the process gives younger ages than any has so far.
fn grow_younger(world: &mut World, peer: Peer) {
    open_and_get(world, peer, Mode::Writing, 3 * Z);
}

#[test]
fn a_call_whose_batch_has_lost_does_not_wait_behind_the_sections_that_wait_for_it() {
    let (mut world, executor, other) = stage();
    start_executor(&mut world, executor);
    for nth in 1..=3 {
        let call = send_about_x(&mut world, executor, CONSULT);
        assert_eq!(world.finish(call), Ok(Some(nth)));
    }
    world.intercept(|it| is_batch(it, 0));
    let call = send_about_x(&mut world, executor, CONSULT);
    assert!(world.run_until(SECOND, |world| !world.intercepted().is_empty()));
    // Calls only read this line, so the executor shares it, and its batch will lose.
    write(&mut world, other, Z, 1);
    let sections = [(); 3].map(|()| spawn_section(&mut world, other, Z));
    world.run_for(10 * MILLI);
    grow_younger(&mut world, executor);
    world.stop_intercepting().iter().for_each(|batch| world.deliver(batch));

    let have_ended = |_: &World| call.is_done() && sections.iter().all(Job::is_done);
    assert!(world.run_until(100 * MILLI, have_ended), "the call and the sections wait for each other");
    assert_eq!(world.finish(call), Ok(Some(4)));
    sections.into_iter().for_each(|section| assert!(world.finish(section).is_ok()));
}

/// The line cannot be fetched while a batch's add to it is undecided, and a younger call has missed it first.
#[test]
fn nor_does_one_that_needs_a_line_which_a_batch_has_added_to() {
    let (mut world, executor, other) = gathering::far_apart();
    let held = Rc::new(Cell::new(0));
    let lines = held.clone();
    world.intercept(move |it| {
        lines.set(lines.get() | lines_handed_over(it, Y));
        is_batch(it, 1) || is_settling(it)
    });
    world.spawn(executor, async |mut program| {
        let shared = program.shared();
        _ = send_call(&mut program, &shared, BUMP_Y, X, Bytes::new(), Vec::new(), || {}).await;
    });
    assert!(world.run_until(SECOND, |world| !world.intercepted().is_empty()));
    let words = Vec::from_iter((1..10).map(|nth| Y + nth * LINE).chain([Y]));
    let older = spawn_raise(&mut world, executor, words.leak());
    world.run_for(3 * gathering::LATENCY);
    grow_younger(&mut world, other);
    assert!(world.run_until(SECOND, |_| held.get() & 1 << 1 != 0));
    let section = spawn_section(&mut world, other, Y);
    grow_younger(&mut world, executor);
    let younger = spawn_raise(&mut world, executor, &[Y]);
    assert!(world.run_until(SECOND, |_| held.get() & 1 << 9 != 0));
    // The last line arrives, and the older call misses the first.
    world.run_for(4 * gathering::LATENCY);
    world.stop_intercepting().iter().for_each(|batch| world.deliver(batch));

    assert_eq!(world.finish(section), Ok(1), "the older call had to give up its line");
    assert_eq!(world.finish(older), Ok(Some(2)));
    assert!(world.finish(younger).is_ok());
}
