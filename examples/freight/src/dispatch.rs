//! The solver's update: take the shipment that is due, and put it on the best route.
//!
//! Each read that depends on another costs a round trip, so the section reads in three waves: the fronts of
//! two shards; the shipment and its shard's index; and then trucks, stop, edges, the queue's leaf and the
//! heap's books at once.

use std::ops::ControlFlow;

use holdfast::collections::{Array, Claim, Queue};
use holdfast::{Error, Foresight, Ptr, Result, Section, Space};
use holdfast_bench::runner::update;
use rand::Rng;
use rand::seq::IteratorRandom;

use crate::model::{OFFERS, Offer, Shipment, Stop, Tally, Truck, Visit, WAY_EDGES, World};
use crate::roads::{Junction, Network};
use crate::search::Searcher;

/// A search for trucks gives up after this many nodes.
const MAX_SEARCH_NODES: usize = 50_000;

/// Enters a process in the books, with a tally for each of its threads.
pub fn sign_on(space: &Space, world: &World, crew: u64, threads: usize) -> anyhow::Result<Array<Tally>> {
    update(space, |section| {
        let tallies = Array::create(section, threads)?;
        world.crews.insert(section, &crew, &tallies)?;
        Ok(tallies)
    })
}

/// The trucks whose yards are quickest to reach from `node`, nearest first.
pub fn find_offers(
    searcher: &mut Searcher,
    network: impl Network,
    trucks: &Array<Truck>,
    node: u32,
) -> Result<[Offer; OFFERS]> {
    let (mut yards, mut visited) = (Vec::new(), 0);
    searcher.explore(network, node, |node, time, junction: &Junction| {
        yards.extend(junction.yard.checked_sub(1).map(|truck| (node, time, truck)));
        visited += 1;
        let enough = yards.len() == OFFERS || (visited >= MAX_SEARCH_NODES && !yards.is_empty());
        if enough { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
    })?;
    let mut offers = [Offer::default(); OFFERS];
    for (offer, (node, time, truck)) in offers.iter_mut().zip(yards) {
        let way = searcher.way_to(node);
        let way_len = way.len().min(WAY_EDGES);
        offer.way[..way_len].copy_from_slice(&way[..way_len]);
        offer.way_len = way_len as u32;
        offer.truck = trucks.at(truck as usize)?;
        offer.time = time.try_into().unwrap_or(u32::MAX);
    }
    Ok(offers)
}

/// One dispatch, which returns its shipment. `offers` says which trucks could take that, and may search for
/// them in a section of its own.
pub fn dispatch(
    section: &mut Section,
    world: &World,
    tally: Ptr<Tally>,
    offers: impl FnOnce(&Shipment) -> Result<[Offer; OFFERS]>,
) -> Result<Ptr<Shipment>> {
    let lost = || broken("the queue has lost its shipments");
    let queue = world.due.choose(section)?.ok_or_else(lost)?;
    let (_, ptr) = queue.pop(section)?.ok_or_else(lost)?;
    reroute(section, world, tally, queue, ptr, offers)
}

/// The second half of a dispatch whose search came after a claim. It fails as [`Error::Lapsed`] if the shipment has gone back.
pub fn complete(
    section: &mut Section,
    world: &World,
    tally: Ptr<Tally>,
    claim: &Claim<Ptr<Shipment>>,
    offers: [Offer; OFFERS],
) -> Result<Ptr<Shipment>> {
    world.due.complete(section, claim)?;
    let queue = world.due.shard(rand::rng().random_range(0..world.due.shard_count()))?;
    reroute(section, world, tally, queue, claim.value, |_| Ok(offers))
}

/// Puts a shipment that is in no queue on the best route, and into this shard.
fn reroute(
    section: &mut Section,
    world: &World,
    tally: Ptr<Tally>,
    queue: Queue<Ptr<Shipment>>,
    ptr: Ptr<Shipment>,
    offers: impl FnOnce(&Shipment) -> Result<[Offer; OFFERS]>,
) -> Result<Ptr<Shipment>> {
    section.prefetch(&[ptr.range(), queue.index_range()?])?;
    let mut shipment = section.load(ptr)?;
    shipment.offers = offers(&shipment)?;
    shipment.due += shipment.period;
    shipment.dispatches += 1;
    let candidates = candidates(&shipment);

    let mut ranges = vec![queue.push_range(section, shipment.due)?];
    ranges.extend(shipment.stop.non_null().map(Ptr::range));
    ranges.extend(candidates.iter().map(|offer| offer.truck.range()));
    for &edge in candidates.iter().chain([&shipment.booked]).flat_map(Offer::way) {
        ranges.push(world.edges.at(edge as usize)?.range());
    }
    let mut steps: Vec<Foresight> =
        ranges.into_iter().map(|(addr, len)| Foresight::Read(addr, len)).collect();
    steps.extend(shipment.stop.non_null().map(|stop| Foresight::Free(stop.addr())));
    steps.push(Foresight::Alloc { len: size_of::<Stop>(), near: ptr.addr() });
    section.prefetch_for(&steps)?;

    unbook(section, world, ptr, &mut shipment)?;
    let mut places = Vec::new();
    for offer in candidates {
        let place = section.load(offer.truck)?.cheapest_place(shipment.at, shipment.weight);
        places.extend(place.map(|(place, detour)| (detour, place, offer)));
    }
    if let Some((_, place, offer)) = places.into_iter().min_by_key(|&(detour, ..)| detour) {
        book(section, world, ptr, &mut shipment, offer, place)?;
    }
    section.update(ptr, |stored| *stored = shipment)?;
    queue.push(section, shipment.due, &ptr)?;
    section.increase(tally.field(|tally| &tally.count), 1).map(|()| ptr)
}

/// The truck that has the shipment, by its newest way, and one rival at random.
fn candidates(shipment: &Shipment) -> Vec<Offer> {
    let offers = shipment.offers.into_iter().filter(|offer| !offer.truck.is_null());
    let holds = |offer: &Offer| offer.truck == shipment.booked.truck;
    let holder = offers.clone().find(holds).or(shipment.stop.non_null().map(|_| shipment.booked));
    holder.into_iter().chain(offers.filter(|offer| !holds(offer)).choose(&mut rand::rng())).collect()
}

fn broken(what: &str) -> Error {
    Error::Invalid(format!("{what}: run `freight verify`"))
}

fn unbook(section: &mut Section, world: &World, ptr: Ptr<Shipment>, shipment: &mut Shipment) -> Result<()> {
    let Some(stop) = std::mem::take(&mut shipment.stop).non_null() else { return Ok(()) };
    let offer = std::mem::take(&mut shipment.booked);
    let linked = section.load(stop)? == Stop { shipment: ptr, truck: offer.truck }
        && section.update(offer.truck, |truck| truck.drop_visit(stop, shipment.weight))?;
    if !linked {
        return Err(broken("a shipment is not where it says it is"));
    }
    for &edge in offer.way() {
        section.update(world.edges.at(edge as usize)?, |edge| {
            edge.bookings -= 1;
            edge.weight -= u64::from(shipment.weight);
        })?;
    }
    section.destroy(stop)
}

fn book(
    section: &mut Section,
    world: &World,
    ptr: Ptr<Shipment>,
    shipment: &mut Shipment,
    offer: Offer,
    place: usize,
) -> Result<()> {
    let stop = section.create_near(&Stop { shipment: ptr, truck: offer.truck }, ptr.addr())?;
    section.update(offer.truck, |truck| {
        truck.add_visit(place, Visit { stop, at: shipment.at }, shipment.weight)
    })?;
    for &edge in offer.way() {
        section.update(world.edges.at(edge as usize)?, |edge| {
            edge.bookings += 1;
            edge.weight += u64::from(shipment.weight);
        })?;
    }
    (shipment.stop, shipment.booked) = (stop, offer);
    Ok(())
}
