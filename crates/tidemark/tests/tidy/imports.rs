//! Works out which files of a crate use which others, from their syntax trees.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::Path;

use syn::visit::{self, Visit};
use syn::{ItemMod, ItemUse, UseTree, Visibility};

/// A path from the crate's root, such as `["site", "feed"]`.
type Name = Vec<String>;
pub type Graph = BTreeMap<Name, BTreeSet<Name>>;

#[derive(Default)]
struct Source {
    /// The paths that `use` brings in, by the names that they get.
    imports: BTreeMap<String, Name>,
    /// The paths in the code, and those in private imports.
    used: Vec<Name>,
}

/// For each module under `root`, the modules that define what it uses.
pub fn graph(root: &Path) -> Graph {
    let mut sources = BTreeMap::new();
    for path in super::sources_in(root) {
        let relative = path.strip_prefix(root).unwrap().with_extension("");
        let mut module: Name = relative.iter().map(|part| part.to_str().unwrap().to_owned()).collect();
        module.pop_if(|last| last == "mod" || last == "lib");
        let mut source = Source::default();
        source.visit_file(&syn::parse_file(&fs::read_to_string(&path).unwrap()).unwrap());
        sources.insert(module, source);
    }
    let used_by = |module: &Name, source: &Source| {
        let used = source.used.iter().map(|path| defining_module(&sources, module.clone(), path));
        used.filter(|used| used != module && !used.is_empty()).collect()
    };
    sources.iter().map(|(module, source)| (module.clone(), used_by(module, source))).collect()
}

/// A chain of modules that leads back to its first, if there is one.
pub fn circle(graph: &Graph) -> Option<String> {
    // What is left once every module that uses nothing has been taken away, again and again, leads into a circle.
    let mut left: BTreeSet<&Name> = graph.keys().collect();
    while let Some(leaf) = left.iter().copied().find(|module| graph[*module].iter().all(|used| !left.contains(used))) {
        left.remove(leaf);
    }
    let mut chain = vec![*left.first()?];
    loop {
        let next = graph[chain[chain.len() - 1]].iter().find(|used| left.contains(used))?;
        let start = chain.iter().position(|&module| module == next);
        chain.push(next);
        if let Some(start) = start {
            return Some(chain[start..].iter().map(|module| module.join("/")).collect::<Vec<_>>().join(" -> "));
        }
    }
}

/// Follows `path` from `module` through child modules and imports. What other crates define is put down to the root.
fn defining_module(sources: &BTreeMap<Name, Source>, mut module: Name, path: &[String]) -> Name {
    for (place, part) in path.iter().enumerate() {
        let child = [&module[..], std::slice::from_ref(part)].concat();
        match part.as_str() {
            "crate" => module.clear(),
            "super" => drop(module.pop()),
            "self" => {}
            _ if sources.contains_key(&child) => module = child,
            _ => {
                return match sources[&module].imports.get(part).filter(|imported| imported[0] != *part) {
                    Some(imported) => defining_module(sources, module, imported),
                    None if place == 0 => Name::new(),
                    None => module,
                };
            }
        }
    }
    module
}

impl Source {
    fn import(&mut self, mut path: Name, tree: &UseTree, is_private: bool) {
        let (last, name) = match tree {
            UseTree::Path(step) => {
                return self.import([path, vec![step.ident.to_string()]].concat(), &step.tree, is_private);
            }
            UseTree::Group(group) => {
                return group.items.iter().for_each(|it| self.import(path.clone(), it, is_private));
            }
            UseTree::Glob(_) => return self.used.push(path),
            UseTree::Name(it) => (&it.ident, &it.ident),
            UseTree::Rename(it) => (&it.ident, &it.rename),
        };
        path.push(last.to_string());
        self.used.extend(is_private.then(|| path.clone()));
        self.imports.insert(name.to_string(), path);
    }
}

impl Visit<'_> for Source {
    fn visit_item_use(&mut self, item: &ItemUse) {
        self.import(Name::new(), &item.tree, matches!(item.vis, Visibility::Inherited));
    }

    fn visit_path(&mut self, path: &syn::Path) {
        self.used.push(path.segments.iter().map(|segment| segment.ident.to_string()).collect());
        visit::visit_path(self, path);
    }

    /// The only modules that are written inline are tests.
    fn visit_item_mod(&mut self, _: &ItemMod) {}

    /// `pub(in crate::leader)` uses nothing.
    fn visit_visibility(&mut self, _: &Visibility) {}
}
