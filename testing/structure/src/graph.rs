//! Who uses whom.

use std::collections::{BTreeMap, BTreeSet};

pub type Graph = BTreeMap<String, BTreeSet<String>>;

/// Some circle, with its first member again at the end.
pub fn find_circle(graph: &Graph) -> Option<Vec<&str>> {
    let mut cleared = BTreeSet::new();
    graph.keys().find_map(|start| search(graph, start, &mut Vec::new(), &mut cleared))
}

fn search<'a>(
    graph: &'a Graph,
    name: &'a str,
    path: &mut Vec<&'a str>,
    cleared: &mut BTreeSet<&'a str>,
) -> Option<Vec<&'a str>> {
    if let Some(start) = path.iter().position(|&earlier| earlier == name) {
        return Some([&path[start..], &[name]].concat());
    }
    if cleared.contains(name) {
        return None;
    }
    path.push(name);
    let circle = graph.get(name).into_iter().flatten().find_map(|used| search(graph, used, path, cleared));
    path.pop();
    cleared.insert(name);
    circle
}

#[test]
fn a_circle_is_found_and_a_diamond_is_none() {
    let mut graph = Graph::new();
    for (user, used) in [("a", "b"), ("a", "c"), ("b", "d"), ("c", "d")] {
        graph.entry(user.into()).or_default().insert(used.into());
    }
    assert_eq!(find_circle(&graph), None);
    graph.insert("d".into(), ["c".into()].into());
    assert_eq!(find_circle(&graph), Some(vec!["d", "c", "d"]));
}
