//! The layouts of C++ types, and the roots that keep them.

use std::fs;

use holdfast::layout::{Field, Kind, Layout};
use holdfast_known::known_issue;
use holdfast_testbed::Cluster;

use crate::tools::{compile, program, run, shell};

const COMPILERS: [&str; 4] =
    ["g++ -std=c++17 -O2", "g++ -std=c++20 -O0", "clang++ -std=c++17 -O0", "clang++ -std=c++20 -O2"];

/// Each struct of kinds.cpp: its size, and its fields' offsets and types. A name with a `?` shows only from C++20 on.
const STRUCTS: &str = "\
All 80: numbers? 0 Numbers; node? 32 Node; standard? 56 Ptr<Standard>; collections? 64 Ptr<Collections>; route? 72 Ptr<Route>
Numbers 32: is_on? 0 bool; letter? 1 char; colour? 2 u8; fixed? 4 i32; level? 8 f64; wide? 16 i128
Node 24: value? 0 i16; next? 8 Ptr<Node>; any? 16 Ptr<void>
Standard 216: maybe? 0 std::optional<Marked>; both? 16 pair; tuple? 32 std::tuple<i32, f32>; \
variant? 40 std::variant<i32, Packed>; wait? 64 std::duration(1/1000 s)<i64>; count? 72 std::atomic<i32>; set? 80 std::bitset(70); \
owned? 96 Ptr<Flags>; name? 104 std::basic_string<char>; children? 136 std::vector<Standard>; \
map? 160 std::unordered_map by noexcept hash equal_to<pair>
Marked 8: count? 0 i32; nothing? 4 Marker
Marker 1:
pair 16: first 0 char; second 8 i64
Packed 17: 0 char; 1 i64; 9 f64
Flags 24: 0.0+1 u32; 0.3+7 u32; 1.2+1 bool; id? 8 i64; 16.0+40 i64
pair 24: first 0 i32; second 8 Either
Either 16: which 0 i32; real 8 f32; whole 8 i64
Collections 128: array? 0 Array<Marked>; map? 32 Map<i32, Ptr<Arrays>>; queue? 64 Queue<Ptr<Price>>; \
sharded? 96 ShardedQueue<Ptr<Foreign<f64>>>
Arrays 1074266144: text? 0 [char; 5]; grid? 6 [[i16; 3]; 2]; pair? 20 [f32; 2]; many? 32 [Ptr<Numbers>; 134217728]; \
links? 1073741856 [Ptr<Numbers>; 65536]
Price 16: cents_ 0 i64; tax 8.0+5 i32
Route 8: count 0 i32; stops 8 [i64; 0]";

fn list_structs(layout: &Layout) -> String {
    let lines = layout.types().iter().filter_map(|each| {
        let Kind::Struct { fields } = &each.kind else { return None };
        let describe = |field: &Field| {
            // Only Clang names packed fields.
            let name = field.name.as_ref().filter(|_| each.name != "Packed");
            let name = name.map_or(String::new(), |name| format!(" {name}"));
            let bits = field.bits.map_or(String::new(), |bits| format!(".{}+{}", bits.first, bits.count));
            format!("{name} {}{bits} {}", field.offset, layout.spell(field.of))
        };
        Some(format!(
            "{} {}:{}",
            each.name,
            each.size,
            fields.iter().map(describe).collect::<Vec<_>>().join(";")
        ))
    });
    lines.collect::<Vec<_>>().join("\n")
}

#[test]
fn every_compiler_finds_the_same_layouts() {
    let cluster = Cluster::start(1, 1);
    for compiler in COMPILERS {
        let strictly = format!("{compiler} -Wextra -pedantic");
        let json =
            run(&cluster, &compile(&cluster, &strictly, &program("cpp/layouts/kinds.cpp"), "holdfast"), &[]);
        let words = STRUCTS.split(' ').filter(|word| compiler.contains("c++20") || !word.ends_with('?'));
        let expected = words.collect::<Vec<_>>().join(" ").replace('?', "");
        assert_eq!(list_structs(&Layout::from_json(json.as_bytes()).unwrap()), expected, "{compiler}");
    }
}

fn run_changes(compiler: &str, package: &str) {
    let cluster = Cluster::start(1, 2);
    run(&cluster, &compile(&cluster, compiler, &program("cpp/layouts/changes.cpp"), package), &[]);
}

#[test]
fn a_root_refuses_fields_that_cannot_be_told_apart() {
    let cluster = Cluster::start(1, 1);
    for compiler in COMPILERS {
        run(&cluster, &compile(&cluster, compiler, &program("cpp/layouts/unseen.cpp"), "holdfast"), &[]);
    }
}

#[test]
fn a_changed_template_argument_is_refused_and_another_compiler_is_not() {
    let cluster = Cluster::start(1, 1);
    // The first to run stores the roots.
    for compiler in ["g++ -std=c++17", "clang++ -std=c++20"] {
        let binary = compile(&cluster, compiler, &program("cpp/layouts/arguments.cpp"), "holdfast");
        assert_eq!(run(&cluster, &binary, &[]), "opens refused;".repeat(11), "{compiler}");
    }
}

/// Builds marks.cpp, and runs it with each of these commands.
#[cfg(target_arch = "x86_64")]
fn run_marks(cluster: &Cluster, compiler: &str, runs: &[&[&str]]) {
    let binary = compile(cluster, compiler, &program("cpp/layouts/marks.cpp"), "holdfast-plain");
    for words in runs {
        assert_eq!(run(cluster, &binary, words), "", "{compiler} {words:?}");
    }
}

#[test]
#[cfg(target_arch = "x86_64")]
fn every_change_that_cpp_shows_is_refused_whichever_compiler_stored_the_root() {
    let cluster = Cluster::start(1, 1);
    run_marks(&cluster, "g++ -std=gnu++20", &[&["store"], &["open"], &["change"]]);
    run_marks(&cluster, "clang++ -std=c++20 -fno-rtti", &[&["open"], &["change"]]);
    let said = run(&cluster, &cluster.folder().join("marks"), &["unseen"]);
    for change in ["code", "scope", "unlisted"] {
        known_issue("unseen-layout-change", "opens", || assert!(!said.contains(change), "{said}"));
    }
}

#[test]
#[cfg(target_arch = "x86_64")]
fn every_root_of_release_0_2_0_opens_for_its_own_program() {
    let cluster = Cluster::start(1, 1);
    // That release stored no names for the fields of these.
    for (compiler, unnamed) in [("g++", "volatile\nbit-field\ncomma\n"), ("clang++", "bit-field\ncomma\n")] {
        let stored = program(&format!("cpp/layouts/marks-0.2.0-{compiler}.txt"));
        run_marks(&cluster, &format!("{compiler} -std=gnu++20"), &[&["plant", stored.to_str().unwrap()]]);
        let marks = cluster.folder().join("marks");
        assert_eq!(run(&cluster, &marks, &["record"]), unnamed, "{compiler}");
        assert_eq!(run(&cluster, &marks, &["open"]), "", "{compiler}");
    }
}

#[test]
fn a_plugin_has_its_own_layouts() {
    let cluster = Cluster::start(1, 1);
    let source = program("cpp/layouts/plugin.cpp");
    for (name, fields) in [("first.so", "amount"), ("second.so", "customer,amount")] {
        let plugin = compile(&cluster, &format!("g++ -shared -fPIC -DFIELDS={fields}"), &source, "holdfast");
        fs::rename(plugin, cluster.folder().join(name)).unwrap();
    }
    assert_eq!(run(&cluster, &compile(&cluster, "g++", &source, "holdfast"), &[]), "opens\nrefused\n");
}

#[test]
fn changed_types_are_refused_through_ptr() {
    run_changes("g++ -std=c++17", "holdfast");
    run_changes("clang++ -std=c++20", "holdfast");
}

#[test]
#[cfg(target_arch = "x86_64")]
fn changed_types_are_refused_through_plain_pointers() {
    run_changes("g++ -std=c++20 -O1 -DPLAIN", "holdfast-plain");
    run_changes("clang++ -std=c++17 -O1 -DPLAIN", "holdfast-plain");
}

#[test]
#[cfg(target_arch = "x86_64")]
fn show_decodes_the_standard_containers() {
    let cluster = Cluster::start(1, 2);
    run(
        &cluster,
        &compile(&cluster, "g++ -std=c++20", &program("cpp/layouts/shown.cpp"), "holdfast-plain"),
        &[],
    );
    let holdfast = crate::tools::prefix().join("bin/holdfast");
    let text =
        shell(&cluster, &format!("'{}' show --cluster cluster.toml stock --limit 200", holdfast.display()));
    let [deque, set] =
        [-100, 0].map(|first| (first..100).map(|number| format!("    {number}\n")).collect::<String>());
    let expected = format!(
        r#"Stock {{
  brief: "Rye"
  lengthy: "Larchmont Timber and Tile"
  code: "NY"
  flags: Flags {{1: 1, 2: -700}}
  some: 5
  none: null
  wait: 30
  vector: [1, 2, 3]
  list: [4, 5]
  deque: [
{deque}  ]
  set: [
{set}  ]
  map: [pair {{first: "a", second: 1.5}}, pair {{first: "b", second: 0.5}}]
  hashed: [9, 8, 7]
  aligned: [pair {{first: 1, second: Wide {{number: 2}}}}]
  waiting: [6]
}}
"#
    );
    assert_eq!(text, expected);
    for (path, value) in
        [("map[b]", "0.5"), ("aligned[1].number", "2"), ("deque[150]", "50"), ("waiting[0]", "6")]
    {
        let text =
            shell(&cluster, &format!("'{}' show --cluster cluster.toml 'stock.{path}'", holdfast.display()));
        assert_eq!(text.trim(), value, "{path}");
    }
}

#[test]
#[cfg(target_arch = "x86_64")]
fn show_finds_every_key_of_a_standard_map() {
    let cluster = Cluster::start(1, 2);
    let source = program("cpp/layouts/odd_keys.cpp");
    run(&cluster, &compile(&cluster, "g++ -std=c++20", &source, "holdfast-plain"), &[]);
    let holdfast = crate::tools::prefix().join("bin/holdfast");
    let show = |path: &str| {
        let words = format!("show --cluster cluster.toml --limit 1 'keys.{path}'");
        shell(&cluster, &format!("'{}' {words} 2>&1 || true", holdfast.display()))
    };
    let lengthy = format!("lengthy[{}]", "x".repeat(101));
    for path in ["real[1.0]", "real[1]", &lengthy, "marked[a].b]", "marked[a[0]]"] {
        assert_eq!(show(path), "5\n", "{path}");
    }
    assert_eq!(show("latin"), "[\"caf\\xe9\"]\n");
}

/// What GCC and Clang say of a program that has these declarations, and this in the body of a section.
fn complaints(cluster: &Cluster, declarations: &str, body: &str) -> [String; 2] {
    let source = format!(
        "#include <holdfast/collections.hpp>\nusing namespace holdfast;\n{declarations}\nvoid run(Section &section) {{ {body}; }}"
    );
    fs::write(cluster.folder().join("program.cpp"), source).unwrap();
    ["g++", "clang++"].map(|compiler| {
        let flags = "-std=c++17 -fsyntax-only $(pkg-config --cflags holdfast)";
        shell(cluster, &format!("{compiler} {flags} program.cpp 2>&1 || true"))
    })
}

#[test]
fn a_type_whose_layout_cannot_be_seen_stops_the_build() {
    let cluster = Cluster::start(1, 1);
    for (job, words) in [
        ("class Job { long id; };", "HOLDFAST_FIELDS(Job, id, amount)"),
        (
            "struct Id { long id; HOLDFAST_FIELDS(Id, id); }; struct Job : Id { long amount; };",
            "HOLDFAST_FIELDS(Job",
        ),
        ("union Job { long id; double weight; };", "HOLDFAST_FIELDS(Job"),
        ("struct Job { int kind; union { long id; double weight; }; };", "use_HOLDFAST_FIELDS_if_this_fails"),
        ("struct Job;", "include its definition"),
    ] {
        let declarations = format!("{job} struct Shop {{ Ptr<Job> job; }};");
        for complaint in complaints(&cluster, &declarations, "section.root<Shop>(\"shop\")") {
            assert!(complaint.contains(words), "{job}: {complaint}");
        }
    }
}

#[test]
fn following_a_ptr_without_plain_pointers_stops_the_build() {
    let cluster = Cluster::start(1, 1);
    let declarations = "struct Job { long amount; }; Ptr<Job> job; Ptr<void> any;";
    assert_eq!(complaints(&cluster, declarations, "section.store(job + 1, section.load(job))"), ["", ""]);
    for leftover in [
        "job->amount = 5",
        "*job = Job{}",
        "job[1].amount = 5",
        "job.borrow(2)",
        "std::fill_n(job, 2, Job{})",
    ] {
        for complaint in complaints(&cluster, declarations, leftover) {
            assert!(complaint.contains("write section.load(p), section.store(p, value)"), "{complaint}");
        }
    }
}

#[test]
fn a_pair_is_a_key_unless_it_has_padding() {
    let cluster = Cluster::start(1, 1);
    let body = "Map<Key, int> map; map.insert(section, {1, 2}, 3); map.entries(section); Queue<Key>().remove(section, 0, {1, 2})";
    assert_eq!(complaints(&cluster, "using Key = std::pair<int, int>;", body), ["", ""]);
    for complaint in complaints(&cluster, "using Key = std::pair<int, long>;", body) {
        assert!(
            complaint.contains("keys are compared") && complaint.contains("values are compared"),
            "{complaint}"
        );
    }
}

#[test]
fn a_root_does_not_lead_to_a_raw_pointer_in_a_union_or_a_variant() {
    let cluster = Cluster::start(1, 1);
    let body = "section.root<Job>(\"job\")";
    let delay = "using Delay = std::variant<long, const char *>;";
    for job in [
        "using Job = Delay;",
        "struct Job { std::optional<Delay> delays[2]; };",
        "struct Job { std::vector<std::pair<int, std::variant<int, std::string_view>>> *notes; };",
        "union Raw { long id; long *stop; HOLDFAST_FIELDS(Raw, id, stop); }; struct Job { Queue<Raw> stops; };",
    ] {
        for complaint in complaints(&cluster, &format!("{delay} {job}"), body) {
            assert!(complaint.contains("which has a raw pointer"), "{job}: {complaint}");
        }
    }
    let harmless = format!(
        "{delay} struct Own {{ Delay delay; }}; template <> inline constexpr bool holdfast::allow_pointers<Own> = true;
         struct Job {{ Own own; Job *next; std::variant<long, std::string, Ptr<Job>, std::unique_ptr<Job>> note; }};"
    );
    assert_eq!(complaints(&cluster, &harmless, body), ["", ""]);
    for compiler in ["g++ -std=c++17", "clang++ -std=c++20"] {
        run(
            &cluster,
            &compile(&cluster, compiler, &program("cpp/layouts/anonymous_union.cpp"), "holdfast"),
            &[],
        );
    }
}

/// Every way to save a `Job`, given one as `job` and a `Ptr` to one as `to`.
const SAVES: [&str; 6] = [
    "section.make(job)",
    "section.store(to, job)",
    "Array<Job>().set(section, 0, job)",
    "Queue<Job>().push(section, 0, job)",
    "Map<int, Job>().insert(section, 0, job)",
    "Map<Job, int>().insert(section, job, 0)",
];

/// For each compiler, how many of these saves of these types it refuses. It must complain of nothing else.
fn count_refusals(cluster: &Cluster, cases: &[(&str, &str)]) -> [usize; 2] {
    let declare = |(nth, (job, save))| {
        format!(
            "namespace n{nth} {{ {job}; void save(Section &section, Ptr<Job> to, Job job) {{ {save}; }} }}\n"
        )
    };
    let exemptions = "struct Own { long *x; }; union Raw { long *x; long y; };
        template <> inline constexpr bool holdfast::allow_pointers<Own> = true;
        template <> inline constexpr bool holdfast::allow_pointers<Raw> = true;";
    let declarations: String = cases.iter().copied().enumerate().map(declare).collect();
    complaints(cluster, &format!("{exemptions}\n{declarations}"), "").map(|complaint| {
        let errors: Vec<_> = complaint.lines().filter(|line| line.contains("error:")).collect();
        assert!(errors.iter().all(|error| error.contains("has a raw pointer")), "{complaint}");
        errors.len()
    })
}

#[test]
fn a_raw_pointer_is_not_saved_through_a_ptr_or_a_collection() {
    let cluster = Cluster::start(1, 1);
    assert_eq!(
        count_refusals(&cluster, &SAVES.map(|save| ("struct Job { const char *name; }", save))),
        [6, 6]
    );
    let hiding = [
        "struct Job { long id; const char *names[2][3]; }",
        "struct Job { struct { std::array<long *, 2> stops; } route; }",
        "struct Job { std::optional<long *> stop; }",
        "struct Job { std::pair<int, std::string_view> name; }",
        "struct Job { void (*run)(); }",
        "struct Job { Own own; const char *name; }",
        "struct Named { const char *name; }; struct Job : Named { long id; }",
        "class Job { const char *name; }",
        "class Job { const char *names[2]; HOLDFAST_FIELDS(Job, names); }",
        "union Job { long id; const char *name; }",
        "struct Job { long &id; HOLDFAST_FIELDS(Job, id); }",
        "struct Job { const long &id; }",
        "struct Job { std::pair<const long &, const long &> range; HOLDFAST_FIELDS(Job, range); }",
    ];
    assert_eq!(count_refusals(&cluster, &hiding.map(|job| (job, SAVES[0]))), [hiding.len(); 2]);
    let harmless = [
        "struct Job { Ptr<Job> next; char name[64]; bool late : 1; Queue<int> queue; Map<int, int> map; Cursor at; }",
        "struct Job { std::optional<long> id; std::variant<int, float> load; std::chrono::seconds wait; }",
        "struct Id { long id; }; struct Job : Id { long amount = 1; }",
        "class Job { long id; }",
        "struct Job { Job(long); long id; HOLDFAST_FIELDS(Job, id); }",
        "union Job { long id; double weight; HOLDFAST_FIELDS(Job, id, weight); }",
        "struct Job { Own own[2]; Raw raw; }",
    ];
    let every_save = SAVES[..5].join(";");
    assert_eq!(count_refusals(&cluster, &harmless.map(|job| (job, every_save.as_str()))), [0, 0]);
}
