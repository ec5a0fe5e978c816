use super::*;
use crate::Ptr;
use crate::collections::{Array, Map, Queue, ShardedQueue};

/// The layout of a `Shop` that reaches a `Job` with these fields by a link of this type.
macro_rules! shop {
    ($link:ty { $($fields:tt)* }) => {{
        crate::plain! {
            struct Job { $($fields)* }
            struct Shop { next: Ptr<Shop>, jobs: $link, total: i64 }
        }
        Layout::of::<Shop>()
    }};
}

#[test]
fn a_change_is_found_behind_every_kind_of_link() {
    macro_rules! check {
        ($($link:ty),*) => {$(
            let stored = shop!($link { amount: i64 });
            assert_eq!(shop!($link { amount: i64 }).difference_from(&stored), None);
            assert_eq!(
                shop!($link { customer: i64, amount: i64 }).difference_from(&stored).unwrap(),
                "Job has a field `customer` in this program, but not in the space"
            );
        )*};
    }
    check!(Job, [Job; 3], Ptr<Job>, Ptr<Ptr<[Job; 2]>>, Array<Job>, Queue<Ptr<Job>>, ShardedQueue<Job>);
    check!(Map<Job, u8>, Map<u8, Array<Ptr<Job>>>);
}

#[test]
fn each_kind_of_change_is_named() {
    let stored = shop!(Ptr<Job> { id: u32, zone: u32, stops: [u8; 8] });
    for (changed, words) in [
        (
            shop!(Ptr<Job> { id: u32, stops: [u8; 8] }),
            "Job has a field `zone` in the space, but not in this program",
        ),
        (
            shop!(Ptr<Job> { id: u32, area: u32, stops: [u8; 8] }),
            "`area` in this program, but `zone` in the space",
        ),
        (
            shop!(Ptr<Job> { zone: u32, id: u32, stops: [u8; 8] }),
            "Job has the fields `zone`, `id`, `stops` in this",
        ),
        (
            shop!(Ptr<Job> { id: u32, zone: i32, stops: [u8; 8] }),
            "`zone` of Job is i32 in this program, but u32",
        ),
        (shop!(Ptr<Job> { id: u32, zone: f32, stops: [u8; 8] }), "`zone` of Job is f32"),
        (shop!(Ptr<Job> { id: u32, zone: u32, stops: [u8; 4] }), "`stops` of Job is [u8; 4] in this program"),
        (shop!(Ptr<Job> { id: u32, zone: u32, stops: [u16; 8] }), "`stops` of Job is [u16; 8]"),
        (
            shop!(Queue<Job> { id: u32, zone: u32, stops: [u8; 8] }),
            "is Queue<Job> in this program, but Ptr<Job>",
        ),
    ] {
        let difference = changed.difference_from(&stored).unwrap();
        assert!(difference.contains(words), "{difference}");
    }
    assert!(Layout::of::<Queue<u8>>().difference_from(&Layout::of::<Array<u8>>()).is_some());
}

fn parse(types: &str) -> Result<Layout> {
    Layout::from_json(format!(r#"{{"version": 1, "types": [{}]}}"#, types.replace('\'', "\"")).as_bytes())
}

#[test]
fn the_documented_example_is_what_rust_stores() {
    crate::plain! {
        struct Job { amount: i64, label: [u8; 8] }
        struct Shop { jobs: Queue<Ptr<Job>> }
    }
    let page = include_str!("../../../../../crates/holdfast/layouts.md");
    let json = page.split("```json").nth(1).unwrap().split("```").next().unwrap();
    assert_eq!(Layout::of::<Shop>().to_json(), json.split_whitespace().collect::<String>());
    assert_eq!(Layout::from_json(json.as_bytes()), Ok(Layout::of::<Shop>()));
}

#[test]
fn a_layout_that_would_mislead_a_reader_is_refused() {
    let byte = "{'kind': 'char', 'size': 1}";
    for (types, words) in [
        ("", "no types"),
        (&"[".repeat(100_000), "not a valid layout"),
        ("{'kind': 'pointer', 'size': 8, 'to': 1}", "not listed"),
        ("{'kind': 'signed', 'size': 3}", "cannot have 3 bytes"),
        ("{'kind': 'fraction', 'size': 8}", "unknown variant"),
        ("{'kind': 'array', 'size': 1, 'of': 0, 'count': 1}", "contains itself"),
        (&format!("{{'kind': 'array', 'size': 2, 'of': 1, 'count': 3}}, {byte}"), "cannot have 2"),
        (
            &format!("{{'kind': 'struct', 'size': 2, 'fields': [{{'offset': 2, 'type': 1}}]}}, {byte}"),
            "cannot have 2",
        ),
        (&" ".repeat(MAX_LAYOUT_BYTES), "has over"),
    ] {
        let error = parse(types).unwrap_err().to_string();
        assert!(error.contains(words), "{error}");
    }
    let error = Layout::from_json(br#"{"version": 2, "types": {}}"#).unwrap_err();
    assert!(error.to_string().contains("it has version 2"), "{error}");
}

#[test]
fn a_large_tag_a_name_in_any_script_and_an_unknown_key_are_read() {
    let layout = parse(
        "{'name': 'Größe', 'kind': 'pointer', 'to': null, 'size': 8, 'tag': 18446744073709551615, 'x': [1]}",
    );
    let expected = Type { tag: Some(u64::MAX), ..Type::of::<u64>("Größe", Kind::Pointer { to: None }) };
    assert_eq!(Layout::from_json(layout.unwrap().to_json().as_bytes()).unwrap().types, [expected]);
}

#[test]
fn an_unknown_key_may_have_any_number_but_a_known_one_may_not() {
    let layout =
        parse(r"{'name': '\'1.5', 'kind': 'bool', 'size': 1, 'x': [1.5, -2e-3, 99999999999999999999]}");
    assert_eq!(layout.unwrap().types, [Type::of::<u8>("\"1.5", Kind::Bool)]);
    assert!(parse("{'kind': 'bool', 'size': 1, 'tag': 1.5}").is_err());
}

#[test]
fn the_cursor_of_cpp_is_that_of_rust() {
    let wrapped = parse(
        "{'name': 'Cursor', 'kind': 'struct', 'size': 40, 'fields': [{'name': 'place', 'offset': 0, 'type': 1}]},
         {'name': 'hf_cursor', 'kind': 'struct', 'size': 40, 'fields': [{'offset': 0, 'type': 2}, {'offset': 8, 'type': 3}]},
         {'kind': 'unsigned', 'size': 8}, {'kind': 'array', 'size': 32, 'of': 4, 'count': 32}, {'kind': 'unsigned', 'size': 1}",
    );
    let (cpp, rust) = (wrapped.unwrap(), Layout::of::<crate::collections::Cursor>());
    assert_eq!((cpp.difference_from(&rust), rust.difference_from(&cpp)), (None, None));
    for (stored, mut tagged) in [(&cpp, rust.clone()), (&rust, cpp.clone())] {
        tagged.types[0].tag = Some(1);
        let merged = stored.with_news_of(&tagged).unwrap();
        assert_eq!(merged.to_json().replace(r#""tag":1,"#, ""), stored.to_json());
    }
    assert!(cpp.to_json().contains("place"), "release 0.2.0 needs the wrapping");
}

#[test]
fn a_root_that_is_set_again_has_the_enumerators_of_all_its_programs() {
    let with =
        |list: &str| parse(&format!("{{'kind': 'signed', 'size': 4, 'enumerators': '{list}'}}")).unwrap();
    let (first, renamed) = (with("waiting=0 done=1"), with("queued=0 done=1 paid=2"));
    for merged in [first.with_news_of(&renamed).unwrap(), renamed.with_news_of(&first).unwrap()] {
        assert!(with("queued=0 done=1 paid=3").difference_from(&merged).unwrap().contains("`paid` is 3"));
        assert!(with("done=1 waiting=3").difference_from(&merged).unwrap().contains("`waiting` is 3"));
        for known in [&first, &renamed, &Layout::of::<i32>()] {
            assert_eq!((known.difference_from(&merged), merged.with_news_of(known)), (None, None));
        }
    }
}

/// Release 0.4.0 stored no alignments, so they are inferred.
#[test]
fn a_new_field_may_not_shift_its_struct_within_a_class() {
    let holding = |class: &str, holds: &str, toll: Option<u64>| {
        let (field, used) = toll.map_or((String::new(), 0), |size| {
            (format!("{{'name': 'toll', 'offset': 8, 'type': {}}},", if size == 8 { 2 } else { 3 }), size)
        });
        parse(&format!(
            "{{'name': '{class}', 'kind': 'opaque', 'size': 40, 'holds': [{holds}]}},
             {{'name': 'Leg', 'kind': 'struct', 'size': 24, 'fields': [{{'name': 'from', 'offset': 0, 'type': 3}}, {field}
               {{'name': 'spare', 'offset': {}, 'type': 4}}]}},
             {{'kind': 'float', 'size': 8}}, {{'kind': 'signed', 'size': 4}},
             {{'name': 'Spare', 'kind': 'array', 'size': {left}, 'of': 5, 'count': {left}}}, {{'kind': 'unsigned', 'size': 1}},
             {{'name': 'std::tuple', 'kind': 'opaque', 'size': 24, 'holds': [7]}}, {{'kind': 'array', 'size': 24, 'of': 1, 'count': 1}}",
            8 + used,
            left = 16 - used
        ))
        .unwrap()
    };
    for (class, holds, shifts) in [
        ("std::tuple", "2, 1, 3", true),
        ("std::tuple", "2, 6, 3", true),
        ("Matrix", "1", true),
        ("std::tuple", "3, 1, 2", false),
        ("std::vector", "1", false),
    ] {
        let stored = holding(class, holds, None);
        assert_eq!(holding(class, holds, Some(4)).difference_from(&stored), None);
        let difference = holding(class, holds, Some(8)).difference_from(&stored);
        assert_eq!(
            difference.is_some_and(|it| it.contains("another alignment")),
            shifts,
            "{class} of {holds}"
        );
    }

    // A build of 0.4.0 has added the field already, and the older one is unchanged.
    let with = |mut layout: Layout, alignments: &str| {
        layout.types[0].marks.alignments = Some(alignments.into());
        layout
    };
    let [older, newer] = [None, Some(8)].map(|toll| holding("std::tuple", "2, 1, 3", toll));
    assert_eq!(older.difference_from(&newer), None);
    assert_eq!(with(older.clone(), "8 8 4").difference_from(&newer), None);
    assert!(with(older.clone(), "8 4 4").difference_from(&newer).is_some());
    assert!(older.difference_from(&with(newer, "8 8 4")).is_some());
    let [mut older, mut newer] = [None, Some(8)].map(|toll| holding("Matrix", "1", toll));
    assert_eq!(with(older.clone(), "4").difference_from(&newer), None);
    (older.types[0].size, newer.types[0].size) = (16, 16);
    assert_eq!(with(newer, "8").difference_from(&with(older, "4")), None);
}

#[test]
fn a_pointer_to_itself_is_compared_and_spelt_in_finite_time() {
    let once = parse("{'kind': 'pointer', 'size': 8, 'to': 0}").unwrap();
    let twice =
        parse("{'kind': 'pointer', 'size': 8, 'to': 1}, {'kind': 'pointer', 'size': 8, 'to': 0}").unwrap();
    assert_eq!(once.difference_from(&twice), None);
    assert!(once.difference_from(&Layout::of::<Ptr<Ptr<u8>>>()).unwrap().contains("Ptr<Ptr<...>"));
}

#[test]
fn fields_are_in_doubt_if_a_swap_would_pass() {
    let others =
        "{'kind': 'signed', 'size': 1}, {'kind': 'unsigned', 'size': 1}, {'kind': 'char', 'size': 1},
        {'kind': 'signed', 'size': 1, 'enumerators': 'red=0'},
        {'name': 'Kilos', 'kind': 'struct', 'size': 1, 'fields': [{'offset': 0, 'type': 1}]},
        {'name': 'Miles', 'kind': 'struct', 'size': 1, 'fields': [{'offset': 0, 'type': 1}]}";
    let job = |first: &str, second: &str| {
        let fields = format!("{{'offset': 0, {first}}}, {{'offset': 1, {second}}}");
        parse(&format!("{{'name': 'Job', 'kind': 'struct', 'size': 2, 'fields': [{fields}]}}, {others}"))
            .unwrap()
    };
    let mut fields = Vec::from_iter((1..=6).map(|of| format!("'type': {of}")));
    fields.extend([1, 2].map(|count| format!("'type': 1, 'bits': {{'first': 0, 'count': {count}}}")));
    let named = |field: &str, name: &str| format!("{name}{field}");
    for (one, other) in fields.iter().flat_map(|one| fields.iter().map(move |other| (one, other))) {
        for (name, other_name) in [("", ""), ("'name': 'id', ", ""), ("'name': 'id', ", "'name': 'zone', ")] {
            let (one, other) = (named(one, name), named(other, other_name));
            let swap_passes = job(&other, &one).difference_from(&job(&one, &other)).is_none();
            assert_eq!(job(&one, &other).doubt().is_some(), swap_passes, "{one}; {other}");
        }
    }
    assert_eq!(job(&fields[0], &fields[3]).doubt().unwrap(), "fields 1 and 2 of Job");
}
