//! What a crate's top-level modules use, judged by the paths in their code and in that of their descendants.
//!
//! Comments and `#[cfg(test)]` modules do not count. Nor does the crate's root, which is the parent of them all.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use proc_macro2::{TokenStream, TokenTree};
use quote::ToTokens;
use syn::{Item, ItemMod, UseTree};

use crate::graph::Graph;

type Segments = Vec<String>;

pub fn graph(root: &Path) -> Graph {
    graph_of(&parse(root), root.parent().unwrap())
}

/// The top-level modules in which some path begins with `first`.
pub fn with_paths_from(root: &Path, first: &str) -> Vec<String> {
    let modules = paths_by_module(&parse(root), root.parent().unwrap());
    let users = modules.into_iter().filter(|(_, paths)| paths.iter().any(|path| path[0] == first));
    users.map(|(name, _)| name).collect()
}

/// The top-level modules whose code has these tokens, which are set apart by spaces.
pub fn with_tokens(root: &Path, tokens: &str) -> Vec<String> {
    let name_if_it_has_them = |item: Item| {
        let Item::Mod(module) = &item else { return None };
        let name = module.ident.to_string();
        let items = flatten(vec![item], root.parent().unwrap());
        items.iter().any(|it| it.to_token_stream().to_string().contains(tokens)).then_some(name)
    };
    parse(root).into_iter().filter_map(name_if_it_has_them).collect()
}

/// Every path in one file, also in its macros and imports.
pub fn paths_in(file: &Path) -> Vec<Segments> {
    let mut found = Vec::new();
    parse(file).iter().for_each(|item| scan_tokens(item.to_token_stream(), &[], &mut found));
    found
}

/// All of a crate's items, with each module's in its place.
pub fn items(root: &Path) -> Vec<Item> {
    flatten(parse(root), root.parent().unwrap())
}

fn flatten(items: Vec<Item>, parent_folder: &Path) -> Vec<Item> {
    let open = |item| {
        let Item::Mod(module) = item else { return vec![item] };
        let folder = parent_folder.join(module.ident.to_string());
        flatten(items_of(&module, &folder), &folder)
    };
    items.into_iter().flat_map(open).collect()
}

fn graph_of(items: &[Item], folder: &Path) -> Graph {
    // `crate::Name` means the module that the root took the name from.
    let mut origins = BTreeMap::new();
    for item in items {
        if let Item::Use(import) = item {
            note_origins(&import.tree, None, &mut origins);
        }
    }
    let modules = paths_by_module(items, folder);
    let uses = |user: &String, paths: &BTreeSet<Segments>| {
        let names = paths.iter().filter(|path| path[0] == "crate").map(|path| &path[1]);
        let used = names
            .map(|name| if modules.contains_key(name) { name } else { origins.get(name).unwrap_or(name) });
        used.filter(|used| *used != user && modules.contains_key(*used)).cloned().collect()
    };
    modules.iter().map(|(name, paths)| (name.clone(), uses(name, paths))).collect()
}

fn note_origins(tree: &UseTree, origin: Option<&str>, origins: &mut BTreeMap<String, String>) {
    let name = match tree {
        UseTree::Path(path) if path.ident == "self" || path.ident == "crate" => {
            return note_origins(&path.tree, origin, origins);
        }
        UseTree::Path(path) => {
            return note_origins(&path.tree, Some(origin.unwrap_or(&path.ident.to_string())), origins);
        }
        UseTree::Group(group) => return group.items.iter().for_each(|it| note_origins(it, origin, origins)),
        UseTree::Glob(_) => panic!("a glob in a crate's root hides where names come from"),
        UseTree::Name(it) => &it.ident,
        UseTree::Rename(it) => &it.rename,
    };
    origins.extend(origin.map(|origin| (name.to_string(), origin.to_owned())));
}

fn parse(file: &Path) -> Vec<Item> {
    let source = std::fs::read_to_string(file).unwrap_or_else(|error| panic!("{}: {error}", file.display()));
    syn::parse_file(&source).unwrap().items
}

fn paths_by_module(items: &[Item], folder: &Path) -> BTreeMap<String, BTreeSet<Segments>> {
    let mut modules = BTreeMap::new();
    for item in items {
        if let Item::Mod(module) = item {
            scan_module(module, folder, 1, modules.entry(module.ident.to_string()).or_default());
        }
    }
    modules
}

/// None for a module of tests.
fn items_of(module: &ItemMod, folder: &Path) -> Vec<Item> {
    if module.attrs.iter().any(|it| it.meta.to_token_stream().to_string().replace(' ', "") == "cfg(test)") {
        return Vec::new();
    }
    match &module.content {
        Some((_, items)) => items.clone(),
        None if folder.join("mod.rs").exists() => parse(&folder.join("mod.rs")),
        None => parse(&folder.with_extension("rs")),
    }
}

/// From a module `depth` levels down, as many `super`s lead to the root.
fn scan_module(module: &ItemMod, parent_folder: &Path, depth: usize, paths: &mut BTreeSet<Segments>) {
    let folder = parent_folder.join(module.ident.to_string());
    for item in items_of(module, &folder) {
        if let Item::Mod(child) = &item {
            scan_module(child, &folder, depth + 1, paths);
            continue;
        }
        let mut found = Vec::new();
        scan_tokens(item.to_token_stream(), &[], &mut found);
        for mut path in found {
            if path.iter().take_while(|segment| *segment == "super").count() == depth {
                path.splice(..depth, ["crate".to_owned()]);
            }
            assert_ne!(path, ["crate", "*"], "a glob in {} hides what it uses", folder.display());
            paths.extend(Some(path).filter(|path| path.len() > 1));
        }
    }
}

/// Goes by tokens, so as to see into macros too. Within the braces of a `use`, each path begins with `prefix`.
fn scan_tokens(tokens: TokenStream, prefix: &[String], found: &mut Vec<Segments>) {
    let mut path = Vec::new();
    let mut colons = 0;
    for token in tokens {
        if matches!(&token, TokenTree::Punct(punct) if punct.as_char() == ':') {
            colons += 1;
            continue;
        }
        if std::mem::take(&mut colons) != 2 {
            found.push(std::mem::replace(&mut path, prefix.to_vec()));
        }
        match token {
            TokenTree::Group(group) => scan_tokens(group.stream(), &path, found),
            TokenTree::Ident(ident) => path.push(ident.to_string()),
            TokenTree::Punct(punct) if punct.as_char() == '*' => path.push("*".to_owned()),
            _ => {}
        }
    }
    found.push(path);
}

#[test]
fn every_way_to_name_a_sibling_counts() {
    let source = "
        pub use self::c::{inner::Thing as Renamed};
        mod a { use crate::{b::One, Renamed}; }
        mod b { mod inner { fn f() { println!(\"{}\", super::super::c::TWO); super::a(); } } }
        mod c {
            /// [`crate::a`]
            pub(crate) fn f(b: crate::c::Own) {}
            #[cfg(test)]
            mod tests { use crate::a::Three; }
        }";
    let graph = graph_of(&syn::parse_file(source).unwrap().items, Path::new(""));
    assert_eq!(format!("{graph:?}"), r#"{"a": {"b", "c"}, "b": {"c"}, "c": {}}"#);
}
