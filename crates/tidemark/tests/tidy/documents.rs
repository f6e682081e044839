//! Every link in the Markdown leads somewhere, as does every page of the manual that another file names, and the
//! manual stays a short one of today's product.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use pulldown_cmark::{Event, Options, Parser, Tag, TagEnd};
use regex_lite::Regex;

const ROOT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");
/// Most pages have about 1,200. One of this length has more than one topic.
const WORDS_MAX: usize = 2000;
/// Folders of what is built or installed.
const NOT_OURS: [&str; 6] = [".git", "target", "node_modules", "packages", "__pycache__", "tidemark-data"];

#[test]
fn every_relative_link_resolves() {
    let mut broken = Vec::new();
    for (path, text) in texts_in(Path::new(ROOT)).iter().filter(|(path, _)| is_markdown(path)) {
        let relative = links(text).filter(|link| !link.contains(':'));
        broken.extend(relative.filter(|link| !resolves(path, link)).map(|link| format!("{}: {link}", path.display())));
    }
    assert!(broken.is_empty(), "{broken:#?}");
}

#[test]
fn every_page_that_code_names_exists() {
    let page = Regex::new(r"\bdocs/[\w-]+\.md(#[\w-]+)?").unwrap();
    let (readme, mut broken) = (Path::new(ROOT).join("README.md"), Vec::new());
    for (path, text) in texts_in(Path::new(ROOT)).iter().filter(|(path, _)| !is_markdown(path)) {
        let missing = page.find_iter(text).map(|name| name.as_str()).filter(|name| !resolves(&readme, name));
        broken.extend(missing.map(|name| format!("{}: {name}", path.display())));
    }
    assert!(broken.is_empty(), "{broken:#?}");
}

#[test]
fn every_page_of_the_manual_is_short_indexed_and_without_history() {
    let manual = Path::new(ROOT).join("docs");
    let index: BTreeSet<_> = links(&fs::read_to_string(manual.join("README.md")).unwrap()).collect();
    for (path, text) in texts_in(&manual).iter().filter(|(path, _)| is_markdown(path)) {
        let name = path.file_name().unwrap().to_str().unwrap();
        let words = text.split_whitespace().filter(|word| word.contains(char::is_alphanumeric)).count();
        assert!(words <= WORDS_MAX, "{name} has {words} words");
        assert!(name == "README.md" || index.contains(name), "{name} is not in the index");
        assert_eq!(links(text).find(|link| link.contains("journal/bugs")), None, "{name} links to a bug");
    }
}

#[test]
fn a_missing_file_or_heading_does_not_resolve() {
    let readme = Path::new(ROOT).join("README.md");
    for link in ["LICENSE", "examples", "#tidemark", "CONTRIBUTING.md#contributing"] {
        assert!(resolves(&readme, link), "{link}");
    }
    for link in ["nothing.md", "#nothing", "CONTRIBUTING.md#tidemark", "examples#tidemark"] {
        assert!(!resolves(&readme, link), "{link}");
    }
}

#[test]
fn links_and_headings_are_read_as_github_reads_them() {
    let text = "# 1. `a_b`, [C](c)\n## Twice\n## Twice\n```sh\n# no [link](x)\n```\n| t |\n| - |\n| ![d](d.png) |\n";
    assert_eq!(links(text).collect::<Vec<_>>(), ["c", "d.png"]);
    assert_eq!(Vec::from_iter(anchors(text)), ["1-a_b-c", "twice", "twice-1"]);
}

/// Whether `link`, in the file `from`, leads to a file or folder, and to one of its headings if it names one.
fn resolves(from: &Path, link: &str) -> bool {
    let (file, anchor) = link.split_once('#').unwrap_or((link, ""));
    let target = if file.is_empty() { from.to_owned() } else { from.with_file_name(file) };
    if !target.exists() {
        return false;
    }
    anchor.is_empty() || fs::read_to_string(target).is_ok_and(|text| anchors(&text).contains(anchor))
}

fn links(text: &str) -> impl Iterator<Item = String> {
    Parser::new_ext(text, Options::ENABLE_TABLES).filter_map(|event| match event {
        Event::Start(Tag::Link { dest_url, .. } | Tag::Image { dest_url, .. }) => Some(dest_url.into_string()),
        _ => None,
    })
}

fn anchors(text: &str) -> BTreeSet<String> {
    let (mut anchors, mut heading) = (BTreeSet::new(), String::new());
    for event in Parser::new_ext(text, Options::ENABLE_TABLES) {
        match event {
            Event::Start(Tag::Heading { .. }) => heading.clear(),
            Event::Text(words) | Event::Code(words) => heading += &words.to_lowercase().replace(' ', "-"),
            Event::End(TagEnd::Heading(_)) => {
                heading.retain(|letter| letter.is_alphanumeric() || "-_".contains(letter));
                let mut names = [heading.clone()].into_iter().chain((1..).map(|repeat| format!("{heading}-{repeat}")));
                anchors.extend(names.find(|name| !anchors.contains(name)));
            }
            _ => {}
        }
    }
    anchors
}

fn is_markdown(path: &Path) -> bool {
    path.extension().is_some_and(|extension| extension == "md")
}

/// Every text file of ours under `folder`.
fn texts_in(folder: &Path) -> Vec<(PathBuf, String)> {
    let mut texts = Vec::new();
    for entry in fs::read_dir(folder).unwrap().map(Result::unwrap) {
        let path = entry.path();
        if !entry.file_type().unwrap().is_dir() {
            texts.extend(fs::read_to_string(&path).map(|text| (path, text)));
        } else if !NOT_OURS.iter().any(|name| path.ends_with(name)) {
            texts.extend(texts_in(&path));
        }
    }
    texts
}
