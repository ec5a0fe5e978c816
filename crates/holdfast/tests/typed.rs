//! Typed pointers and roots on a real cluster.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::pin::pin;
use std::task::{Context, Waker};

use holdfast::collections::Queue;
use holdfast::{Error, Ptr, Result, Space, block_on};
use holdfast_testbed::Cluster;

holdfast::plain! {
    #[derive(Debug, PartialEq)]
    struct Truck {
        load: u64,
        route: [u64; 15],
        next: Ptr<Truck>,
    }
}

const EMPTY: Truck = Truck { load: 0, route: [0; 15], next: Ptr::NULL };

fn start() -> (Cluster, Space, Ptr<Truck>) {
    let cluster = Cluster::start(1, 2);
    let space = Space::attach(cluster.cluster_file()).unwrap();
    let truck = space.run(|section| section.root_or_create("truck", |_| Ok(EMPTY))).unwrap();
    (cluster, space, truck)
}

#[test]
fn a_root_remembers_its_type() {
    let (_cluster, space, truck) = start();
    assert_eq!(space.run_read_only(|section| section.root("truck")), Ok(Some(truck)));
    assert_eq!(space.run_read_only(|section| section.root::<u8>("missing")), Ok(None));
    let error = space.run(|section| section.root::<[u64; 17]>("truck")).unwrap_err();
    assert!(error.to_string().contains("\"truck\" was set as another type than [u64; 17]"), "{error}");
    space.run(|section| section.root_set("untyped", truck.addr())).unwrap();
    assert!(space.run(|section| section.root::<Truck>("untyped")).is_err());
    space.run(|section| section.record_layout::<Truck>("untyped")).unwrap();
    assert_eq!(space.run(|section| section.root("untyped")), Ok(Some(truck)));
}

#[test]
fn sections_that_touch_different_fields_do_not_conflict() -> Result<()> {
    let (_cluster, space, truck) = start();
    let (mut first, mut second) = (space.begin()?, space.begin()?);
    first.update(truck.field(|truck| &truck.load), |load| *load += 5)?;
    second.update(truck.field(|truck| &truck.next), |next| *next = truck)?;
    first.commit()?;
    second.commit()?;
    assert_eq!(space.run(|section| section.load(truck))?, Truck { load: 5, next: truck, ..EMPTY });
    Ok(())
}

#[test]
fn a_panic_or_an_early_return_leaves_nothing_behind() -> Result<()> {
    let (_cluster, space, truck) = start();
    let meddle = |section: &mut holdfast::Section| {
        let next = section.create(&EMPTY)?;
        section.update(truck, |truck| truck.next = next)
    };
    let returned = space.run(|section| meddle(section).and(Err::<(), _>(Error::Cancelled)));
    assert_eq!(returned, Err(Error::Cancelled));
    let panicking = || space.run(|section| meddle(section).map(|()| panic!("in mid-update")));
    assert!(catch_unwind(AssertUnwindSafe(panicking)).is_err());
    meddle(&mut space.begin()?)?;
    assert_eq!(space.run(|section| section.load(truck))?, EMPTY);
    assert_eq!(space.run_read_only(|section| section.allocations())?.len(), 1);
    Ok(())
}

#[test]
fn an_operation_that_is_dropped_halfway_cannot_be_committed() -> Result<()> {
    let (cluster, space, _) = start();
    let queue = space.run(Queue::<u64>::create)?;
    let mut section = space.begin_async();
    cluster.pause(0);
    let polled = pin!(queue.push_async(&mut section, 1, &1)).poll(&mut Context::from_waker(Waker::noop()));
    cluster.resume(0);
    assert!(polled.is_pending());
    assert!(block_on(section.commit()).unwrap_err().to_string().contains("left unfinished"));
    Ok(())
}

#[test]
fn async_sections_are_typed_too_and_may_move_between_threads() -> Result<()> {
    let (_cluster, space, truck) = start();
    let work = async move {
        let mut section = space.begin_async();
        let queue = section.root_or_create("queue", Queue::<Ptr<Truck>>::create_async).await?;
        let queue = section.load(queue).await?;
        queue.push_async(&mut section, 1, &truck).await?;
        section.commit().await?;
        queue.pop_async(&mut space.begin_async()).await
    };
    assert_eq!(std::thread::spawn(|| block_on(work)).join().unwrap()?, Some((1, truck)));
    Ok(())
}

#[test]
fn async_closures_commit_once_and_leave_nothing_after_an_error() {
    let (_cluster, space, truck) = start();
    let load_five = |ending: Result<()>| {
        block_on(space.run_async(async |section| {
            section.update(truck, |truck| truck.load += 5).await?;
            ending.clone()
        }))
    };
    load_five(Ok(())).unwrap();
    load_five(Err(Error::Invalid("too heavy".into()))).unwrap_err();
    let read = block_on(space.run_read_only_async(async |section| section.load(truck).await));
    assert_eq!(read.unwrap().load, 5);
}
