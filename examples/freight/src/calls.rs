//! [`dispatch`] as a call, for a queue of one shard: shipments then leave in exactly the order in which they are due.
//!
//! As plain sections, all dispatches would take turns at that queue's front, one for each round trip. As calls they gather
//! in one process. A procedure may not open a second section, nor hold up the others with a search. So a worker searches
//! after its call, for the shipment that it was given, and its next call stores what it found.

use holdfast::bytemuck::Zeroable;
use holdfast::collections::Queue;
use holdfast::{Addr, Foresight, Procedure, Ptr, Section, Space};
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
        let procedure =
            space.define_shared("dispatch", (), move |section, request| serve(section, &world, request))?;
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
    let exact_queue = (world.due.shard_count() == 1).then(|| world.due.shard(0)).transpose()?;
    let is_last_at_hand =
        exact_queue.map(|queue| queue.upcoming(section)).transpose()?.is_some_and(|next| next.len() == 1);
    let mut node = 0;
    let shipment = dispatch(section, world, request.tally, |shipment| {
        node = shipment.node;
        Ok(shipment.offers)
    })?;
    if let Some(queue) = exact_queue.filter(|_| is_last_at_hand) {
        fetch_ahead(section, world, queue)?;
    }
    Ok(Dispatched { shipment, node, padding: 0 })
}

/// Every call wants the queue's next shipment, so one that waits for a line holds up all. The executor follows pointers by
/// itself, but edges go by number and the queue's leaves by time. So those of the next few shipments are fetched together.
fn fetch_ahead(section: &mut Section, world: &World, queue: Queue<Ptr<Shipment>>) -> holdfast::Result<()> {
    let upcoming = queue.upcoming(section)?;
    section.prefetch(&upcoming.iter().map(|(_, ptr)| ptr.range()).collect::<Vec<_>>())?;
    let mut steps = Vec::new();
    for (_, ptr) in upcoming {
        let shipment = section.load(ptr)?;
        let mut ranges = vec![queue.push_range(section, shipment.due + shipment.period)?];
        ranges.extend(shipment.stop.non_null().map(Ptr::range));
        for offer in shipment.offers.iter().chain([&shipment.booked]) {
            ranges.extend(offer.truck.non_null().map(Ptr::range));
            for &edge in offer.way() {
                ranges.push(world.edges.at(edge as usize)?.range());
            }
        }
        steps.extend(ranges.into_iter().map(|(addr, len)| Foresight::Read(addr, len)));
        steps.extend(shipment.stop.non_null().map(|stop| Foresight::Free(stop.addr())));
    }
    section.prefetch_for(&steps)
}
