//! Which files of a context the steps name, so that a caller reads no others.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::path::{Component, Path, PathBuf};

use forklog_protocol::api::PlanBuild;
use forklog_tree::ImageSettings;

use crate::dockerfile::{Budget, Copy, Expander, Instruction, Setting, Source, Variables, is_url};
use crate::patterns::ContextFilter;
use crate::plan::{Origin, Plan, bytes_of, define};
use crate::steps::first_variables;

/// Past this many symlinks in all, as in a loop of them, the whole context is sent.
const LINKS_MAX: usize = 1000;
/// What keeping a byte takes of the budget, which so allows 1 MiB.
const KEEPING_WORK: usize = 64;

/// Each source that the step reads of the context, as it was written.
pub fn in_context(copy: &Copy) -> impl Iterator<Item = &str> {
    copy.sources.iter().filter(|_| copy.from.is_none()).filter_map(|source| match source {
        Source::Path(path) if is_url(path) != Ok(true) => Some(&**path),
        _ => None,
    })
}

/// All the sources with their variables filled in, unless an unknown image may supply one of those.
pub fn sources_of(plan: &Plan, call: &PlanBuild) -> Option<Vec<String>> {
    let (budget, escape, given) = (&Budget::default(), plan.file.escape, &call.args);
    let (mut sources, mut passed_on) = (Vec::new(), BTreeMap::<usize, (Variables, bool)>::new());
    for (&index, inputs) in &plan.stages {
        let env = inputs.base_name().and_then(|name| call.image_env.get(name));
        let (mut known, knows_all) = match (&inputs.from, env) {
            (Origin::Stage(earlier), _) => passed_on[earlier].clone(),
            (Origin::Image(_), None) => (Variables::new(), false),
            (_, env) => {
                let mut settings = ImageSettings::default();
                settings.config.env = env.cloned().unwrap_or_default();
                let bytes = settings.config.env.iter().map(|it| it.len() + KEEPING_WORK).sum();
                budget.spend(bytes).ok()?;
                (first_variables(&mut settings), true)
            }
        };
        let expand = |word: &str, known: &Variables| {
            let is_known = knows_all
                || variables_in(word).all(|name| name.is_some_and(|it| known.contains_key(it)));
            is_known.then(|| Expander { escape, variables: Some(known), budget }.word(word).ok())?
        };
        for step in &plan.file.stages[index].steps {
            let set = |known: &mut Variables, name: &str, value| match value {
                Some(value) => define(known, name, value, budget).ok(),
                None if knows_all => None,
                None => {
                    known.remove(name);
                    Some(())
                }
            };
            match &step.what {
                Instruction::Arg(arguments) => {
                    for (name, default) in arguments {
                        let value = match (given.get(name), default, plan.globals.get(name)) {
                            (Some(value), ..) | (None, None, Some(value)) => Some(value.clone()),
                            (None, Some(default), _) => expand(default, &known),
                            (None, None, None) => continue,
                        };
                        set(&mut known, name, value)?;
                    }
                }
                Instruction::Set(Setting::Env(pairs)) => {
                    let before = known.clone();
                    for (name, value) in pairs {
                        set(&mut known, &expand(name, &before)?, expand(value, &before))?;
                    }
                }
                Instruction::Copy(copy) => {
                    for word in in_context(copy) {
                        let source = expand(word, &known)?;
                        budget.spend(KEEPING_WORK * source.len()).ok()?;
                        sources.push(source);
                    }
                }
                _ => {}
            }
        }
        if plan.is_continued(index) {
            budget.spend(KEEPING_WORK * bytes_of(&known)).ok()?;
            passed_on.insert(index, (known, knows_all));
        }
    }
    Some(sources)
}

/// What follows each `$`, whether or not it is quoted. `None` stands for anything but a plain name.
fn variables_in(word: &str) -> impl Iterator<Item = Option<&str>> {
    word.split('$').skip(1).map(|rest| {
        let mut names = rest.trim_start_matches('{').split(|it: char| !is_in_name(it));
        names.next().filter(|name| name.starts_with(|it: char| !it.is_ascii_digit()))
    })
}

fn is_in_name(character: char) -> bool {
    character.is_ascii_digit() || character.is_alphabetic() || character == '_'
}

/// The paths of a directory that the sources name, or that symlinks among those lead to. The Python
/// client's `_builds` does the same.
pub struct Named {
    sources: ContextFilter,
    /// These are sent without what is in them.
    on_the_way: BTreeSet<PathBuf>,
    whole: BTreeSet<PathBuf>,
    links_followed: usize,
}

impl Named {
    pub fn find(top: &Path, sources: ContextFilter) -> io::Result<Self> {
        let (on_the_way, whole) = Default::default();
        let mut named = Self { sources, on_the_way, whole, links_followed: 0 };
        // Each directory has the path by which a source names it, and the one with no symlink.
        let mut unread = vec![(PathBuf::new(), PathBuf::new())];
        while let Some((written, real)) = unread.pop() {
            for entry in std::fs::read_dir(top.join(&real))? {
                let name = entry?.file_name();
                let written = written.join(&name);
                if !named.sources.names(written.as_os_str().as_bytes()) {
                    continue;
                }
                let real = named.follow(top, real.clone(), name.into())?;
                if named.sources.keeps(written.as_os_str().as_bytes()) {
                    named.whole.insert(real.clone());
                }
                unread.extend(top.join(&real).is_dir().then_some((written, real)));
            }
        }
        Ok(named)
    }

    pub fn sends(&self, path: &[u8]) -> bool {
        let path = Path::new(std::ffi::OsStr::from_bytes(path));
        self.on_the_way.contains(path) || path.ancestors().any(|it| self.whole.contains(it))
    }

    /// Where `rest` leads from the directory `at`, if `top` is the root.
    fn follow(&mut self, top: &Path, mut at: PathBuf, mut rest: PathBuf) -> io::Result<PathBuf> {
        loop {
            let mut parts = rest.components();
            match parts.next() {
                None => return Ok(at),
                Some(Component::RootDir) => at.clear(),
                Some(Component::ParentDir) => _ = at.pop(),
                Some(Component::Normal(name)) => at.push(name),
                Some(_) => {}
            }
            rest = parts.as_path().into();
            self.on_the_way.insert(at.clone());
            if at.file_name().is_some() && top.join(&at).is_symlink() {
                self.links_followed += 1;
                if self.links_followed > LINKS_MAX {
                    return Err(io::Error::other("the sources lead through too many symlinks"));
                }
                rest = top.join(&at).read_link()?.join(rest);
                at.pop();
            }
        }
    }
}
