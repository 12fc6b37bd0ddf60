//! Takes the steps of one build in order, each from the cache if it can.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use forklog_client::{Client, fresh_key};
use forklog_core::{BaseId, Error, ErrorKind, Result};
use forklog_protocol::api::{Build, BuildEvent, BuildEventKind, Built, BuiltStep, DeleteBase};
use forklog_protocol::api::{Limits, PlanBuild, Pull};
use forklog_server::{BaseFiles, BuildBases, BuildId, BuildRecord, Made, StepName};
use forklog_tree::{ImageSettings, Tree, native_architecture, runs_on};
use parking_lot::Mutex;

use crate::cache::StepTurns;
use crate::dockerfile::{Budget, Place, Variables, Written};
use crate::plan::{Inputs, Origin, Plan, bytes_of};
use crate::platform::Platform;
use crate::progress::Progress;
use crate::steps::{Action, Context, Scope, Session, Sessions};
use crate::{Digest, at_line, digest_of};

/// Raise it with any change to what a step leaves, so that no earlier result is used.
const CACHE_VERSION: u32 = 6;
/// A step that keeps losing its host may be what kills them.
const TRIES: u32 = 4;
/// For the `ARG`s that all the stages together pass on to later ones.
const INHERITED_BYTES_MAX: usize = 1 << 20;
const MORE_NAMES_MAX: usize = 16;
const RETRY_PAUSE: Duration = Duration::from_secs(1);

pub struct Builder<'a> {
    id: BuildId,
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
    temporary: Mutex<Vec<BaseId>>,
    /// These two are as in the build's record.
    context: Mutex<Option<BaseId>>,
    images: Mutex<BTreeMap<Digest, BaseId>>,
    /// The call's, and the default network and runtime from when a step first depends on it.
    limits: Mutex<Limits>,
    has_used_cache: AtomicBool,
    may_use_cache: AtomicBool,
}

/// A base, and whether it was there already.
type Found = (BaseFiles, bool);

/// What the stages so far have made.
#[derive(Default)]
struct Done {
    /// Each with the `ARG`s that it passes on.
    stages: BTreeMap<usize, (BaseFiles, Variables)>,
    /// Whether each step was cached.
    steps: Vec<bool>,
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
            id: BuildId(bases.namespace, id),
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
            context: Mutex::default(),
            images: Mutex::default(),
            limits: call.limits.clone().into(),
            has_used_cache: false.into(),
            may_use_cache: (!call.no_cache).into(),
        }
    }

    /// A success is in the build's record. A failure is not, until it is given to [`Self::fail`].
    pub async fn build(&self) -> Result<Built> {
        let begin = || {
            self.bases.begin_build(
                self.id,
                self.call.context.as_deref(),
                self.call.temporary_context,
            )
        };
        let (record, was_begun) = self.persist(begin).await?;
        (*self.context.lock(), *self.images.lock()) = (record.context, record.images);
        if was_begun {
            self.sessions.sweep(self).await;
        }
        match record.outcome {
            Some(first) => self.described(first?),
            None => self.described(self.make(&self.plan()?).await?),
        }
    }

    /// Gives the build's outcome, which is a success if the name was given just before `failure`.
    pub async fn fail(&self, failure: Error) -> Result<Built> {
        let before = self.persist(|| self.bases.fail_build(self.id, &failure)).await?;
        *self.context.lock() = before.context;
        self.described(before.outcome.unwrap_or(Err(failure))?)
    }

    /// As [`Self::fail`], with nobody to tell. Says whether the build had no outcome until now.
    pub async fn cut_short(&self, failure: &Error) -> bool {
        let before = self.persist(|| self.bases.fail_build(self.id, failure)).await;
        before.inspect(|it| *self.context.lock() = it.context).is_ok_and(|it| it.outcome.is_none())
    }

    fn plan(&self) -> Result<Plan> {
        let Build { dockerfile, args, target, platform, .. } = self.call.clone();
        Plan::new(&PlanBuild { dockerfile, args, target, platform, ..PlanBuild::default() })
    }

    fn described(&self, Made { base, cached }: Made) -> Result<Built> {
        let step =
            |(place, cached): (&Place, _)| BuiltStep { instruction: place.text.clone(), cached };
        Ok(Built { base, steps: self.plan()?.places().zip(cached).map(step).collect() })
    }

    async fn make(&self, plan: &Plan) -> Result<Made> {
        self.steps.store(plan.places().count() as u32, Relaxed);
        self.call.limits.check()?;
        if self.call.more_names.len() > MORE_NAMES_MAX {
            return Err(Error::invalid(format!("a build has at most {MORE_NAMES_MAX} more names")));
        }
        for name in self.names() {
            self.persist(|| self.bases.check_name(name)).await?;
        }
        let (id, mut context, mut tries) = (*self.context.lock(), None, 1..TRIES);
        if let Some(line) = plan.first_use_of_context() {
            let opened = self.persist(|| Context::open(self, id)).await;
            context = Some(opened.map_err(|error| at_line(line, error))?);
        }
        loop {
            let error = match self.build_once(plan, context.as_ref()).await {
                Err(error) if error.kind != ErrorKind::Invalid => error,
                outcome => return outcome,
            };
            let why = if self.persist(|| self.has_lost_a_base()).await? && tries.next().is_some() {
                "a step has been freed"
            } else if error.kind == ErrorKind::Corrupt
                && self.has_used_cache.load(Relaxed)
                && self.may_use_cache.swap(false, Relaxed)
            {
                &error.message
            } else {
                return Err(error);
            };
            self.used.lock().clear();
            self.tell(BuildEventKind::Note, format!("starting again, since {why}"));
        }
    }

    /// Repeats `work` while something is unavailable. That ends once the caller gives up.
    async fn persist<T, F: Future<Output = Result<T>>>(&self, work: impl Fn() -> F) -> Result<T> {
        loop {
            match work().await {
                Err(error) if error.kind == ErrorKind::Unavailable => _ = self.stall(error).await,
                outcome => {
                    self.go_on();
                    return outcome;
                }
            }
        }
    }

    /// Says whether the build had got nowhere since its last stall, and then pauses.
    async fn stall(&self, obstacle: Error) -> bool {
        let was_stalled = self.progress.set_obstacle(Some(obstacle));
        if was_stalled {
            tokio::time::sleep(RETRY_PAUSE).await;
        }
        was_stalled
    }

    pub fn go_on(&self) {
        self.progress.set_obstacle(None);
    }

    /// Deletes the build's sessions, and the bases that were made only on the way.
    pub async fn clean_up(&self) {
        if self.sessions.finish_deleting().await {
            self.sessions.sweep(self).await;
        }
        let temporary = std::mem::take(&mut *self.temporary.lock());
        self.delete(temporary).await;
        // A build that stays open is looked at again in a minute.
        if !self.sessions.may_be_left() {
            _ = self.bases.close_build(self.id).await;
        }
    }

    pub async fn delete_context(&self) {
        let context = Vec::from_iter(*self.context.lock());
        self.delete(context).await;
    }

    async fn delete(&self, bases: Vec<BaseId>) {
        for base in bases {
            if let Err(error) = self.client.call(&DeleteBase::of(base)).await {
                tracing::warn!(%error, "a build has left a base behind");
            }
        }
    }

    pub fn discard_later(&self, base: BaseId) {
        self.used.lock().insert(base);
        self.temporary.lock().push(base);
    }

    pub fn limits(&self) -> Limits {
        self.limits.lock().clone()
    }

    pub fn tell(&self, kind: BuildEventKind, text: impl Into<String>) {
        let (step, steps) = (self.step.load(Relaxed), self.steps.load(Relaxed));
        self.progress.add(BuildEvent { step, steps, kind, text: text.into() });
    }

    async fn has_lost_a_base(&self) -> Result<bool> {
        let used = self.used.lock().clone();
        for base in used {
            if self.bases.open(&base.to_string()).await?.is_none() {
                return Ok(true);
            }
        }
        Ok(false)
    }

    async fn build_once(&self, plan: &Plan, context: Option<&Context>) -> Result<Made> {
        let (mut done, budget, mut inherited_bytes) = (Done::default(), Budget::default(), 0);
        // For each stage, the image that it started from, through however many earlier ones.
        let mut images = BTreeMap::new();
        for (&index, inputs) in &plan.stages {
            let (stage, Done { stages, steps }) = (&plan.file.stages[index], &mut done);
            let start = self.persist(|| self.first_base(inputs, stages, &stage.from.place));
            let mut base = self.reported(&stage.from.place, steps, start).await?;
            let (inherited, image) = match &inputs.from {
                Origin::Stage(earlier) => {
                    (stages[earlier].1.clone(), Option::clone(&images[earlier]))
                }
                Origin::Image(image) => {
                    let find = || self.find_once(image, inputs.platform.as_ref());
                    (Variables::new(), Some(self.persist(find).await?.0))
                }
                Origin::Scratch => (Variables::new(), None),
            };
            images.insert(index, image);
            let settings = self.persist(|| settings_of(&base)).await?;
            let planned = inputs.base_name().and_then(|name| self.call.image_env.get(name));
            if planned.is_some_and(|env| *env != settings.config.env) {
                let error = Error::interrupted("the image changed while the context was sent");
                return Err(at_line(stage.from.place.line, error.with_hint("build again")));
            }
            let mut scope = Scope::new(settings, inherited, plan.file.escape, &budget);
            for Written { place, what } in &stage.steps {
                let was_cached = steps.last() == Some(&true);
                let step = async {
                    let mut source = None;
                    if let Some(origin) = inputs.copies.get(&place.line) {
                        let find = || self.find(origin, inputs, stages, place);
                        let base = source.insert(self.persist(find).await?.0);
                        self.used.lock().insert(base.id);
                    }
                    match scope.apply(what, source, &self.call.args, &plan.globals)? {
                        Some(action) => {
                            self.persist(|| self.take(Some(&base), &action, context, place)).await
                        }
                        None => Ok((base.clone(), was_cached)),
                    }
                };
                base = self.reported(place, steps, step).await?;
            }
            let arguments =
                if plan.is_continued(index) { scope.into_arguments() } else { Variables::new() };
            inherited_bytes += bytes_of(&arguments);
            if inherited_bytes > INHERITED_BYTES_MAX {
                let message =
                    format!("the stages pass on over {INHERITED_BYTES_MAX} bytes of ARGs");
                return Err(at_line(stage.from.place.line, Error::invalid(message)));
            }
            stages.insert(index, (base, arguments));
        }
        let (_, (mut last, _)) = done.stages.pop_last().expect("the target is among them");
        if self.call.refresh_git_index {
            let place = Place { line: 0, text: "(refresh git's index)".into() };
            let refresh = || self.take(Some(&last), &Action::RefreshGitIndexes, None, &place);
            last = self.persist(refresh).await?.0;
            self.used.lock().insert(last.id);
        }
        if self.has_used_cache.load(Relaxed) {
            let image = images.pop_last().and_then(|(_, image)| image);
            self.persist(|| self.check_steps(&last, image.as_ref())).await?;
        }
        self.persist(|| self.give_names(&last, done.steps.clone())).await
    }

    /// Builds that wait for one another to check a base share the next reading of it.
    async fn check_steps(&self, last: &BaseFiles, image: Option<&BaseFiles>) -> Result<()> {
        let turn = self.turns.wait(digest_of(&last.id), &self.call.limits).await?;
        turn.unless_done_meanwhile(self.bases.check_steps(last, image)).await
    }

    /// Each once, however it is spelt.
    fn names(&self) -> Vec<&str> {
        let (all, mut seen) =
            ([&self.call.name].into_iter().chain(&self.call.more_names), BTreeSet::new());
        all.filter(|it| seen.insert(BuildRecord::digest_of_name(it))).map(String::as_str).collect()
    }

    async fn give_names(&self, last: &BaseFiles, cached: Vec<bool>) -> Result<Made> {
        let (names, mut turns) = (self.names(), Vec::new());
        let key =
            |name: &&str| digest_of(&(self.bases.namespace, BuildRecord::digest_of_name(name)));
        self.progress.await_caller().await;
        for key in BTreeSet::from_iter(names.iter().map(key)) {
            turns.push(self.turns.wait(key, &self.call.limits).await?);
        }
        self.bases.finish_build(self.id, (last, cached), &names, turns).await
    }

    async fn reported(
        &self,
        place: &Place,
        steps: &mut Vec<bool>,
        step: impl Future<Output = Result<Found>>,
    ) -> Result<BaseFiles> {
        self.step.store(steps.len() as u32 + 1, Relaxed);
        self.tell(BuildEventKind::Started, &place.text);
        // Cached steps never wait, and a build that never waits cannot be stopped.
        tokio::task::yield_now().await;
        let (base, cached) = step.await.map_err(|error| {
            at_line(place.line, Error { message: format!("{}: {error}", place.text), ..error })
        })?;
        self.tell(if cached { BuildEventKind::Cached } else { BuildEventKind::Done }, "");
        steps.push(cached);
        self.used.lock().insert(base.id);
        Ok(base)
    }

    async fn first_base(
        &self,
        inputs: &Inputs,
        stages: &BTreeMap<usize, (BaseFiles, Variables)>,
        place: &Place,
    ) -> Result<Found> {
        let found = self.find(&inputs.from, inputs, stages, place).await?;
        let ImageSettings { details, extras, .. } = settings_of(&found.0).await?;
        match (details.architecture, inputs.platform.as_ref().map(|it| &it.architecture)) {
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
        if image.0.tree.number_faults(&job).await?.repeated.is_empty() {
            return Ok(image);
        }
        drop(job);
        self.take(Some(&image.0), &Action::Renumber, None, place).await
    }

    async fn find(
        &self,
        origin: &Origin,
        inputs: &Inputs,
        stages: &BTreeMap<usize, (BaseFiles, Variables)>,
        place: &Place,
    ) -> Result<Found> {
        let platform = inputs.platform.as_ref();
        match origin {
            Origin::Stage(earlier) => Ok((stages[earlier].0.clone(), true)),
            Origin::Image(image) => self.find_once(image, platform).await,
            Origin::Scratch => {
                let mut settings = ImageSettings::default();
                settings.details.architecture =
                    Some(platform.map_or(native_architecture(), |it| &it.architecture).into());
                self.take(None, &Action::set(&settings, false), None, place).await
            }
        }
    }

    /// A name that moves meanwhile must not give one build two images.
    async fn find_once(&self, image: &str, platform: Option<&Platform>) -> Result<Found> {
        platform.map_or(Ok(()), Platform::check_usual)?;
        let architecture = platform.map(|it| &it.architecture);
        let (mut name, mut known) = (image.to_owned(), self.open_image(image).await?);
        let usual = match &known {
            Some(base) => base.tree.architecture().await?,
            None => Some(native_architecture().into()),
        };
        // Other users of the plain name must not get another platform's image.
        if let Some(other) =
            architecture.filter(|asked| usual.is_some_and(|it| !runs_on(&it, asked)))
        {
            name = format!("{image}#{other}");
            known = self.open_image(&name).await?;
        }
        let found = match known {
            Some(base) => (base, true),
            None => (self.pull(image, &name, platform).await?, false),
        };
        let key = BuildRecord::digest_of_name(&name);
        if !self.images.lock().contains_key(&key) {
            self.bases.record_image(self.id, key, found.0.id).await?;
            self.images.lock().insert(key, found.0.id);
        }
        Ok(found)
    }

    async fn open_image(&self, name: &str) -> Result<Option<BaseFiles>> {
        let first = self.images.lock().get(&BuildRecord::digest_of_name(name)).copied();
        let Some(id) = first else { return self.bases.open(name).await };
        let deleted = || Error::not_found(format!("base {id} was deleted during the build"));
        self.bases.open(&id.to_string()).await?.ok_or_else(deleted).map(Some)
    }

    async fn pull(
        &self,
        image: &str,
        name: &str,
        platform: Option<&Platform>,
    ) -> Result<BaseFiles> {
        self.tell(BuildEventKind::Note, format!("pulling {image}"));
        let pull = Pull {
            reference: image.into(),
            name: Some(name.into()),
            platform: platform.map(Platform::to_string),
            refresh_git_index: self.call.refresh_git_index,
            no_share: false,
            spares_name: true,
            login: self.call.logins.get(image).cloned(),
        };
        let pulled = self.client.call_long(&pull).await?.base.to_string();
        let deleted = || Error::unavailable(format!("base {pulled} has just been deleted"));
        self.bases.open(&pulled).await?.ok_or_else(deleted)
    }

    async fn take(
        &self,
        parent: Option<&BaseFiles>,
        action: &Action,
        context: Option<&Context>,
        place: &Place,
    ) -> Result<Found> {
        if let Some(parent) = parent.filter(|_| action.may_use_network()) {
            self.settle_container(parent).await?;
        }
        let (limits, files) = (&self.limits(), action.digest_of_files(self, context).await?);
        let container = action.may_use_network().then_some((
            &limits.network,
            &limits.architecture,
            &limits.runtime,
        ));
        let (namespace, parent_id) = (self.bases.namespace, parent.map(|base| base.id));
        let key = digest_of(&(CACHE_VERSION, namespace, parent_id, action, files, container));
        if let Some(base) = self.cached(key).await? {
            return Ok((base, true));
        }
        let turn = self.turns.wait(key, limits).await?;
        if let Some(base) = self.cached(key).await? {
            return Ok((base, true));
        }
        let (name, mut tries) = (StepName { key, instruction: place.text.clone() }, 1..TRIES);
        loop {
            let error = match action.perform(self, parent, context, &name).await {
                Ok(base) => return Ok((base, false)),
                Err(error) => error,
            };
            use ErrorKind::{Fenced, Held, Interrupted, Invalid, Unavailable};
            // Damaged data interrupts a command, and would do so in every try.
            if let (Interrupted, Some(parent), true) =
                (error.kind, parent, self.has_used_cache.load(Relaxed))
            {
                self.bases.check_steps(parent, None).await?;
            }
            match error.kind {
                // One outage takes one try, however long it lasts.
                Unavailable if self.stall(at_line(place.line, error.clone())).await => {}
                Fenced | Held | Interrupted | Unavailable if tries.next().is_some() => {
                    self.tell(BuildEventKind::Note, format!("repeating the step, since {error}"));
                }
                Fenced | Held | Interrupted | Unavailable => {
                    return Err(Error::interrupted(format!(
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

    async fn cached(&self, key: Digest) -> Result<Option<BaseFiles>> {
        if !self.may_use_cache.load(Relaxed) {
            return Ok(None);
        }
        let found = self.bases.find_step(key).await?;
        self.has_used_cache.fetch_or(found.is_some(), Relaxed);
        Ok(found)
    }

    /// Fills in the default network and runtime, which an operator may change between two builds.
    async fn settle_container(&self, parent: &BaseFiles) -> Result<()> {
        let mut given = self.bases.limits_for(parent, &self.limits()).await?;
        if given.network.is_none() || given.runtime.is_none() {
            // A mount waits for a host that suits, or says why there is none.
            let session = Session::create(self, parent).await?;
            session.mount().await?;
            given = session.limits().await?;
        }
        let limits = &mut *self.limits.lock();
        (limits.network, limits.runtime) = (given.network, given.runtime);
        Ok(())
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
