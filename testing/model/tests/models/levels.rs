//! Raising the cluster's level, among nodes of both releases.

use holdfast_model::levels::{DIRECTORIES_ARE_READABLE, LINKS_ARE_READABLE, Rule, Scope};

use crate::{fails, holds};

#[test]
fn the_old_release_never_meets_the_new_level() {
    for loses_disks in [false, true] {
        holds(Scope { loses_disks, without: None }, 1);
    }
}

#[test]
fn every_rule_is_needed() {
    for (rule, property) in [
        (Rule::RaiseAwaitsEveryNote, DIRECTORIES_ARE_READABLE),
        (Rule::GreetingRefuses, LINKS_ARE_READABLE),
        (Rule::OlderLinksAreClosed, LINKS_ARE_READABLE),
        (Rule::NoteRefuses, DIRECTORIES_ARE_READABLE),
    ] {
        let scope = Scope { loses_disks: property == LINKS_ARE_READABLE, without: Some(rule) };
        assert_eq!(fails(scope).property, property, "{rule:?}");
    }
}
