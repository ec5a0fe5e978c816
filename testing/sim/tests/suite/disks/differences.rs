//! Stagings in which replicas differ under good checksums, and what must hold once that is noticed.

use holdfast_wire::message::RaftMessage;

use super::*;

pub(super) fn raft_of(envelope: &Envelope, group: GroupId) -> Option<&RaftMessage> {
    let Message::Replica(message) = &envelope.message else { return None };
    let ReplicaBody::Raft(raft) = &message.body else { return None };
    (message.group == group).then_some(raft)
}

pub(super) fn compare_of(envelope: &Envelope) -> Option<&CompareMessage> {
    raft_of(envelope, HOME)?.compare.as_deref()
}

pub(super) fn is_digest(envelope: &Envelope) -> bool {
    matches!(compare_of(envelope), Some(CompareMessage::Answer { .. }))
}

pub(super) fn is_halt(envelope: &Envelope) -> bool {
    matches!(&envelope.message, Message::Replica(it) if matches!(it.body, ReplicaBody::Halted(_)))
}

pub(super) fn has_halted(world: &World, node: NodeId) -> bool {
    replica_of(world, node).standing == Standing::Halted
}

impl Scene {
    /// A pass takes half a minute.
    pub(super) fn with_many_pages(setup: Setup) -> Scene {
        let mut scene = Scene::with(setup);
        scene.world.dismiss_oracle();
        scene.world.perform(scene.peer, async |program| {
            let fill = async |attempt: &mut Try<Program>| {
                (PAGES..30 * 256).try_for_each(|page| attempt.write(place(0, page), &[1]))
            };
            assert_eq!(run(&program, Mode::Writing, fill).await, Ok(()));
        });
        scene.commit_to_all();
        scene
    }

    /// Node 1 is wrong in the last commit.
    pub(super) fn with_a_pair_that_differs_unnoticed() -> (Scene, usize) {
        let mut scene = Scene::with(Setup::new(3, 1, 2));
        scene.commit_to_all();
        scene.world.dismiss_oracle();
        scene.commit_wrongly_at(&[1]);
        let commit = scene.commits.len() - 1;
        (scene, commit)
    }

    /// Node 1 is wrong. Returns the number of the commit that differs.
    pub(super) fn with_a_halted_pair() -> (Scene, usize) {
        let (mut scene, commit) = Scene::with_a_pair_that_differs_unnoticed();
        scene.assert_halted();
        (scene, commit)
    }

    /// Node 1 has the last commit wrong, the others have it right, and node 2 is down. Returns the commit's number.
    pub(super) fn with_two_replicas_that_differ(setup: Setup) -> (Scene, usize) {
        let mut scene = Scene::with(setup);
        scene.commit_to_all();
        scene.commit_wrongly_at(&[1]);
        scene.world.run_for(20 * MILLI);
        scene.world.kill(Peer::Node(2), Death::Killed);
        scene.world.dismiss_oracle();
        let commit = scene.commits.len() - 1;
        (scene, commit)
    }

    /// Node 1 leads with a wrong page 0, and has sent that to node 0, whose disk was empty. Only node 2 is right. No comparison has
    /// been heard of yet.
    pub(super) fn with_a_copy_of_a_wrong_leader() -> Scene {
        let mut scene = Scene::new();
        scene.commit_to_all();
        scene.commit_wrongly_at(&[1]);
        scene.world.dismiss_oracle();
        let cut = scene.world.isolate(&[Peer::Node(2)]);
        scene.commit(1);
        scene.world.kill(Peer::Node(0), Death::Killed);
        scene.world.mend(&cut);
        assert!(scene.world.run_until(5 * SECOND, |world| world.leader(HOME) == Some(1)));
        scene.world.intercept(|envelope| is_raft(envelope, "take-over"));
        scene.world.drive(0).disk = MemoryDisk::new(0);
        scene.world.start(0);
        scene.world.run_for(100 * MILLI);
        let follows = |world: &World| replica_of(world, 0).standing == Standing::Following;
        assert!(scene.world.run_until(5 * SECOND, follows));
        scene
    }

    /// Of the commit that some replica has wrong.
    pub(super) fn read_the_wrong_commit(&mut self, commit: usize) -> Result<[u64; 1], Failure> {
        let reader = self.world.attach();
        self.world.perform(reader, async move |program| {
            load::join(&program).await;
            get(&mut program.begin(Mode::ReadOnly), place(commit, 0)).await.map(|word| [word])
        })
    }

    /// Every replica that runs comes to halt.
    pub(super) fn assert_halted(&mut self) {
        self.world.run_for(10 * SECOND);
        let replicas = &self.world.replicas()[&HOME];
        assert!(replicas.iter().all(|(_, it)| it.standing == Standing::Halted), "{}", self.world.describe());
    }

    pub(super) fn assert_unavailable(&mut self, commit: usize) {
        assert_eq!(self.read_the_wrong_commit(commit), Err(Failure::Unavailable(HOME)));
    }

    pub(super) fn assert_right(&mut self, commit: usize) {
        assert_eq!(self.read_the_wrong_commit(commit), Ok([u64::from_le_bytes(label(commit))]));
    }

    pub(super) fn salvage_from(&mut self, node: NodeId) {
        self.salvage_with_holes_filled_by(node, &[]);
    }

    /// The `lenders` run in the salvage too, and are stopped before the home is forced on.
    pub(super) fn salvage_with_holes_filled_by(&mut self, node: NodeId, lenders: &[NodeId]) {
        self.world.peers().into_iter().for_each(|peer| self.world.kill(peer, Death::Killed));
        self.world.stop_intercepting();
        self.world.begin_salvage();
        start_all(&mut self.world, lenders.iter().copied().chain([node]));
        self.world.run_for(3 * SECOND);
        if !lenders.is_empty() {
            self.world.force(GroupId::Root);
            self.world.run_for(10 * SECOND);
            lenders.iter().for_each(|&lender| self.world.kill(Peer::Node(lender), Death::Killed));
            self.world.run_for(3 * SECOND);
        }
        self.world.force(GroupId::Root);
        self.world.run_for(3 * SECOND);
        for home in 0..self.world.setup.layout.homes {
            self.world.force(GroupId::Home(home));
            self.world.run_for(10 * SECOND);
        }
    }

    /// The home answers nobody, and a salvage of the `right` node alone has every commit exactly once.
    pub(super) fn assert_refused_until_salvaged_from(&mut self, right: NodeId, commit: usize) {
        self.world.dismiss_oracle();
        self.assert_unavailable(commit);
        self.salvage_from(right);
        self.assert_right(commit);
        self.assert_has_every_page();
    }

    pub(super) fn assert_has_every_page(&mut self) {
        for page in 0..PAGES {
            assert_eq!(self.has_page(page), Ok(true), "page {page}");
        }
    }

    pub(super) fn assert_the_wrong_leaders_bytes_are_not_read(&mut self, commit: usize) {
        let read = self.read_the_wrong_commit(commit);
        holdfast_known::known_issue("differing-leader-answers", "bytes that nobody wrote", || {
            assert!(
                read.is_err() || read == Ok([u64::from_le_bytes(label(commit))]),
                "bytes that nobody wrote"
            );
        });
    }
}
