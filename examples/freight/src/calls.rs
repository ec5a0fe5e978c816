//! [`dispatch`] as a call, for a queue of one shard: shipments then leave in exactly the order in which they are due.
//!
//! As plain sections, all dispatches would take turns at that queue's front, one for each round trip. As calls they gather
//! in one process. A procedure may not open a second section, nor hold up the others with a search. So a worker searches
//! after its call, for the shipment that it was given, and its next call stores what it found.

use holdfast::bytemuck::Zeroable;
use holdfast::{Addr, Procedure, Ptr, Section, Space};
use holdfast_bench::runner::{Lap, call_once};

use crate::dispatch::dispatch;
use crate::model::{OFFERS, Offer, Shipment, Tally, World};

holdfast::plain! {
    /// What a search found, for the shipment's next turn.
    pub struct Findings {
        /// Null if there was no search.
        pub shipment: Ptr<Shipment>,
        /// Its nearest trucks.
        pub offers: [Offer; OFFERS],
    }

    struct Request {
        tally: Ptr<Tally>,
        findings: Findings,
    }

    /// The result of a call.
    pub struct Dispatched {
        /// The one that was due.
        pub shipment: Ptr<Shipment>,
        /// Where a search for its trucks begins.
        pub node: u32,
        padding: u32,
    }
}

/// A process's way to dispatch by calls. Its threads share it.
pub struct Dispatcher {
    procedure: Procedure<Request, Dispatched>,
    about: Addr,
}

impl Dispatcher {
    /// Defines the procedure. It may keep the world's handles, since those are the same in every process.
    pub fn new(space: &Space, world: World) -> holdfast::Result<Dispatcher> {
        let procedure = space.define("dispatch", move |section, request| serve(section, &world, request))?;
        // Calls meet at no one address of a sharded queue.
        let about = if world.due.shard_count() == 1 { world.due.addr() } else { Addr::NULL };
        Ok(Dispatcher { procedure, about })
    }

    /// Stores the findings and dispatches one shipment, exactly once.
    pub fn dispatch(
        &self,
        lap: &mut Lap,
        tally: Ptr<Tally>,
        findings: Option<Findings>,
    ) -> anyhow::Result<Dispatched> {
        let request = Request { tally, findings: findings.unwrap_or_else(Findings::zeroed) };
        call_once(lap, || self.procedure.call(self.about, &request))
    }
}

fn serve(section: &mut Section, world: &World, request: &Request) -> holdfast::Result<Dispatched> {
    if let Some(searched) = request.findings.shipment.non_null() {
        section.store(searched.field(|shipment| &shipment.offers), &request.findings.offers)?;
    }
    let mut node = 0;
    let shipment = dispatch(section, world, request.tally, |shipment| {
        node = shipment.node;
        Ok(shipment.offers)
    })?;
    Ok(Dispatched { shipment, node, padding: 0 })
}
