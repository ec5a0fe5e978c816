//! Calls that are chained by shared lines go in one batch, even if they have no home in common. Whichever home is then lost,
//! a call that has nothing to do with that chain goes on.

use holdfast_sim::Setup;

use super::lost_homes::spawn_raise;
use super::*;

const HOMES: HomeId = 4;

/// The chain's word on that home.
const fn link(home: HomeId) -> u64 {
    home as u64 * Y
}

fn raise(world: &mut World, caller: Peer, words: &[u64]) -> Job<Answer> {
    let call = spawn_raise(world, caller, words.to_vec().leak());
    world.run_for(5 * MILLI);
    call
}

fn is_any_batch(envelope: &Envelope) -> bool {
    (0..HOMES).any(|home| is_batch(envelope, home))
}

struct Gathered {
    world: World,
    caller: Peer,
    /// The three calls that join each link to the next. The first and the last have no home in common.
    chain: Vec<Job<Answer>>,
    /// By home: a call about another word there.
    bystanders: Vec<Job<Answer>>,
    /// The batches before, which have been held back.
    earlier: Vec<Envelope>,
}

fn gather() -> Gathered {
    let (mut world, executor, caller) = stage_with(Setup::new(5, HOMES, 3));
    let bumper = start_executor(&mut world, executor);
    let links = Vec::from_iter((0..HOMES).map(link));
    let others = Vec::from_iter(links.iter().map(|link| link + Z));
    let all = [&links[..], &others].concat();
    let warming = raise(&mut world, caller, &all);
    assert_eq!(world.finish(warming), Ok(Some(1)));
    world.intercept(|it| is_any_batch(it) || is_settling(it));
    raise(&mut world, caller, &all);
    let chain = Vec::from_iter(links.windows(2).map(|pair| raise(&mut world, caller, pair)));
    let bystanders = Vec::from_iter(others.iter().map(|&other| raise(&mut world, caller, &[other])));
    let earlier = Vec::from_iter(world.stop_intercepting().into_iter().filter(is_any_batch));
    assert_eq!(bumper.runs.get(), 9, "each call has run once");
    Gathered { world, caller, chain, bystanders, earlier }
}

fn returns_in(envelope: &Envelope) -> usize {
    prepare_in(envelope).and_then(|prepare| prepare.batch.as_ref()).map_or(0, |batch| batch.returns.len())
}

/// Has the batches before commit. Once the next are on their way, the home hears and says nothing more.
fn lose(gathered: &mut Gathered, lost: HomeId) {
    let Gathered { world, earlier, .. } = gathered;
    earlier.iter().for_each(|it| world.deliver(it));
    world.run_until_sent(SECOND, |it| returns_in(it) > 0).expect("the next batches are sent");
    world.intercept(move |it| is_to_home(it, lost) || is_from_home(it, lost));
}

#[test]
fn calls_with_no_home_in_common_commit_together() {
    let Gathered { mut world, chain, earlier, .. } = gather();
    earlier.iter().for_each(|it| world.deliver(it));
    let is_last_of_all = |it: &Envelope| {
        let Some(prepare) = prepare_in(it) else { return false };
        prepare.participants.iter().count() == HOMES as usize
            && prepare.batch.as_ref().is_some_and(|batch| batch.votes_last)
    };
    world.run_until_sent(SECOND, is_last_of_all).expect("the chain goes as one batch");
    assert_eq!(Vec::from_iter(chain.into_iter().map(|call| world.finish(call))), [Ok(Some(3)); 3]);
}

#[test]
pub fn calls_beside_a_chain_go_on_whichever_home_is_lost() {
    for lost in 0..HOMES {
        let mut gathered = gather();
        lose(&mut gathered, lost);
        let Gathered { mut world, caller, chain, bystanders, .. } = gathered;
        let sound = || (0..HOMES).zip(&bystanders).filter(|&(home, _)| home != lost);
        assert!(
            world.run_until(P6_BOUND, |_| sound().all(|(_, call)| call.is_done())),
            "without home {lost}"
        );
        for (home, _) in sound() {
            assert_eq!(read(&mut world, caller, [link(home) + Z]), Ok([3]));
        }
        world.stop_intercepting();
        chain.into_iter().for_each(|call| assert!(world.finish(call).is_ok()));
    }
}

/// Only the loss of the home that votes last leaves the batch in doubt.
#[test]
fn so_do_the_calls_of_the_chain_that_do_not_need_a_lost_home_which_votes_early() {
    let mut gathered = gather();
    lose(&mut gathered, HOMES - 1);
    let Gathered { mut world, chain, .. } = gathered;
    assert!(world.run_until(P6_BOUND, |_| chain[..2].iter().all(Job::is_done)));
    assert_eq!(read(&mut world, gathered.caller, [link(0), link(1)]), Ok([3, 4]));
}
