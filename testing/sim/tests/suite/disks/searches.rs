//! What a damaged replica tells `holdfast force`, which gives up a page only on that word.

use holdfast_wire::status::Search;

use super::*;

/// Page 0 is damaged on every disk, and page 1 is intact only on node 0. That node is behind, and only node 1 has the entries that
/// make its page fit node 2's draft. Those two never meet.
fn salvage_that_takes_both_lenders() -> (Scene, Peer) {
    let mut scene = Scene::new();
    let first = scene.commit_to_all();
    (0..2).for_each(|node| scene.checkpoint(node));
    scene.world.kill(Peer::Node(0), Death::Killed);
    let later = scene.commit_to_all();
    scene.checkpoint(2);
    scene.world.kill(scene.peer, Death::Killed);
    (1..3).for_each(|node| scene.world.kill(Peer::Node(node), Death::Killed));
    (0..3).for_each(|node| scene.flip(node, "checkpoint", first));
    (1..3).for_each(|node| scene.flip(node, "checkpoint", first + 1));
    if !scene.find(2, "log", later).is_empty() {
        scene.flip(2, "log", later);
    }
    scene.world.begin_salvage();
    let operator = scene.world.attach();
    scene.restart_all();
    (scene, operator)
}

fn ask(world: &mut World, operator: Peer) -> Search {
    let message = Message::AskSearch(HOME, vec![0, 1, 2]);
    world.deliver(&Envelope { from: operator, to: Peer::Node(2), message });
    world.run_for(10 * MILLI);
    let answers = world.intercepted().iter().rev().find_map(|envelope| match &envelope.message {
        Message::Search(_, search) => search.clone(),
        _ => None,
    });
    answers.unwrap_or_default()
}

/// The lenders answer in turn, and then both. The turns end at every moment of a pass.
#[test]
fn a_search_is_exhausted_only_once_all_lenders_together_have_nothing_more() {
    for turn_ms in (2_500..5_000).step_by(250) {
        let (mut scene, operator) = salvage_that_takes_both_lenders();
        let mut has_ended = false;
        for silent in [Some(0), Some(1), Some(0), Some(1), None] {
            scene.world.intercept(move |envelope| {
                let is_between = |one, other| {
                    [envelope.from, envelope.to]
                        .iter()
                        .all(|it| [Peer::Node(one), Peer::Node(other)].contains(it))
                };
                matches!(envelope.message, Message::Search(..))
                    || is_between(0, 1)
                    || silent.is_some_and(|silent| is_between(silent, 2))
            });
            let end = scene.world.now() + if silent.is_some() { turn_ms * MILLI } else { 10 * SECOND };
            while scene.world.now() < end {
                let search = ask(&mut scene.world, operator);
                has_ended = search.is_exhausted && search.heard == [0, 1, 2];
                let lost = scene.replica(2).repair.map(|it| it.lost_pages);
                assert!(
                    !has_ended || lost == Some(1),
                    "wrong answer: {lost:?} pages were given up, in turns of {turn_ms} ms"
                );
            }
            assert!(silent.is_none() || scene.replica(2).repair.is_some_and(|it| it.lost_pages == 2));
        }
        assert!(has_ended, "the search never ends");
    }
}
