//! Verdicts on made-up surveys.

use holdfast_wire::disk::Members;
use holdfast_wire::layout::NodeInfo;
use holdfast_wire::reach::{Obstacle, Suspects, Unreachable};
use holdfast_wire::status::{NodeStatus, RepairStatus, ReplicaStatus, Setback, Standing};
use holdfast_wire::view::{Change, ComputeView};
use holdfast_wire::{GroupId, Layout, NodeId, View};

use crate::{Answer, GroupState, Status, Survey};

struct Scene {
    layout: Layout,
    survey: Survey,
}

impl Scene {
    /// A healthy cluster, in which each group's first replica leads.
    fn new(nodes: u32, machines: u32, homes: u32) -> Scene {
        let info =
            |id| NodeInfo { address: format!("m{}:{}", id % machines, 7000 + id), domain: String::new() };
        let nodes = (0..nodes).map(info).collect();
        let layout = Layout {
            nodes,
            homes,
            replicas: 3,
            space_bytes: 1 << 30,
            timing: Default::default(),
            cells: Default::default(),
        };
        let view = View::initial(&layout);
        let mut statuses: Vec<_> =
            (0..layout.nodes.len() as NodeId).map(|node| NodeStatus { node, ..Default::default() }).collect();
        for (group, members) in view.groups().map(|(id, group)| (id, &group.members)) {
            for &node in members {
                let leads = node == members[0];
                statuses[node as usize].replicas.push(ReplicaStatus {
                    group,
                    standing: if leads { Standing::Leading } else { Standing::Following },
                    term: 5,
                    last: Default::default(),
                    applied: 0,
                    members: Members { voters: members.clone(), ..Members::default() },
                    electors: members.clone(),
                    needs: Default::default(),
                    in_step: if leads { members.clone() } else { Vec::new() },
                    pages: 1024,
                    pages_received: 0,
                    prepared: 0,
                    commits: 0,
                    conflicts: 0,
                    hottest: Vec::new(),
                    longest_lines: Vec::new(),
                    holdups: Vec::new(),
                    repair: None,
                    comparisons: 0,
                    divergence: None,
                });
            }
        }
        let answers = statuses.into_iter().map(|status| Answer::Status(status.into())).collect();
        Scene { layout, survey: Survey { view, answers, heard_by_peers: Vec::new(), replaying: Vec::new() } }
    }

    fn of_node(&mut self, node: usize) -> &mut NodeStatus {
        let Answer::Status(status) = &mut self.survey.answers[node] else { panic!("node {node} is down") };
        status
    }

    fn of_home_0(&mut self, node: usize) -> &mut ReplicaStatus {
        self.of_node(node).replicas.iter_mut().find(|replica| replica.group == GroupId::Home(0)).unwrap()
    }

    fn status(&self) -> Status {
        Status::new(&self.layout, &self.survey)
    }
}

#[test]
fn the_margin_counts_machines_not_nodes() {
    assert_eq!(Scene::new(6, 6, 12).status().verdict(), "HEALTHY: 1 more machine may fail.");
    assert_eq!(Scene::new(6, 2, 12).status().verdict(), "HEALTHY: no more machines may fail.");
    let verdict = Scene::new(6, 1, 12).status().verdict();
    assert_eq!(verdict, "HEALTHY: 1 more node may fail. All nodes share one machine.");
}

#[test]
fn a_replica_is_caught_up_only_if_it_and_its_leader_both_say_so() {
    let faults: [fn(&mut Scene); 4] = [
        |scene| scene.survey.answers[2] = Answer::Silent,
        |scene| scene.of_home_0(2).standing = Standing::Probing,
        |scene| scene.of_home_0(0).in_step = vec![0, 1],
        |scene| {
            scene.of_home_0(0).members =
                Members { voters: vec![0, 1], learners: vec![2], ..Members::default() }
        },
    ];
    for fault in faults {
        let mut scene = Scene::new(3, 3, 1);
        fault(&mut scene);
        let status = scene.status();
        assert_eq!(
            (&status.homes[0].replicas[..], &status.homes[0].caught_up[..]),
            (&[0, 1, 2][..], &[0, 1][..])
        );
        assert_eq!(status.verdict(), "DEGRADED: everything is served, and no more machines may fail.");
        assert!(!status.healthy);
    }
}

#[test]
fn a_node_that_only_this_machine_cannot_reach_is_neither_leaderless_nor_awaited() {
    let mut scene = Scene::new(3, 3, 1);
    scene.survey.answers[0] = Answer::Silent;
    (scene.survey.view.root.leader, scene.survey.view.homes[0].leader) = (Some((0, 5)), Some((0, 5)));
    [1, 2].into_iter().for_each(|node| scene.of_node(node).replicas[0].applied = 1);
    assert!(scene.status().to_string().contains("give-up"));
    scene.survey.heard_by_peers = vec![0];
    let text = scene.status().to_string();
    assert!(text.starts_with("DEGRADED: everything is served") && !text.contains("give-up"), "{text}");
    assert!(
        text.contains("Node 0 is out of reach.") && text.contains("this machine cannot reach it"),
        "{text}"
    );
}

#[test]
fn a_node_that_replays_is_neither_out_of_reach_nor_to_be_given_up() {
    let mut scene = Scene::new(3, 3, 1);
    scene.survey.answers[0] = Answer::Silent;
    [1, 2].into_iter().for_each(|node| scene.of_node(node).replicas[0].applied = 1);
    scene.of_node(1).heard = vec![0];
    assert!(scene.status().to_string().contains("give-up"));
    scene.survey.replaying = vec![0];
    assert_eq!(scene.survey.heard_and_missed().count(), 0);
    let text = scene.status().to_string();
    assert!(text.contains("it runs, and is still replaying its disk") && !text.contains("give-up"), "{text}");
}

#[test]
fn nobody_is_told_to_start_a_node_that_runs() {
    let mut scene = Scene::new(3, 3, 1);
    for node in 0..3 {
        scene.of_home_0(node).standing = Standing::Probing;
        scene.of_home_0(node).needs.doubted = vec![1];
    }
    let text = scene.status().to_string();
    assert!(text.contains("Node 1 runs, but") && text.contains("--id 1 --accept-loss"), "{text}");
    assert!(!text.contains("Bring the machine back") && !text.contains("holdfast node"), "{text}");
}

#[test]
fn the_roots_verdict_on_a_node_names_the_cause() {
    for (obstacle, is_for_programs_only, words) in [
        (Obstacle::NoConnection, false, "other machines cannot connect to it: check its firewall"),
        (Obstacle::NoConnection, true, "programs cannot connect to it"),
        (Obstacle::NoLargePackets, false, "check the MTU"),
    ] {
        let mut scene = Scene::new(3, 3, 1);
        scene.of_node(0).suspects = Suspects(vec![(2, Some(Unreachable { obstacle, is_for_programs_only }))]);
        let text = scene.status().to_string();
        assert!(text.contains("Node 2 is out of reach.") && text.contains(words), "{text}");
    }
}

#[test]
fn replicas_that_are_overdue_for_rebuilding_are_named_with_the_way_out() {
    let mut scene = Scene::new(3, 3, 1);
    let repair = scene.layout.timing.repair();
    scene.of_node(0).downtime = vec![(2, repair * 2), (1, repair / 2)];
    let text = scene.status().to_string();
    assert!(text.contains("The replicas on node 2 have long") && text.contains("holdfast add"), "{text}");
}

#[test]
fn a_cluster_that_refuses_programs_is_not_called_healthy() {
    let status = || Scene::new(3, 3, 1).status();
    assert!(status().is_healthy_with_room());
    assert!(!Status { restoring: true, ..status() }.is_healthy_with_room());
    assert!(!Status { salvage: true, ..status() }.is_healthy_with_room());
}

#[test]
fn full_disks_and_homes_that_refuse_writes_are_not_called_healthy() {
    let mut scene = Scene::new(3, 3, 1);
    scene.of_node(0).full_homes = vec![0];
    assert!(scene.status().verdict().starts_with("FULL: 1 of 1 homes refuse writes."));
    assert!(scene.status().healthy && !scene.status().is_healthy_with_room());
    scene.of_node(0).full_homes.clear();
    scene.of_node(2).disk_low = true;
    let status = scene.status();
    assert!(!status.healthy && status.homes[0].caught_up == [0, 1]);
    assert_eq!(status.verdict(), "DEGRADED: everything is served, and no more machines may fail.");
    scene.of_home_0(0).standing = Standing::Probing;
    assert!(scene.status().to_string().contains("held up by the full or hung disk of node 2"));
}

#[test]
fn a_deposed_leader_is_not_believed() {
    let mut scene = Scene::new(3, 3, 1);
    scene.of_home_0(1).term = 6;
    assert_eq!(scene.status().homes[0].leader, None);
    scene.of_home_0(1).standing = Standing::Leading;
    assert_eq!(scene.status().homes[0].leader, Some(1));
}

#[test]
fn a_lost_home_comes_first() {
    let mut scene = Scene::new(6, 6, 6);
    (0..3).for_each(|node| scene.of_home_0(node).standing = Standing::Lost);
    scene.survey.answers[5] = Answer::NotRunning;
    let status = scene.status();
    assert_eq!(status.homes[0].state, GroupState::Lost);
    let text = status.to_string();
    assert!(text.starts_with("LOST") && text.contains("worst first\n  home 0     LOST"), "{text}");
}

#[test]
fn a_salvage_says_what_it_is_and_what_it_waits_for() {
    let mut scene = Scene::new(6, 6, 6);
    let Answer::Status(first) = &mut scene.survey.answers[0] else { unreachable!() };
    first.is_salvage = true;
    assert!(scene.status().verdict().starts_with("SALVAGE") && scene.status().verdict().contains("backup"));
    scene.survey.view.begin_census();
    assert!(!scene.status().healthy && scene.status().verdict().contains("have yet to tell the root"));
    (0..3).for_each(|node| scene.of_home_0(node).standing = Standing::Lost);
    let verdict = scene.status().verdict();
    assert!(
        verdict.starts_with("SALVAGE") && verdict.contains("1 of 6 homes. Run `holdfast force`"),
        "{verdict}"
    );
}

#[test]
fn a_copy_shows_its_progress() {
    let mut scene = Scene::new(3, 3, 1);
    scene.of_home_0(2).standing = Standing::CatchingUp;
    scene.of_home_0(2).pages_received = 256;
    assert!(scene.status().to_string().contains("node 2 is being copied: 25% of 1024 pages"));
}

#[test]
fn a_leaver_is_not_said_to_be_out_of_step() {
    let mut scene = Scene::new(3, 3, 1);
    scene.of_home_0(0).members = Members { voters: vec![0, 1], learners: vec![2], ..Members::default() };
    assert!(scene.status().to_string().contains("node 2 is not yet in step"));
    scene.survey.view.homes[0].wanted = vec![0, 1];
    assert!(scene.status().to_string().contains("node 2 is leaving, and is compared first"));
}

#[test]
fn a_thousand_nodes_without_a_root_fit_on_a_screen() {
    let mut scene = Scene::new(1000, 1000, 2000);
    scene.survey.answers[..100].fill(Answer::Silent);
    for peer in 0..2000 {
        scene.survey.view.apply(&Change::Joined(
            ComputeView { peer, name: format!("solver {}", peer / 2) },
            Default::default(),
        ));
    }
    let status = scene.status();
    assert_eq!((status.computes.len(), &status.computes[0].epochs[..]), (1000, &[1, 2][..]));
    let text = status.to_string();
    assert!(
        text.starts_with("UNAVAILABLE: the root has no leader") && text.contains("900 of 1000 up"),
        "{text}"
    );
    assert!(text.lines().count() <= 40, "{text}");
}

#[test]
fn a_halted_home_comes_with_its_nodes_digests_and_the_ways_out() {
    use holdfast_wire::comparison::{Digest, Divergence, Sample};

    let mut scene = Scene::new(3, 3, 1);
    assert!(!scene.status().to_string().contains("salvage"));
    let sample = Sample { at: holdfast_wire::ids::Position { term: 1, index: 7 }, from: 0 };
    for (node, known) in [(0, [(0, 0xa), (1, 0xb)]), (2, [(1, 0xb), (2, 0xa)])] {
        let digests = known.map(|(node, sum)| (node, Digest { sum, next: 0 })).into();
        scene.of_home_0(node).standing = Standing::Halted;
        scene.of_home_0(node).divergence = Some(Divergence { sample, digests });
    }
    let text = scene.status().to_string();
    for part in [
        "home 0 at entry 7: digest 000000000000000a on nodes 0,2",
        "home 0 at entry 7: digest 000000000000000b on node 1",
        "delete no directory",
        "Restore a backup",
        "holdfast force --cluster FILE --out",
    ] {
        assert!(text.contains(part), "{text}");
    }
    assert!(!text.contains("give-up"), "{text}");
}

#[test]
fn damage_and_differences_are_never_called_healthy() {
    let mut scene = Scene::new(3, 3, 1);
    for node in [1, 0] {
        scene.of_home_0(node).standing = Standing::Halted;
        assert!(scene.status().verdict().starts_with("HALTED") && !scene.status().healthy);
    }

    let mut scene = Scene::new(3, 3, 1);
    scene.of_home_0(2).repair = Some(RepairStatus { lost_pages: 3, missing_entries: 4 });
    let status = scene.status();
    assert!(
        status.to_string().contains("node 2 is damaged, and seeks 3 pages and 4 log entries")
            && !status.healthy
    );

    let mut scene = Scene::new(3, 3, 1);
    let Answer::Status(node) = &mut scene.survey.answers[1] else { unreachable!() };
    node.scrub.unhealed = 1;
    let status = scene.status();
    assert!(status.to_string().contains("its disk has damage") && !status.healthy);
}

#[test]
fn a_step_that_keeps_failing_is_named_with_its_cause() {
    let mut scene = Scene::new(3, 3, 1);
    let Answer::Status(status) = &mut scene.survey.answers[1] else { panic!("node 1 is down") };
    status.setbacks = vec![
        (GroupId::Home(0), Setback::CopyOutrun(2), 3),
        (GroupId::Home(0), Setback::CheckpointLacksRoom, 1),
    ];
    let text = scene.status().to_string();
    assert!(text.contains("its copy of home 0 to node 2 has failed 3 times: writes outran it"), "{text}");
    assert!(text.contains("its checkpoint of home 0 has failed once: it did not fit"), "{text}");
}

/// Order 7 is given while the survey waits for node 2.
#[test]
fn an_answer_that_comes_after_a_majority_of_the_root_shows_no_earlier_order() {
    let mut view = Scene::new(3, 3, 1).survey.view;
    view.last_ticket = 7;
    let logs = [(0, vec![4]), (1, vec![4, 5]), (2, vec![7])];
    let answer = |(node, logged_tickets)| {
        Answer::Status(Box::new(NodeStatus { node, logged_tickets, ..Default::default() }))
    };
    let survey = Survey {
        view,
        answers: logs.clone().map(answer).into(),
        heard_by_peers: Vec::new(),
        replaying: Vec::new(),
    };
    assert_eq!(crate::operator::earlier_tickets(&survey, &logs), [4, 4, 5]);
    // After a power loss none has caught up, and any log may be the only one with the last order.
    assert!(crate::operator::earlier_tickets(&survey, &[]).contains(&7));
}
