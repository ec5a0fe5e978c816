//! `roots` and `show`, on what a Rust program stored.

use holdfast::collections::{Array, Map, Queue, StringMap};
use holdfast::{Ptr, Section};
use holdfast_testbed::Cluster;
use serde_json::json;

use crate::*;

holdfast::plain! {
    struct Job { amount: i32, weight: f32, next: Ptr<Job> }
    struct Shop { first: Ptr<Job>, freed: Ptr<Job>, zones: Array<[u8; 2]>, by_id: Map<i16, u128>, by_name: StringMap<Ptr<Job>>, due: Queue<f64> }
}

fn make_shop(section: &mut Section) -> holdfast::Result<Shop> {
    let first = section.create(&Job { amount: -300, weight: 0.1, next: Ptr::NULL })?;
    section.update(first, |job| job.next = first)?;
    let shop = Shop {
        first,
        freed: Ptr::at(Addr(8)),
        zones: Array::from_slice(section, &[[1, 2], [3, 4], [5, 6]])?,
        by_id: Map::create(section, 0)?,
        by_name: StringMap::create(section, 0)?,
        due: Queue::create(section)?,
    };
    (-50..50).try_for_each(|id| shop.by_id.insert(section, &id, &(id as u128)).map(drop))?;
    shop.by_name.insert(section, "Rye.\u{1b}[2J", &Ptr::NULL)?;
    shop.due.push(section, 9, &f64::INFINITY)?;
    shop.due.push(section, 4, &2.5)?;
    section.root_set("shop.bare", first.addr())?;
    Ok(shop)
}

/// Returns the addresses of the shop and of its job, as they are printed.
fn start() -> (Cluster, String, String) {
    let cluster = Cluster::start(1, 2);
    let space = attach(cluster.folder());
    let shop = space.run(|section| section.root_or_create("shop", make_shop)).unwrap();
    let job = space.run(|section| section.load(shop)).unwrap().first;
    (cluster, shop.addr().to_string(), job.addr().to_string())
}

#[test]
fn roots_lists_names_addresses_and_types() {
    let (cluster, shop, job) = start();
    assert_eq!(
        succeeds(cluster.folder(), "roots --cluster cluster.toml"),
        format!("name       address         type\nshop       {shop}  Shop\nshop.bare  {job}  (no layout)\n")
    );
    let roots: Value = succeeds(cluster.folder(), "roots --cluster cluster.toml --json").parse().unwrap();
    let layout: Value = holdfast::layout::Layout::of::<Shop>().to_json().parse().unwrap();
    assert_eq!(roots[0], json!({"name": "shop", "address": shop, "type": "Shop", "layout": layout}));
}

#[test]
fn roots_never_shows_half_a_section() {
    let cluster = Cluster::start(1, 2);
    let space = attach(cluster.folder());
    let names: Vec<String> = (0..20).map(|nth| format!("root{nth}")).collect();
    let point_all_at = |nth: u64| {
        let addr = Addr(holdfast::SPACE_BASE + nth * 16);
        space.run(|section| names.iter().try_for_each(|name| section.root_set(name, addr)))
    };
    point_all_at(1).unwrap();
    let folder = cluster.folder();
    std::thread::scope(|scope| {
        let lister = scope.spawn(|| {
            for _ in 0..10 {
                let roots: Value = succeeds(folder, "roots --cluster cluster.toml --json").parse().unwrap();
                assert!((0..20).all(|nth| roots[nth]["address"] == roots[0]["address"]), "{roots}");
            }
        });
        for nth in (2..1000).cycle().take_while(|_| !lister.is_finished()) {
            _ = point_all_at(nth);
        }
    });
}

#[test]
fn show_says_that_a_collection_was_destroyed() {
    let (cluster, ..) = start();
    let destroy = |section: &mut Section| {
        let shop = section.root::<Shop>("shop")?.unwrap();
        let shop = section.load(shop)?;
        shop.zones.destroy(section).and_then(|()| shop.by_id.destroy(section))
    };
    attach(cluster.folder()).run(destroy).unwrap();
    for path in ["shop.zones", "shop.by_id"] {
        let words = format!("show --cluster cluster.toml {path}");
        assert_contains(&succeeds(cluster.folder(), &words), "in no live block");
        fails(cluster.folder(), &format!("{words}[1]"), "was destroyed");
    }
}

#[test]
fn show_decodes_a_root_a_path_or_an_address() {
    let (cluster, _, job) = start();
    let text = |words: &str| succeeds(cluster.folder(), &format!("show --cluster cluster.toml {words}"));
    let show = |words: &str| text(&format!("{words} --json")).parse::<Value>().unwrap();

    let the_job = json!({"amount": -300, "weight": 0.1, "next": {"address": job}});
    let mut shop = show("shop --depth 1 --limit 2");
    let by_id = shop["by_id"].take();
    assert_eq!((&by_id["count"], by_id["items"].as_array().unwrap().len()), (&Value::Null, 2));
    let expected = json!({
        "first": {"address": job, "value": the_job},
        "freed": {"address": "0x8", "dangling": true},
        "zones": {"count": 3, "items": [{"count": 2, "items": [1, 2]}, {"count": 2, "items": [3, 4]}]},
        "by_id": null,
        "by_name": {"count": 1, "items": [{"key": "Rye.\u{1b}[2J", "value": null}]},
        "due": {"count": 2, "items": [{"priority": 4, "value": 2.5}, {"priority": 9, "value": "inf"}]},
    });
    assert_eq!(shop, expected);
    assert_eq!(show("shop.by_id --limit 100")["count"], 100);
    assert_eq!(show("shop.by_id[-1]"), u128::MAX.to_string());
    assert_eq!(show("shop.zones[2][1]"), 6);
    assert_eq!(show("shop.first.next.next[0].amount"), -300);
    assert_eq!(show(&format!("{job} --as Job --depth 0")), the_job);

    assert_eq!(
        text("shop.first --depth 1"),
        format!("{job} -> Job {{amount: -300, weight: 0.1, next: {job}}}\n")
    );
    assert_eq!(text("shop.zones --limit 2"), "[[1, 2], [3, 4], ... 1 more]\n");
    assert_eq!(text("shop.by_name"), "[{key: \"Rye.\\u{1b}[2J\", value: null}]\n");
    assert_contains(&text("shop.bare"), "d4 fe ff ff");
    assert_eq!(text(&job), text("shop.bare"));
}

#[test]
fn show_says_what_is_wrong_with_a_path() {
    let (cluster, _, job) = start();
    for (words, advice) in [
        ("shoe", "`holdfast roots` lists the names"),
        ("shop.first.kilos", "Job has no field \"kilos\", only amount, weight, next"),
        ("shop.zones[3]", "no element \"3\" among 3"),
        ("shop.zones[1", "expected `.field` or `[index]`"),
        ("shop.by_id[50]", "no key \"50\""),
        ("shop.by_id[65536]", "outside the range"),
        ("shop.freed.amount", "in no live block"),
        ("shop.bare.amount", "--as"),
        (&format!("{job} --as Truck"), "found no type \"Truck\""),
    ] {
        fails(cluster.folder(), &format!("show --cluster cluster.toml {words}"), advice);
    }
}
