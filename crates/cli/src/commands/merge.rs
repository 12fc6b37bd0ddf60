//! `merge`.

use std::collections::HashSet;
use std::path::Path;

use forklog_core::{Result, SessionId};
use forklog_protocol::api::{
    At, Conflict, Decision, Merge, MergeMany, MergePolicy, Merged, MergedMany, Preset, Rule,
};

use super::flags::Key;
use crate::context::Context;
use crate::report::{EXIT_CONFLICTS, Report, note};

#[derive(clap::Args)]
#[command(after_help = "Globs are as in .gitignore, and may be repeated. Conflicts exit with 4.")]
pub struct MergeArgs {
    /// The sources, in order. With no position a holder syncs first; S@saved does not wait for that. A lease stands for its session, and is fenced if it lost writes
    #[arg(value_name = "S[@P]", required = true)]
    from: Vec<At>,
    /// The target, which must not be mounted
    #[arg(long, value_name = "T")]
    into: SessionId,
    /// Report what would happen, and change nothing
    #[arg(long)]
    dry_run: bool,
    /// The target keeps its own, whatever the source did
    #[arg(long, value_name = "GLOB")]
    exclude: Vec<String>,
    /// The target wins a conflict
    #[arg(long, value_name = "GLOB")]
    keep_target: Vec<String>,
    /// The source wins a conflict
    #[arg(long, value_name = "GLOB")]
    take_source: Vec<String>,
    /// Merge text files line by line, as git does
    #[arg(long)]
    lines: bool,
    /// Rules that let two agents' work on one git repository merge
    #[arg(long, value_parser = ["code"])]
    preset: Option<String>,
    #[command(flatten)]
    key: Key,
}

impl MergeArgs {
    pub async fn run(self, cx: &Context) -> Result<Report> {
        let Self { from, into, dry_run, exclude, keep_target, take_source, lines, .. } = self;
        let preset = self.preset.map(|_| Preset::Code);
        let policy = MergePolicy { exclude, keep_target, take_source, lines, preset };
        let client = cx.client()?;
        let &[only] = &from[..] else {
            let call = |key| MergeMany { from: from.clone(), into, policy, dry_run, key };
            let merged = self.key.with(async |key| client.call_merging_many(&call(key)).await);
            return Ok(report_many(cx, &from, into, &merged.await?));
        };
        let call = |key| Merge { from: only, into, policy, dry_run, key };
        let merged = self.key.with(async |key| client.call_merging(&call(key)).await).await?;

        if !cx.json {
            note_decisions("", &merged);
            match merged.conflicts.len() {
                0 if dry_run => note("no conflicts; this was a dry run, so nothing changed"),
                0 => {}
                1 => note("1 conflict; nothing changed"),
                count => note(format_args!("{count} conflicts; nothing changed")),
            }
        }
        Ok(match merged.conflicts.as_slice() {
            [] => Report::new(&merged, format!("{into}@{}", merged.position)),
            some => Report::lines(&merged, some.iter().map(describe)).with_exit(EXIT_CONFLICTS),
        })
    }
}

fn report_many(cx: &Context, from: &[At], into: SessionId, all: &MergedMany) -> Report {
    let mut conflicts = Vec::new();
    for (source, merged) in from.iter().zip(&all.merges) {
        if !cx.json {
            note_decisions(&format!("{source}: "), merged);
        }
        conflicts.extend(merged.conflicts.iter().map(|it| format!("{source}: {}", describe(it))));
    }
    let (result, count) = (format!("{into}@{}", all.position), from.len());
    if !cx.json && !all.applied {
        let clean = all.merges.iter().filter(|it| it.conflicts.is_empty()).count();
        match all.merges.iter().any(|it| it.applied) {
            true => note(format_args!(
                "merged {clean} of {count} sources as {result}; the others conflict"
            )),
            false => note(format_args!("{clean} of {count} sources would merge; nothing changed")),
        }
    }
    match conflicts.is_empty() {
        true => Report::new(all, result),
        false => Report::lines(all, conflicts.iter()).with_exit(EXIT_CONFLICTS),
    }
}

fn note_decisions(prefix: &str, merged: &Merged) {
    // A build leaves thousands of files behind, and the notes sum those up.
    let summed_up = HashSet::<&str>::from_iter(merged.left_behind.iter().map(|it| &*it.path));
    for Decision { path, rule } in &merged.decided {
        let mut above = Path::new(&path.path).ancestors().filter_map(Path::to_str);
        let is_moot = *rule == Rule::Exclude && !merged.conflicts.is_empty();
        if !is_moot && !above.any(|it| summed_up.contains(it)) {
            note(format_args!("{prefix}{rule}: {path}"));
        }
    }
    merged.notes.iter().for_each(|line| note(format_args!("{prefix}{line}")));
}

fn describe(conflict: &Conflict) -> String {
    let sides = [("source", &conflict.renamed_in_source), ("target", &conflict.renamed_in_target)];
    let renames = sides
        .iter()
        .flat_map(|(side, names)| names.iter().map(move |name| format!(" ({name} in the {side})")));
    format!("{}: {}{}", conflict.kind, conflict.path, renames.collect::<String>())
}
