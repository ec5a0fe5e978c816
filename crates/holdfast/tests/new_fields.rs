//! Builds that know different fields of one struct, side by side on a real cluster.

use std::collections::VecDeque;
use std::thread;

use holdfast::bytemuck::Zeroable;
use holdfast::collections::Queue;
use holdfast::layout::Layout;
use holdfast::{Plain, Ptr, Result, RootType, Section, Space, Spare, block_on};
use holdfast_testbed::Cluster;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

/// A build whose `Job` has these fields. The root holds some in place, and leads to others.
macro_rules! build {
    ($name:ident { $($fields:tt)* }) => {
        mod $name {
            #[allow(unused_imports)]
            use super::*;
            holdfast::plain! {
                pub struct Job { $($fields)* }
                pub struct Shop { pub jobs: [Job; 4], pub waiting: Queue<Job> }
            }
        }
    };
}
build!(first { pub id: u64, pub spare: Spare<32> });
build!(with_cost { pub id: u64, pub cost: u64, pub spare: Spare<24> });
build!(with_rest { pub id: u64, pub spare: Spare<8>, pub rest: [u64; 3] });
build!(with_float_rest { pub id: u64, pub spare: Spare<8>, pub rest: [f64; 3] });
build!(with_all { pub id: u64, pub cost: u64, pub rest: [u64; 3] });
build!(with_price { pub id: u64, pub price: u64, pub spare: Spare<24> });
build!(with_float { pub id: u64, pub cost: f64, pub spare: Spare<24> });
build!(longer { pub id: u64, pub cost: u64, pub spare: Spare<32> });
build!(moved { pub cost: u64, pub id: u64, pub spare: Spare<24> });
build!(with_queue { pub id: u64, pub more: Queue<u8> });
build!(with_link { pub id: u64, pub spare: Spare<24>, pub next: Ptr<[Job; 2]> });
build!(with_other_link { pub id: u64, pub spare: Spare<24>, pub next: Ptr<[Job; 3]> });

fn start(nodes: u32) -> (Cluster, Space) {
    let cluster = Cluster::start(nodes, 2);
    let space = Space::attach(cluster.cluster_file()).unwrap();
    let make = |section: &mut Section| {
        Ok(first::Shop {
            jobs: [first::Job { id: 0, spare: Spare::ZERO }; 4],
            waiting: Queue::create(section)?,
        })
    };
    space.run(|section| section.root_or_create("shop", make)).unwrap();
    (cluster, space)
}

fn open<T: Plain>(space: &Space) -> Result<Ptr<T>> {
    space.run_read_only(|section| {
        section.root_if("shop")?.map_or_else(|| Ok(section.root("shop")?.unwrap()), Ok)
    })
}

fn record<T: Plain>(space: &Space) -> Result<()> {
    space.run(|section| section.record_layout::<T>("shop"))
}

#[track_caller]
fn assert_refused<T: Plain>(space: &Space, words: &str) {
    let before = space.run_read_only(|section| section.root_layout("shop"));
    for error in [open::<T>(space).unwrap_err(), record::<T>(space).unwrap_err()] {
        assert!(error.to_string().contains(words), "{error}");
    }
    assert_eq!(space.run_read_only(|section| section.root_layout("shop")), before);
}

#[test]
fn a_new_field_is_recorded_first_and_then_keeps_its_meaning() {
    let (_cluster, space) = start(1);
    assert!(open::<with_cost::Shop>(&space).unwrap_err().to_string().contains("call record_layout"));
    assert_refused::<longer::Shop>(&space, "is at byte 192 in this program");
    assert_refused::<moved::Shop>(&space, "`id`");
    assert_refused::<with_queue::Shop>(&space, "behind a pointer");

    record::<with_cost::Shop>(&space).unwrap();
    // Neither of an old build's ways to store its layout drops the field.
    let shop = open::<first::Shop>(&space).unwrap();
    record::<first::Shop>(&space).unwrap();
    space.run(|section| section.set_root("shop", shop)).unwrap();
    assert_eq!(open::<with_cost::Shop>(&space).unwrap().addr(), shop.addr());
    assert_refused::<with_price::Shop>(&space, "`price` in this program, but `cost` in the space");
    assert_refused::<with_float::Shop>(&space, "f64 in this program, but u64");

    space.run(|section| section.record_layout::<with_cost::Shop>("unset")).unwrap();
    assert_eq!(space.run_read_only(|section| section.root_layout("unset")), Ok(None));

    record::<with_link::Shop>(&space).unwrap();
    assert_refused::<with_other_link::Shop>(&space, "; 3]");
    assert_refused::<with_rest::Shop>(&space, "`rest`");
    open::<with_cost::Shop>(&space).unwrap();
    open::<with_link::Shop>(&space).unwrap();
}

#[test]
fn spare_bytes_have_one_meaning_under_all_roots() {
    let (_cluster, space) = start(1);
    fn create<T: Plain>(space: &Space, name: &str) {
        space.run(|section| section.root_or_create(name, |_| Ok(T::zeroed()))).unwrap();
    }
    let assert_clashes = |error: holdfast::Error| {
        let words = error.to_string();
        assert!(
            ["same spare bytes", "\"shop\"", "`cost: u64`"].iter().all(|it| words.contains(it)),
            "{words}"
        );
    };
    create::<first::Job>(&space, "job");
    record::<with_cost::Shop>(&space).unwrap();
    assert_clashes(space.run(|section| section.record_layout::<with_price::Job>("job")).unwrap_err());
    assert_clashes(space.run(|section| section.record_layout::<with_float::Job>("job")).unwrap_err());
    space.run(|section| section.record_layout::<with_rest::Job>("job")).unwrap();
    space.run(|section| section.record_layout::<with_all::Job>("job")).unwrap();
    open::<first::Shop>(&space).unwrap();

    // Only a build that sets the bytes aside could bring a cost there.
    space.run(|section| section.root_set("job", holdfast::Addr::NULL)).unwrap();
    create::<with_price::Job>(&space, "priced");
    assert_clashes(space.run_read_only(|section| section.root::<first::Job>("priced")).unwrap_err());
    space.run_read_only(|section| section.root::<with_price::Job>("priced")).unwrap();
    open::<with_cost::Shop>(&space).unwrap();
}

#[test]
fn spare_bytes_have_one_meaning_in_builds_that_rename_their_struct() {
    holdfast::plain! {
        struct Task { id: u64, cost: u64, spare: Spare<24> }
        struct Order { id: u64, price: u64, spare: Spare<24> }
    }
    let (_cluster, space) = start(1);
    space.run(|section| section.root_or_create("task", |_| Ok(Task::zeroed()))).unwrap();
    space.run_read_only(|section| section.root::<first::Job>("task")).unwrap();
    space.run(|section| section.root_or_create("job", |_| Ok(first::Job::zeroed()))).unwrap();
    let recorded = space.run(|section| section.record_layout::<Order>("job")).map(drop);
    space.run(|section| section.root_or_create("order", |_| Ok(Order::zeroed()))).unwrap();
    let opened = space.run_read_only(|section| section.root::<first::Job>("order")).map(drop);
    for words in [recorded, opened].map(|it| it.unwrap_err().to_string()) {
        assert!(words.contains("same spare bytes") && words.contains("`cost: u64`"), "{words}");
    }
}

#[test]
fn a_field_that_is_carried_from_a_renamed_struct_keeps_its_meaning() {
    holdfast::plain! {
        struct Task { id: u64, cost: u64, spare: Spare<24> }
    }
    let (_cluster, space) = start(1);
    space.run(|section| section.root_or_create("task", |_| Ok(Task { cost: 7, ..Task::zeroed() }))).unwrap();
    let carry = |section: &mut Section| {
        let job = section.root::<first::Job>("task")?.unwrap();
        section.root_or_create("archive", |section| section.load(job))
    };
    space.run(carry).unwrap();
    let recorded = space.run(|section| section.record_layout::<with_price::Job>("archive"));
    holdfast_known::known_issue("renamed-spare-bytes", "a cost passes for a price", || {
        assert!(recorded.is_err(), "a cost passes for a price");
    });
}

#[test]
fn a_field_is_recorded_for_each_root_of_that_name_that_an_old_build_makes_later() {
    let (_cluster, space) = start(1);
    space.run(|section| section.record_layout::<with_cost::Job>("job")).unwrap();
    space.run(|section| section.record_layout::<with_rest::Job>("job")).unwrap();
    space.run(|section| section.record_layout::<first::Job>("job")).unwrap();
    for _ in 0..2 {
        let job = space.run(|section| section.root_or_create("job", |_| Ok(first::Job::zeroed()))).unwrap();
        let found = space.run_read_only(|section| section.root::<with_all::Job>("job")).unwrap();
        assert_eq!(found.unwrap().addr(), job.addr());
        space.run_read_only(|section| section.root::<with_price::Job>("job")).unwrap_err();
        space.run(|section| section.root_set("job", holdfast::Addr::NULL)).unwrap();
    }
}

#[test]
fn early_records_that_fill_the_spare_bytes_bar_no_build() {
    let cluster = Cluster::start(1, 2);
    let space = Space::attach(cluster.cluster_file()).unwrap();
    record::<with_cost::Job>(&space).unwrap();
    record::<with_rest::Job>(&space).unwrap();
    space.run(|section| section.root_or_create("shop", |_| Ok(first::Job::zeroed()))).unwrap();
    open::<first::Job>(&space).unwrap();
    open::<with_cost::Job>(&space).unwrap();
    open::<with_rest::Job>(&space).unwrap();
}

#[test]
fn a_field_that_no_root_has_taken_bars_no_old_build() {
    let (_cluster, space) = start(1);
    record::<with_cost::Shop>(&space).unwrap();
    space.run(|section| section.record_layout::<with_float::Job>("job")).unwrap();
    space.run(|section| section.record_layout::<with_price::Job>("job")).unwrap();
    space.run(|section| section.root_or_create("job", |_| Ok(first::Job::zeroed()))).unwrap();
    open::<first::Shop>(&space).unwrap();
    space.run_read_only(|section| section.root::<first::Job>("job")).unwrap();
    space.run_read_only(|section| section.root::<with_price::Job>("job")).unwrap_err();
}

#[test]
fn recording_erases_nothing_that_another_program_has_stored() {
    let (_cluster, space) = start(1);
    let state = |marks: &str| format!(r#"{{"version":1,"types":[{{"kind":"signed","size":4{marks}}}]}}"#);
    let record = |marks: &str| {
        let json = state(marks);
        let of = RootType { tag: 0, layout: json.as_bytes() };
        space.run(|section| block_on(section.as_async().root_record_layout(b"state", of)))
    };
    space.run(|section| section.root_or_create("state", |_| Ok(2_i32))).unwrap();
    record(r#","tag":1,"enumerators":"waiting=0 delivered=2""#).unwrap();
    record(r#","enumerators":"waiting=0""#).unwrap();
    space.run(|section| section.record_layout::<i32>("state")).unwrap();
    assert!(record(r#","enumerators":"delivered=3""#).unwrap_err().to_string().contains("`delivered` is 3"));
    assert!(record(r#","tag":2"#).unwrap_err().to_string().contains("holdfast_tag"));
}

#[test]
fn new_fields_of_one_name_have_one_type_under_all_roots() {
    fn clashes<One: Plain, Other: Plain>() -> bool {
        let (_cluster, space) = start(1);
        space.run(|section| section.root_or_create("job", |_| Ok(first::Job::zeroed()))).unwrap();
        record::<One>(&space).unwrap();
        let recorded = space.run(|section| section.record_layout::<Other>("job"));
        recorded.is_err_and(|error| error.to_string().contains("same spare bytes"))
    }
    assert!(clashes::<with_link::Shop, with_other_link::Job>());
    assert!(clashes::<with_rest::Shop, with_float_rest::Job>());
    assert!(!clashes::<with_link::Shop, with_link::Job>());
}

#[test]
fn a_field_keeps_its_meaning_when_its_root_is_gone() {
    /// An old build copies a job of `New`'s, and a program that knows no types removes the root that named its fields.
    fn archive<New: Plain>() {
        let (cluster, old) = start(1);
        let attach = || Space::attach(cluster.cluster_file()).unwrap();
        attach().run(|section| section.root_or_create("job", |_| Ok(New::zeroed()))).unwrap();
        let copy = |section: &mut Section| {
            let job = section.root::<first::Job>("job")?.unwrap();
            section.root_or_create("archive", |section| section.load(job))
        };
        old.run(copy).unwrap();
        attach().run(|section| section.root_set("job", holdfast::Addr::NULL)).unwrap();
        assert_eq!(old.run_read_only(|section| section.roots()).unwrap().len(), 2);

        let later = attach();
        let record = || later.run(|section| section.record_layout::<with_price::Job>("archive"));
        let words = record().unwrap_err().to_string();
        assert!(
            ["same spare bytes", "`cost: u64`", "former root"].iter().all(|it| words.contains(it)),
            "{words}"
        );
        // The guide's way to forget it.
        let kept = words.split('"').find(|it| it.starts_with("holdfast-fields-")).unwrap();
        later.run(|section| section.root_set(kept, holdfast::Addr::NULL)).unwrap();
        record().unwrap();
    }
    archive::<with_cost::Job>();
    // Nothing in this one shows that it once had spare bytes.
    archive::<with_all::Job>();
}

/// So it makes no difference who removes the root, though a program of 0.3.0 frees its layout.
#[test]
fn a_field_is_on_record_apart_from_its_root_from_the_start() {
    let (_cluster, space) = start(1);
    record::<with_cost::Shop>(&space).unwrap();
    let find = |section: &mut Section| -> Result<bool> {
        let json = block_on(section.as_async().root_get_layout(b"shop"))?.unwrap();
        let name = format!("holdfast-fields-{:016x}", xxhash_rust::xxh3::xxh3_64(&json));
        Ok(block_on(section.as_async().root_get_layout(name.as_bytes()))? == Some(json))
    };
    assert_eq!(space.run_read_only(find), Ok(true));
}

/// The space has stored no spare bytes, so nothing but the root says what the old build would carry away in its memory.
#[test]
fn an_old_build_takes_no_field_that_is_not_on_record() {
    let cluster = Cluster::start(1, 2);
    let attach = || Space::attach(cluster.cluster_file()).unwrap();
    let (new, old) = (attach(), attach());
    let job = with_all::Job { id: 1, cost: 2, rest: [3; 3] };
    new.run(|section| section.root_or_create("shop", |_| Ok(job))).unwrap();
    let undone = old.run(|section| {
        section.record_layout::<first::Job>("shop")?;
        section.root::<first::Job>("shop")?;
        Err::<(), _>(holdfast::Error::Invalid("undone".into()))
    });
    assert!(undone.unwrap_err().to_string().contains("undone"));
    assert!(open::<first::Job>(&old).unwrap_err().to_string().contains("call record_layout"));

    record::<first::Job>(&old).unwrap();
    let job = open::<first::Job>(&old).unwrap();
    let copy = old.run_read_only(|section| section.load(job)).unwrap();
    new.run(|section| section.root_set("shop", holdfast::Addr::NULL)).unwrap();
    old.run(|section| section.root_or_create("shop", |_| Ok(copy))).unwrap();
    let words = record::<with_price::Job>(&attach()).unwrap_err().to_string();
    assert!(words.contains("`cost: u64`"), "{words}");
}

/// As C++17 shows none, and C++20 none for a bit-field. `cost` and `price` would then pass for one field.
#[test]
fn a_build_that_shows_no_name_for_its_new_field_is_refused() {
    fn refusal<T: Plain>(space: &Space, field: &str) -> String {
        let json = Layout::of::<T>().to_json().replace(&format!("\"name\":\"{field}\","), "");
        let of = RootType { tag: 0, layout: json.as_bytes() };
        let recorded = space.run(|section| block_on(section.as_async().root_record_layout(b"shop", of)));
        recorded.unwrap_err().to_string()
    }
    let (_cluster, space) = start(1);
    assert!(refusal::<with_price::Shop>(&space, "price").contains("HOLDFAST_FIELDS"));
    assert!(refusal::<with_all::Shop>(&space, "rest").contains("HOLDFAST_FIELDS"));
    record::<with_cost::Shop>(&space).unwrap();
    assert!(refusal::<with_price::Shop>(&space, "price").contains("HOLDFAST_FIELDS"));
}

#[test]
fn an_old_build_opens_what_a_new_one_has_made() {
    let (_cluster, space) = start(1);
    let remake = |section: &mut Section| {
        let jobs = [with_all::Job { id: 1, cost: 2, rest: [3; 3] }; 4];
        let shop = with_all::Shop { jobs, waiting: Queue::create(section)? };
        let shop = section.create(&shop)?;
        section.root_set("shop", holdfast::Addr::NULL)?;
        section.set_root("shop", shop)
    };
    space.run(remake).unwrap();
    let shop = open::<with_cost::Shop>(&space).unwrap();
    assert_eq!(space.run_read_only(|section| section.load(shop)).unwrap().jobs[3].cost, 2);
    open::<first::Shop>(&space).unwrap();
}

/// What one build does to the shop, which the model does to whole jobs.
#[derive(Clone, Copy)]
enum Step {
    Swap(usize, usize),
    /// The job goes through the queue, and the one before it there takes its place.
    Queue(usize),
    Replace(usize),
    Change(usize, u64),
}

macro_rules! take {
    ($build:ident, $space:expr, $step:expr, |$job:ident, $value:ident| $change:expr) => {{
        let root = open::<$build::Shop>($space).unwrap();
        let body = |section: &mut Section| {
            let mut shop = section.load(root)?;
            match $step {
                Step::Swap(one, other) => shop.jobs.swap(one, other),
                Step::Queue(nth) => {
                    shop.waiting.push(section, 0, &shop.jobs[nth])?;
                    shop.jobs[nth] = shop.waiting.pop(section)?.unwrap().1;
                }
                Step::Replace(nth) => shop.jobs[nth] = holdfast::bytemuck::Zeroable::zeroed(),
                Step::Change(nth, $value) => {
                    let $job = &mut shop.jobs[nth];
                    $change;
                }
            }
            section.store(root, &shop)
        };
        $space.run(body).unwrap();
    }};
}

#[test]
fn four_builds_keep_each_others_fields_while_nodes_die() {
    let (mut cluster, space) = start(3);
    thread::scope(|scope| {
        scope.spawn(|| record::<with_cost::Shop>(&space).unwrap());
        record::<with_rest::Shop>(&space).unwrap();
    });
    let root = open::<with_all::Shop>(&space).unwrap();
    let seed = with_all::Job { id: 9, cost: 8, rest: [7; 3] };
    space.run(|section| section.load(root)?.waiting.push(section, 0, &seed)).unwrap();
    let (mut model, mut waiting) = ([[0_u64; 5]; 4], VecDeque::from([[9, 8, 7, 7, 7]]));
    let mut random = StdRng::seed_from_u64(1);
    for nth_step in 0..600 {
        if nth_step % 200 == 100 {
            cluster.kill(nth_step / 200);
            cluster.start_node(nth_step / 200);
        }
        let (nth, value) = (random.random_range(0..4), random.random());
        let step = match random.random_range(0..10) {
            0..2 => Step::Swap(nth, random.random_range(0..4)),
            2..4 => Step::Queue(nth),
            4 => Step::Replace(nth),
            _ => Step::Change(nth, value),
        };
        let word = random.random_range(0..4);
        match word {
            0 => take!(first, &space, step, |job, value| job.id = value),
            1 => take!(with_cost, &space, step, |job, value| job.cost = value),
            2 => take!(with_rest, &space, step, |job, value| job.rest[0] = value),
            _ => take!(with_all, &space, step, |job, value| job.rest[1] = value),
        }
        match step {
            Step::Swap(one, other) => model.swap(one, other),
            Step::Queue(nth) => {
                waiting.push_back(model[nth]);
                model[nth] = waiting.pop_front().unwrap();
            }
            Step::Replace(nth) => model[nth] = [0; 5],
            Step::Change(nth, value) => model[nth][word] = value,
        }
        let jobs = space.run_read_only(|section| section.load(root)).unwrap().jobs;
        assert_eq!(holdfast::bytemuck::cast::<_, [[u64; 5]; 4]>(jobs), model, "step {nth_step}");
    }
}
