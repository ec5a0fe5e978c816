//! The core's constant durations: they are few, and each says why it does not follow from the failover time.
//!
//! A constant counts if it is a duration or holds one, or if its name ends in a unit of time. Outside constants, no duration is made from
//! a number. Tests are exempt, and so are the defaults of what an operator sets.

use proc_macro2::{TokenStream, TokenTree};
use quote::ToTokens;
use syn::{Attribute, Ident, ImplItem, Item, Type};

use crate::{modules, repository};

const MOST_CONSTANTS: usize = 40;
const CONSTRUCTORS: [&str; 7] =
    ["from_nanos", "from_micros", "from_millis", "from_secs", "from_secs_f64", "from_mins", "from_hours"];
const UNITS: [&str; 4] = ["_NS", "_US", "_MS", "_SECS"];

#[derive(Debug, Default, PartialEq)]
struct Census {
    constants: Vec<String>,
    without_reason: Vec<String>,
    outside_constants: Vec<String>,
}

impl Census {
    fn visit(&mut self, item: &Item) {
        match item {
            Item::Const(it) => self.visit_constant(&it.attrs, &it.ident, &it.ty, it.expr.to_token_stream()),
            Item::Impl(block) => {
                for member in &block.items {
                    match member {
                        ImplItem::Const(it) => {
                            self.visit_constant(&it.attrs, &it.ident, &it.ty, it.expr.to_token_stream())
                        }
                        other => self.outside_constants.extend(literals(other.to_token_stream())),
                    }
                }
            }
            other => self.outside_constants.extend(literals(other.to_token_stream())),
        }
    }

    fn visit_constant(&mut self, attributes: &[Attribute], name: &Ident, kind: &Type, value: TokenStream) {
        let (name, kind) = (name.to_string(), kind.to_token_stream().to_string());
        let is_duration = kind.ends_with("Duration") || kind == "Now";
        if is_duration || UNITS.iter().any(|unit| name.ends_with(unit)) || !literals(value).is_empty() {
            if !attributes.iter().any(|it| it.path().is_ident("doc")) {
                self.without_reason.push(name.clone());
            }
            self.constants.push(name);
        }
    }
}

/// The durations that are made from a number.
fn literals(tokens: TokenStream) -> Vec<String> {
    let (mut found, mut last) = (Vec::new(), String::new());
    for token in tokens {
        if let TokenTree::Group(group) = &token {
            let is_number = matches!(group.stream().into_iter().next(), Some(TokenTree::Literal(_)));
            if is_number && CONSTRUCTORS.contains(&last.as_str()) {
                found.push(format!("{last}{group}"));
            }
            found.extend(literals(group.stream()));
        }
        last = if let TokenTree::Ident(name) = token { name.to_string() } else { String::new() };
    }
    found
}

#[test]
fn the_core_has_few_constant_durations_and_each_has_its_reason() {
    let mut census = Census::default();
    let parts = std::fs::read_dir(repository().join("crates/core")).unwrap().map(|it| it.unwrap().path());
    for part in parts.filter(|part| part.is_dir()) {
        modules::items(&part.join("src/lib.rs")).iter().for_each(|item| census.visit(item));
    }
    let Census { constants, without_reason, outside_constants } = census;
    let advice = "derive it from the Timers in crates/core/wire/src/timers.rs, or say why it is constant";
    assert!(without_reason.is_empty(), "{without_reason:?}: {advice}");
    assert!(outside_constants.is_empty(), "{outside_constants:?}: {advice}");
    assert!((1..=MOST_CONSTANTS).contains(&constants.len()), "{} constants: {constants:?}", constants.len());
}

#[test]
fn no_spelling_hides_a_duration() {
    let source = "
        /// Why.
        const TYPED: std::time::Duration = OTHER.saturating_mul(2);
        const BARE_MS: u64 = 5;
        const BYTES_PER_S: u64 = 5;
        impl Bound {
            /// Why.
            const INNER: Bound = Bound { first: Duration::from_secs(1) };
            fn wait(ms: u64) { sleep(Duration::from_millis(ms).max(Now::from_micros(7))) }
        }";
    let mut census = Census::default();
    syn::parse_file(source).unwrap().items.iter().for_each(|item| census.visit(item));
    assert_eq!(census.constants, ["TYPED", "BARE_MS", "INNER"]);
    assert_eq!(census.without_reason, ["BARE_MS"]);
    assert_eq!(census.outside_constants, ["from_micros(7)"]);
}
