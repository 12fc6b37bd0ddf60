//! Takes the steps of one build in order, each from the cache if it can.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use forklog_client::{Client, fresh_key};
use forklog_core::{BaseId, Error, ErrorKind, Result};
use forklog_protocol::api::{Build, BuildEvent, BuildEventKind, Built, BuiltStep, PlanBuild, Pull};
use forklog_server::{BaseFiles, BuildBases, StepName};
use forklog_tree::{ImageSettings, Tree, native_architecture, runs_on};
use parking_lot::Mutex;

use crate::cache::StepTurns;
use crate::dockerfile::{Place, Written};
use crate::plan::{Inputs, Origin, Plan};
use crate::progress::Progress;
use crate::steps::{Action, Context, Scope, Sessions};
use crate::{Digest, at_line, digest_of};

/// Raise it with any change to what a step leaves, so that no earlier result is used.
const CACHE_VERSION: u32 = 2;
/// A step that keeps losing its host may be what kills them.
const TRIES: u32 = 4;

pub struct Builder<'a> {
    pub call: &'a Build,
    pub bases: &'a BuildBases,
    pub client: &'a Client,
    pub sessions: Sessions,
    turns: &'a StepTurns,
    progress: &'a Progress,
    step: AtomicU32,
    steps: AtomicU32,
    /// Nothing holds these bases, so anyone may delete one under the build.
    used: Mutex<BTreeSet<BaseId>>,
    /// The bases to delete when the build ends.
    temporary: Mutex<Vec<String>>,
}

/// A base, and whether it was there already.
type Found = (BaseFiles, bool);

/// What the stages so far have made.
#[derive(Default)]
struct Done {
    stages: BTreeMap<usize, (BaseFiles, Scope)>,
    steps: Vec<BuiltStep>,
}

impl<'a> Builder<'a> {
    pub fn new(
        id: Digest,
        call: &'a Build,
        bases: &'a BuildBases,
        client: &'a Client,
        turns: &'a StepTurns,
        progress: &'a Progress,
    ) -> Self {
        Self {
            call,
            bases,
            client,
            sessions: Sessions::of_build(id),
            turns,
            progress,
            step: 0.into(),
            steps: 0.into(),
            used: Mutex::default(),
            temporary: Mutex::default(),
        }
    }

    pub async fn build(&self) -> Result<Built> {
        let Build { dockerfile, args, target, platform, .. } = self.call.clone();
        let plan =
            Plan::new(&PlanBuild { dockerfile, dockerignore: None, args, target, platform })?;
        self.steps.store(plan.places().count() as u32, Relaxed);
        self.call.limits.check()?;
        self.bases.check_name(&self.call.name).await?;
        let mut tries = 1..TRIES;
        loop {
            match self.build_once(&plan).await {
                Err(_) if self.has_lost_a_base().await? && tries.next().is_some() => {
                    self.tell(BuildEventKind::Note, "starting again, since a step has been freed");
                }
                outcome => return outcome,
            }
        }
    }

    /// Deletes the build's sessions, and gives the bases that were made only on the way.
    pub async fn clean_up(&self, is_last_run: bool) -> Vec<String> {
        self.sessions.delete_all(self.client, is_last_run).await;
        std::mem::take(&mut self.temporary.lock())
    }

    pub fn discard_later(&self, bases: impl IntoIterator<Item: ToString>) {
        self.temporary.lock().extend(bases.into_iter().map(|base| base.to_string()));
    }

    pub fn tell(&self, kind: BuildEventKind, text: impl Into<String>) {
        let (step, steps) = (self.step.load(Relaxed), self.steps.load(Relaxed));
        self.progress.add(BuildEvent { step, steps, kind, text: text.into() });
    }

    async fn has_lost_a_base(&self) -> Result<bool> {
        let used = std::mem::take(&mut *self.used.lock());
        for base in used {
            if self.bases.open(&base.to_string()).await?.is_none() {
                return Ok(true);
            }
        }
        Ok(false)
    }

    async fn build_once(&self, plan: &Plan) -> Result<Built> {
        let context = match plan.first_use_of_context() {
            Some(line) => Some(Context::open(self).await.map_err(|error| at_line(line, error))?),
            None => None,
        };
        let mut done = Done::default();
        for (&index, inputs) in &plan.stages {
            let (stage, Done { stages, steps }) = (&plan.file.stages[index], &mut done);
            let start = self.first_base(inputs, stages, &stage.from.place);
            let mut base = self.reported(&stage.from.place, steps, start).await?;
            let mut scope = match inputs.from {
                Origin::Stage(earlier) => stages[&earlier].1.for_next_stage(),
                _ => Scope::of_image(settings_of(&base).await?, plan.file.escape),
            };
            for Written { place, what } in &stage.steps {
                let was_cached = steps.last().is_some_and(|step| step.cached);
                let step = async {
                    let source = match inputs.copies.get(&place.line) {
                        Some(origin) => Some(self.find(origin, inputs, stages, place).await?.0),
                        None => None,
                    };
                    match scope.apply(what, source, &self.call.args, &plan.globals)? {
                        Some(action) => {
                            self.take(Some(&base), &action, context.as_ref(), place).await
                        }
                        None => Ok((base.clone(), was_cached)),
                    }
                };
                base = self.reported(place, steps, step).await?;
            }
            stages.insert(index, (base, scope));
        }
        let (_, (last, _)) = done.stages.pop_last().expect("the target is among them");
        Ok(Built { base: self.bases.name(&last, &self.call.name).await?, steps: done.steps })
    }

    async fn reported(
        &self,
        place: &Place,
        steps: &mut Vec<BuiltStep>,
        step: impl Future<Output = Result<Found>>,
    ) -> Result<BaseFiles> {
        self.step.store(steps.len() as u32 + 1, Relaxed);
        self.tell(BuildEventKind::Started, &place.text);
        let (base, cached) = step.await.map_err(|error| {
            at_line(place.line, Error { message: format!("{}: {error}", place.text), ..error })
        })?;
        self.tell(if cached { BuildEventKind::Cached } else { BuildEventKind::Done }, "");
        steps.push(BuiltStep { instruction: place.text.clone(), cached });
        self.used.lock().insert(base.id);
        Ok(base)
    }

    async fn first_base(
        &self,
        inputs: &Inputs,
        stages: &BTreeMap<usize, (BaseFiles, Scope)>,
        place: &Place,
    ) -> Result<Found> {
        let found = self.find(&inputs.from, inputs, stages, place).await?;
        let ImageSettings { details, extras, .. } = settings_of(&found.0).await?;
        match (details.architecture, &inputs.architecture) {
            _ if extras.has_triggers => {
                Err(Error::invalid("the image has ONBUILD instructions, which are not supported"))
            }
            (Some(own), Some(asked))
                if !runs_on(&own, asked) && matches!(inputs.from, Origin::Image(_)) =>
            {
                Err(Error::invalid(format!("the image is for {own}, and not for {asked}")))
            }
            _ if matches!(inputs.from, Origin::Image(_)) => self.renumbered(found, place).await,
            _ => Ok(found),
        }
    }

    /// An image that 0.6.0 built, or that was committed from one, may repeat inode numbers.
    async fn renumbered(&self, image: Found, place: &Place) -> Result<Found> {
        let job = self.bases.work().reserve_shared(Tree::FIRST_REACH_BYTES).await?;
        if image.0.tree.repeated_numbers(&job).await?.is_empty() {
            return Ok(image);
        }
        drop(job);
        self.take(Some(&image.0), &Action::Renumber, None, place).await
    }

    async fn find(
        &self,
        origin: &Origin,
        inputs: &Inputs,
        stages: &BTreeMap<usize, (BaseFiles, Scope)>,
        place: &Place,
    ) -> Result<Found> {
        let architecture = inputs.architecture.as_deref();
        match origin {
            Origin::Stage(earlier) => Ok((stages[earlier].0.clone(), true)),
            Origin::Image(image) => self.find_or_pull(image, architecture).await,
            Origin::Scratch => {
                let mut settings = ImageSettings::default();
                settings.details.architecture =
                    Some(architecture.unwrap_or(native_architecture()).into());
                self.take(None, &Action::set(&settings, false), None, place).await
            }
        }
    }

    async fn find_or_pull(&self, image: &str, architecture: Option<&str>) -> Result<Found> {
        let (mut name, mut known) = (image.to_owned(), self.bases.open(image).await?);
        let usual = match &known {
            Some(base) => base.tree.architecture().await?,
            None => Some(native_architecture().into()),
        };
        // Other users of the plain name must not get another platform's image.
        if let Some(other) =
            architecture.filter(|asked| usual.is_some_and(|it| !runs_on(&it, asked)))
        {
            name = format!("{image}#{other}");
            known = self.bases.open(&name).await?;
        }
        if let Some(base) = known {
            return Ok((base, true));
        }
        self.tell(BuildEventKind::Note, format!("pulling {image}"));
        let pull = Pull {
            reference: image.into(),
            name: Some(name),
            platform: architecture.map(|it| format!("linux/{it}")),
            refresh_git_index: self.call.refresh_git_index,
            no_share: false,
            login: self.call.logins.get(image).cloned(),
        };
        let pulled = self.client.call_long(&pull).await?.base.to_string();
        let deleted = || Error::unavailable(format!("base {pulled} has just been deleted"));
        Ok((self.bases.open(&pulled).await?.ok_or_else(deleted)?, false))
    }

    async fn take(
        &self,
        parent: Option<&BaseFiles>,
        action: &Action,
        context: Option<&Context>,
        place: &Place,
    ) -> Result<Found> {
        let (limits, files) = (&self.call.limits, action.digest_of_files(self, context).await?);
        let container = action.may_run().then_some((&limits.network, &limits.architecture));
        let (namespace, parent_id) = (self.bases.namespace, parent.map(|base| base.id));
        let key = digest_of(&(CACHE_VERSION, namespace, parent_id, action, files, container));
        let cached = async || match self.call.no_cache {
            true => Ok(None),
            false => self.bases.find_step(key).await,
        };
        if let Some(base) = cached().await? {
            return Ok((base, true));
        }
        let turn = self.turns.wait(key, limits).await?;
        if let Some(base) = cached().await? {
            return Ok((base, true));
        }
        let (name, mut tries) = (StepName { key, instruction: place.text.clone() }, 1..TRIES);
        loop {
            let error = match action.perform(self, parent, context, &name).await {
                Ok(base) => return Ok((base, false)),
                Err(error) => error,
            };
            use ErrorKind::{Fenced, Held, Interrupted, Invalid, Unavailable};
            match error.kind {
                Fenced | Held | Interrupted | Unavailable if tries.next().is_some() => {
                    self.tell(BuildEventKind::Note, format!("repeating the step, since {error}"));
                }
                Fenced | Held | Interrupted | Unavailable => {
                    return Err(Error::unavailable(format!(
                        "it was cut short {TRIES} times: {error}"
                    )));
                }
                Invalid => {
                    turn.fail(&error, limits);
                    return Err(error);
                }
                _ => return Err(error),
            }
        }
    }

    /// Names a base that is made on the way to a step's own. No later build finds it.
    pub fn unique_name(&self, step: &StepName) -> StepName {
        StepName { key: digest_of(&fresh_key()), instruction: step.instruction.clone() }
    }
}

async fn settings_of(base: &BaseFiles) -> Result<ImageSettings> {
    base.tree.image_settings().await?.ok_or_else(|| {
        Error::invalid(format!("base {} is a directory, and not an image", base.id))
            .with_hint("COPY --from can read it")
    })
}
