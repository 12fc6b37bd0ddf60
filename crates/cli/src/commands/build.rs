//! `build`, `build-cache`, and the flags with which `commit` does part of a Dockerfile's work.

use std::collections::BTreeMap;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use forklog_build::{ContextFilter, Named};
use forklog_client::{Client, Import, delete_each, fresh_key, stopped_after};
use forklog_core::{Error, ErrorKind, Result};
use forklog_protocol::api::{Build, BuildEvent, BuildEventKind, Built, CachedStep, DeleteBase};
use forklog_protocol::api::{Deleted, ImageChanges, ListBuildCache, Login, PlanBuild};
use forklog_protocol::api::{Pull, ShowBase};
use forklog_registry::docker_login;
use serde_json::json;

use super::flags::{LimitFlags, pair};
use crate::context::Context;
use crate::progress::{progress_bar, show_progress};
use crate::report::{Report, date, note, table};
use crate::signals::Signals;

/// A longer line of a command's output is shown in parts.
const LINE_BYTES_MAX: usize = 4 << 10;

#[derive(clap::Args)]
#[command(
    after_help = "FROM takes the name of a base, and otherwise pulls. Each RUN is a command \
    in a container on the cluster, so some host must have a --runtime."
)]
pub struct BuildArgs {
    /// The context: the directory that COPY and ADD read
    dir: PathBuf,
    /// The Dockerfile [default: DIR/Dockerfile]
    #[arg(short, long, value_name = "FILE")]
    file: Option<PathBuf>,
    /// A name for the base, which is taken from one that an earlier build made
    #[arg(long, value_name = "N", required_unless_present = "dry_run")]
    name: Option<String>,
    /// A value for an ARG; may be repeated. With K alone, it is this environment's
    #[arg(long, value_name = "K=V", value_parser = argument)]
    build_arg: Vec<(String, Option<String>)>,
    /// The stage to build [default: the last]
    #[arg(long, value_name = "STAGE")]
    target: Option<String>,
    /// The platform of each FROM that names none, such as linux/arm64
    #[arg(long, value_name = "P")]
    platform: Option<String>,
    /// Take every step afresh
    #[arg(long)]
    no_cache: bool,
    /// Only check the Dockerfile and its .dockerignore, and list the steps
    #[arg(long)]
    dry_run: bool,
    /// Refresh git's index in the result and in pulled images, as `pull --refresh-git-index` does
    #[arg(long)]
    refresh_git_index: bool,
    #[command(flatten)]
    limits: LimitFlags,
}

fn argument(text: &str) -> Result<(String, Option<String>), &'static str> {
    match pair(text) {
        Err(_) if !text.contains('=') => Ok((text.into(), std::env::var(text).ok())),
        given => given.map(|(name, value)| (name, Some(value))),
    }
}

impl BuildArgs {
    pub async fn run(self, cx: &Context) -> Result<Report> {
        let (mut asked, client) = (self.read_files()?, cx.client()?);
        let mut plan = client.call(&asked).await?;
        let Some(name) = self.name.clone().filter(|_| !self.dry_run) else {
            return Ok(Report::lines(&plan, &plan.instructions));
        };
        let mut logins = BTreeMap::new();
        for image in plan.images.clone() {
            logins.extend(login_for(&client, &image).await?.map(|login| (image, login)));
        }
        for image in &plan.needs_env {
            // The build tells of any failure here, with its line.
            let env = self.env_of(&client, image, logins.get(image)).await;
            asked.image_env.extend(env.map(|env| (image.clone(), env)));
        }
        if !asked.image_env.is_empty() {
            plan = client.call(&asked).await?;
        }
        let mut context = None;
        if let Some(rules) = plan.context {
            let bar = progress_bar("sending the context {wide_bar} {bytes}/{total_bytes} {msg}");
            let filter = ContextFilter::new(&rules)?;
            let sources = plan.sources.map(|rules| ContextFilter::new(&rules)).transpose()?;
            // What cannot be read here may be ignored, and the import reports it if it is not.
            let named = sources.and_then(|sources| Named::find(&self.dir, sources).ok());
            let import = Import {
                verbatim: Some(Arc::new(move |path, is_directory| {
                    filter.sends(path, is_directory)
                        && named.as_ref().is_none_or(|it| it.sends(path))
                })),
                // The steps store it all again, and damage to another base must not stop them.
                no_share: true,
                progress: show_progress(&bar),
                ..Import::default()
            };
            context = Some(client.import(&self.dir, import).await?.to_string());
        }
        let PlanBuild { dockerfile, dockerignore, args, target, platform, image_env } = asked;
        let build = Build {
            key: fresh_key(),
            dockerfile,
            name,
            more_names: Vec::new(),
            context: context.clone(),
            temporary_context: true,
            dockerignore,
            args,
            target,
            platform,
            image_env,
            no_cache: self.no_cache,
            limits: self.limits.into(),
            logins,
            refresh_git_index: self.refresh_git_index,
            after: Some(String::new()),
            cancel: false,
        };
        let built = follow(&client, build).await;
        if let Some(base) = context
            && let Err(error) = client.call(&DeleteBase::of(&base)).await
        {
            note(format_args!("warning: the context is still stored, as base {base}: {error}"));
        }
        built.map(|built| Report::new(&built, built.base))
    }

    /// The variables of an image, which is pulled if the cluster lacks it.
    async fn env_of(
        &self,
        client: &Client,
        image: &str,
        login: Option<&Login>,
    ) -> Option<Vec<String>> {
        let show = ShowBase { base: image.into() };
        let mut shown = client.call(&show).await;
        if shown.as_ref().is_err_and(|error| error.kind == ErrorKind::NotFound) {
            let pull = Pull {
                reference: image.into(),
                name: Some(image.into()),
                platform: None,
                refresh_git_index: self.refresh_git_index,
                no_share: false,
                spares_name: true,
                login: login.cloned(),
            };
            client.call_long(&pull).await.ok()?;
            shown = client.call(&show).await;
        }
        Some(shown.ok()?.image?.env)
    }

    fn read_files(&self) -> Result<PlanBuild> {
        if !self.dir.is_dir() {
            return Err(Error::not_found(format!("there is no directory {:?}", self.dir)));
        }
        let file = self.file.clone().unwrap_or_else(|| self.dir.join("Dockerfile"));
        let missing =
            || Error::not_found(format!("there is no {file:?}")).with_hint("-f names another");
        let dockerignore = match read_if_there(&file.with_added_extension("dockerignore"))? {
            None => read_if_there(&self.dir.join(".dockerignore"))?,
            own => own,
        };
        let given = self.build_arg.iter().cloned();
        Ok(PlanBuild {
            dockerfile: read_if_there(&file)?.ok_or_else(missing)?,
            dockerignore: Some(dockerignore.unwrap_or_default()),
            args: given.filter_map(|(name, value)| Some((name, value?))).collect(),
            target: self.target.clone(),
            platform: self.platform.clone(),
            image_env: BTreeMap::new(),
        })
    }
}

async fn login_for(client: &Client, image: &str) -> Result<Option<Login>> {
    // What is no reference can only be a base's name.
    let Ok(reference) = image.parse() else { return Ok(None) };
    match docker_login(&reference).await {
        // An image that the cluster has is not pulled, and so needs no login.
        Err(unreadable) => match client.call(&ShowBase { base: image.into() }).await {
            Err(error) if error.kind == ErrorKind::NotFound => Err(unreadable),
            shown => shown.map(|_| None),
        },
        found => found,
    }
}

/// What is not UTF-8 becomes a zero byte. The server lets that pass in a comment, and refuses any
/// other with its line.
fn text_of(bytes: &[u8]) -> String {
    let parts = bytes.utf8_chunks();
    parts.flat_map(|it| [it.valid(), if it.invalid().is_empty() { "" } else { "\0" }]).collect()
}

fn read_if_there(path: &Path) -> Result<Option<String>> {
    match std::fs::read(path) {
        Ok(bytes) => Ok(Some(text_of(&bytes))),
        Err(cause) if cause.kind() == io::ErrorKind::NotFound => Ok(None),
        Err(cause) => Err(Error::invalid(format!("cannot read {path:?}: {cause}"))),
    }
}

/// Shows the build's progress until it ends. A first signal cancels it, and a second stops waiting.
async fn follow(client: &Client, mut build: Build) -> Result<Built> {
    let (mut signals, mut line, mut may_be_named) = (Signals::catch()?, String::new(), false);
    loop {
        let progress = match signals.unless_stopped(client.call_long(&build)).await {
            Some(Err(error)) if error.kind == ErrorKind::Denied && may_be_named => {
                return Err(Error::unavailable(format!(
                    "the build may have given its name: {error}"
                )));
            }
            Some(progress) => progress?,
            None if std::mem::replace(&mut build.cancel, true) => {
                return Err(Error::interrupted("the build ends by itself within a minute"));
            }
            None => continue,
        };
        may_be_named |= progress.naming;
        for event in progress.events {
            show(event, &mut line);
        }
        match progress.built {
            Some(built) => return Ok(built),
            None => build.after = Some(progress.next),
        }
    }
}

/// `line` has the output since the last line break.
fn show(BuildEvent { step, steps, kind, text }: BuildEvent, line: &mut String) {
    let end_line = |line: &mut String| {
        // A progress bar draws itself again after each carriage return.
        let last = line.trim_end().rsplit('\r').next().unwrap_or_default();
        note(format_args!("  {}", last.replace('\t', "    ")));
        line.clear();
    };
    if kind != BuildEventKind::Output && !line.is_empty() {
        end_line(line);
    }
    match kind {
        BuildEventKind::Started => note(format_args!("[{step}/{steps}] {text}")),
        BuildEventKind::Note => note(format_args!("  ({text})")),
        BuildEventKind::Cached => note("  (cached)"),
        BuildEventKind::Done => {}
        BuildEventKind::Output => {
            for part in text.split_inclusive('\n') {
                *line += part;
                if line.ends_with('\n') || line.len() > LINE_BYTES_MAX {
                    end_line(line);
                }
            }
        }
    }
}

#[derive(clap::Args)]
pub struct ImageFlags {
    /// A variable to add to the image's; may be repeated
    #[arg(long, value_name = "K=V", value_parser = pair)]
    env: Vec<(String, String)>,
    /// The directory in which its commands start
    #[arg(long, value_name = "D")]
    workdir: Option<String>,
    /// The user of its commands
    #[arg(long, value_name = "USER[:GROUP]")]
    user: Option<String>,
    /// As in a Dockerfile: a JSON list of words, or a command for /bin/sh. It drops the image's CMD
    #[arg(long, value_name = "COMMAND")]
    entrypoint: Option<String>,
}

impl From<ImageFlags> for ImageChanges {
    fn from(ImageFlags { env, workdir, user, entrypoint }: ImageFlags) -> Self {
        let entrypoint = entrypoint.map(|text| match serde_json::from_str(&text) {
            Ok(words) => words,
            Err(_) if text.is_empty() => Vec::new(),
            Err(_) => vec!["/bin/sh".into(), "-c".into(), text],
        });
        Self { env: env.into_iter().collect(), workdir, user, entrypoint }
    }
}

#[derive(clap::Args)]
pub struct CacheArgs {
    /// Delete the steps that would be listed, except those that have sessions. The bases that builds have named stay whole
    #[arg(long)]
    free: bool,
    /// Only the steps that were taken longer ago than this, such as 30d
    #[arg(long, value_name = "DURATION", value_parser = forklog_core::parse_duration)]
    older_than: Option<Duration>,
}

impl CacheArgs {
    pub async fn run(self, cx: &Context) -> Result<Report> {
        let (client, mut steps, mut list) = (cx.client()?, Vec::new(), ListBuildCache::default());
        loop {
            let page = client.call(&list).await?;
            steps.extend(page.steps);
            list.after = page.next;
            if list.after.is_none() {
                break;
            }
        }
        if let Some(age) = self.older_than {
            let latest = UNIX_EPOCH.elapsed().unwrap_or_default().saturating_sub(age);
            steps.retain(|step| step.created < latest.as_secs() as i64);
        }
        if !self.free {
            let row =
                |it: &CachedStep| [it.base.to_string(), date(it.created), it.instruction.clone()];
            let text = table(["BASE", "CREATED", "INSTRUCTION"], steps.iter().map(row));
            return Ok(Report::new(&json!({ "steps": steps }), text));
        }
        let delete = async |step: &CachedStep| {
            let base = step.base.to_string();
            match client.call(&DeleteBase::of(&base)).await {
                Err(error) if error.kind == ErrorKind::Held => {
                    note(format_args!("kept a step: {}", error.message));
                    Ok(None)
                }
                answer => answer.map(|_| Some(base)),
            }
        };
        let mut answers = Vec::new();
        let outcome = delete_each(&steps, delete, &mut answers).await;
        let deleted = Vec::from_iter(answers.into_iter().flatten());
        outcome.map_err(|error| stopped_after(deleted.len(), error))?;
        Ok(Report::lines(&Deleted { deleted: deleted.clone() }, deleted))
    }
}
