//! `RUN`: a session of the parent, a command in its container, and a base of what that leaves.

use std::collections::VecDeque;

use forklog_client::Client;
use forklog_core::{Error, LeaseId, Result};
use forklog_protocol::api::{At, Base64, BuildEventKind, Exec, ExecOutcome, Saved, When};
use forklog_server::{BaseFiles, StepName};
use serde::Serialize;

use super::sessions::{Session, TTL};
use crate::builder::Builder;
use crate::dockerfile::Variables;

/// A command gets these arguments with no `ARG`. As in BuildKit, they are no part of its step's key.
const PROXIES: [&str; 5] = ["http_proxy", "https_proxy", "ftp_proxy", "no_proxy", "all_proxy"];
/// How much of a failed command's output its error has.
const TAIL_BYTES: usize = 4 << 10;
const TAIL_LINES: usize = 30;

#[derive(Default, Serialize)]
pub struct Run {
    pub command: Vec<String>,
    pub env: Variables,
    /// What to put at [`Self::SCRIPT_PATH`] first.
    pub script: Option<String>,
    /// Whether it runs as root in `/`, whatever the image says.
    pub is_roots: bool,
}

impl Run {
    /// Nothing in `/dev` is saved.
    pub const SCRIPT_PATH: &str = "/dev/here-document";

    /// A shell's script of forklog's own.
    pub fn as_root(script: &str, arguments: &[&str], env: Variables) -> Self {
        let words = ["/bin/sh", "-c", script, "sh"].into_iter().chain(arguments.iter().copied());
        Self { command: words.map(str::to_owned).collect(), env, script: None, is_roots: true }
    }

    pub async fn perform(
        &self,
        builder: &Builder<'_>,
        parent: &BaseFiles,
        name: &StepName,
    ) -> Result<BaseFiles> {
        let session = Session::create(builder, parent).await?;
        let (draft, Saved { position, .. }) = tokio::try_join!(
            builder.bases.begin(Vec::new()),
            self.run_and_save(builder, &session)
        )?;
        let at = At { session: session.id, when: When::Exactly(position) };
        builder.bases.commit_step(draft, at, name).await
    }

    async fn run_and_save(&self, builder: &Builder<'_>, session: &Session<'_>) -> Result<Saved> {
        let lease = session.mount().await?;
        let work = async {
            if let Some(script) = &self.script {
                let write = r#"cat > "$1" && chmod 755 "$1""#;
                let write = Self::as_root(write, &[Self::SCRIPT_PATH], Variables::new());
                write.execute(builder, lease, Some(script)).await?;
            }
            self.execute(builder, lease, None).await?;
            // It ends the command's background processes before it saves.
            builder.client.pause(lease).await
        };
        // The pause would end the renewals too, so only the work can tell how the lease has ended.
        let renew = async {
            builder.client.keep_alive(lease, TTL).await;
            std::future::pending().await
        };
        tokio::select! {
            saved = work => saved,
            never = renew => never,
        }
    }

    async fn execute(
        &self,
        builder: &Builder<'_>,
        lease: LeaseId,
        input: Option<&str>,
    ) -> Result<()> {
        let exec = Exec {
            cwd: self.is_roots.then(|| "/".into()),
            user: self.is_roots.then(|| "0:0".into()),
            env: proxies(&builder.call.args).chain(self.env.clone()).collect(),
            // A step may make the directory of a `VOLUME` itself, so it must not find one.
            no_services: true,
            kills_daemons: true,
            stdin_base64: input.map(|it| Base64::new(it.as_bytes())),
            ..Client::exec_call(lease, self.command.clone())
        };
        let mut command = builder.client.start(&exec).await?;
        builder.go_on();
        let (mut stdout, mut stderr, mut tail) = (Vec::new(), Vec::new(), VecDeque::new());
        loop {
            let progress = command.next().await?;
            let text = decode(progress.stdout.bytes, &mut stdout)
                + &decode(progress.stderr.bytes, &mut stderr);
            tail.extend(text.bytes());
            tail.drain(..tail.len().saturating_sub(TAIL_BYTES));
            if !text.is_empty() {
                builder.tell(BuildEventKind::Output, text);
            }
            if let Some(outcome) = progress.outcome {
                return judge(outcome, &String::from_utf8_lossy(tail.make_contiguous()));
            }
        }
    }
}

/// Each is set in both cases, since programs differ in which they read.
fn proxies(given: &Variables) -> impl Iterator<Item = (String, String)> {
    let names = PROXIES.into_iter().flat_map(|name| [name.to_owned(), name.to_uppercase()]);
    names.filter_map(|name| {
        let in_any_case = || Some(given.iter().find(|(it, _)| it.eq_ignore_ascii_case(&name))?.1);
        let value = given.get(&name).or_else(in_any_case)?;
        Some((name, value.clone()))
    })
}

/// A piece may end within a character, whose start then waits in `unfinished`.
fn decode(new: Vec<u8>, unfinished: &mut Vec<u8>) -> String {
    let mut bytes = [std::mem::take(unfinished), new].concat();
    let end = bytes.utf8_chunks().last().map_or(0, |chunk| chunk.invalid().len());
    *unfinished = bytes.split_off(bytes.len() - end);
    String::from_utf8_lossy(&bytes).into()
}

fn judge(outcome: ExecOutcome, output: &str) -> Result<()> {
    let error = Error::invalid(match outcome {
        ExecOutcome { exit: Some(0), .. } => return Ok(()),
        ExecOutcome { out_of_memory: true, .. } => "the command ran out of memory".into(),
        ExecOutcome { exit: Some(status), .. } => format!("the command exited with {status}"),
        ExecOutcome { exit: None, .. } => "the command ran out of time".into(),
    });
    let lines = Vec::from_iter(output.lines());
    let hint = lines[lines.len().saturating_sub(TAIL_LINES)..].join("\n");
    Err(if hint.is_empty() {
        error
    } else {
        error.with_hint(format!("its last output was:\n{hint}"))
    })
}
