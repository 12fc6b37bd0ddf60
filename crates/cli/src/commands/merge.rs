//! `merge`.

use std::collections::HashSet;
use std::path::Path;

use forklog_core::{Result, SessionId};
use forklog_protocol::api::{At, Conflict, Decision, Merge, MergePolicy, Preset, Rule};

use super::flags::Key;
use crate::context::Context;
use crate::report::{EXIT_CONFLICTS, Report, note};

#[derive(clap::Args)]
#[command(after_help = "Globs are as in .gitignore, and may be repeated. Conflicts exit with 4.")]
pub struct MergeArgs {
    /// The source. With no position its holder syncs first; S@saved does not wait for that
    #[arg(value_name = "S[@P]")]
    from: At,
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
        let merge =
            async |key| client.call_merging(&Merge { from, into, policy, dry_run, key }).await;
        let merged = self.key.with(merge).await?;

        if !cx.json {
            // A build leaves thousands of files behind, and the notes sum those up.
            let summed_up =
                HashSet::<&str>::from_iter(merged.left_behind.iter().map(|it| &*it.path));
            for Decision { path, rule } in &merged.decided {
                let mut above = Path::new(&path.path).ancestors().filter_map(Path::to_str);
                let is_moot = *rule == Rule::Exclude && !merged.conflicts.is_empty();
                if !is_moot && !above.any(|it| summed_up.contains(it)) {
                    note(format_args!("{rule}: {path}"));
                }
            }
            merged.notes.iter().for_each(note);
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

fn describe(conflict: &Conflict) -> String {
    let sides = [("source", &conflict.renamed_in_source), ("target", &conflict.renamed_in_target)];
    let renames = sides
        .iter()
        .flat_map(|(side, names)| names.iter().map(move |name| format!(" ({name} in the {side})")));
    format!("{}: {}{}", conflict.kind, conflict.path, renames.collect::<String>())
}
