//! What a driver does for reads that are [pending](holdfast_pages::Pending).
//!
//! Only the simulator evicts pages so far, so the server never has a fault to take. See `journal/decisions/page-store.md`.

use holdfast_wire::ids::{GroupId, HomeId};
use holdfast_wire::space::{PageNo, page_at};

use super::Node;

impl Node {
    /// Makes the chosen pages of every home's replica cold. It visits them all.
    pub fn evict_pages(&mut self, mut is_chosen: impl FnMut(PageNo) -> bool) {
        for home in self.replicas.survey().filter_map(|(_, replica)| replica.machine.as_home()) {
            let store = &mut home.state.get().pages;
            let chosen = Vec::from_iter(store.known(0).map(page_at).filter(|&page| is_chosen(page)));
            chosen.into_iter().for_each(|page| store.evict(page));
        }
    }

    /// The cold pages that this round's reads have asked for. Each must be answered by [`Node::handle_page_in`].
    pub fn take_page_faults(&mut self) -> Vec<(HomeId, PageNo)> {
        let mut faults = Vec::new();
        for (group, replica) in self.replicas.survey() {
            if let (GroupId::Home(id), Some(home)) = (group, replica.machine.as_home())
                && home.is_serving()
            {
                faults.extend(home.state.get().pages.take_faults().into_iter().map(|page| (id, page)));
            }
        }
        faults
    }

    /// A cold page has been read.
    pub fn handle_page_in(&mut self, home: HomeId, page: PageNo) {
        if let Some(home) = self.replicas.stir(GroupId::Home(home)).and_then(|it| it.machine.as_home()) {
            home.handle_page_in(page);
        }
    }
}
