//! What can be known of a build before any step runs: its stages, and the images that they need.

use std::collections::{BTreeMap, BTreeSet};

use forklog_core::{Error, Result};
use forklog_protocol::api::{BuildPlan, PlanBuild};

use crate::at_line;
use crate::dockerfile::{Budget, Variables, Written};
use crate::dockerfile::{Copy, Dockerfile, Expander, Instruction, Place, Stage};
use crate::named::{in_context, sources_of};
use crate::patterns::{ContextFilter, ignore_rules, source_rules};
use crate::platform::Platform;

/// As for the environment of an image that is imported.
const VARIABLES_BYTES_MAX: usize = 256 << 10;

pub struct Plan {
    pub file: Dockerfile,
    /// The arguments that `FROM` sees, and that a stage's `ARG` can ask for.
    pub globals: Variables,
    /// The stages that the target needs, by their index. The target is the last.
    pub stages: BTreeMap<usize, Inputs>,
}

pub struct Inputs {
    pub from: Origin,
    /// What each `COPY --from` reads, by its line.
    pub copies: BTreeMap<u32, Origin>,
    /// The one that was asked for, if any.
    pub platform: Option<Platform>,
}

pub enum Origin {
    Scratch,
    Stage(usize),
    Image(String),
}

impl Inputs {
    /// The name of the base that it starts from. With a platform, that depends on what the cluster has.
    pub fn base_name(&self) -> Option<&String> {
        match (&self.from, &self.platform) {
            (Origin::Image(image), None) => Some(image),
            _ => None,
        }
    }

    fn origins(&self) -> impl Iterator<Item = &Origin> {
        [&self.from].into_iter().chain(self.copies.values())
    }
}

/// Answers `build/plan`.
pub fn describe_plan(call: &PlanBuild) -> Result<BuildPlan> {
    let plan = Plan::new(call)?;
    let origins = plan.stages.values().flat_map(Inputs::origins);
    let images = BTreeSet::from_iter(origins.filter_map(|origin| match origin {
        Origin::Image(image) => Some(image.clone()),
        _ => None,
    }));
    let rules = ignore_rules(call.dockerignore.as_deref().unwrap_or_default())?;
    ContextFilter::new(&rules)?;
    let sources = sources_of(&plan, call);
    let needed = plan.stages.values().filter(|_| sources.is_none()).filter_map(Inputs::base_name);
    let needed = BTreeSet::from_iter(needed.filter(|it| !call.image_env.contains_key(*it)));
    Ok(BuildPlan {
        instructions: plan.places().map(|place| place.text.clone()).collect(),
        images: images.into_iter().collect(),
        context: plan.first_use_of_context().map(|_| rules),
        sources: sources.and_then(|sources| source_rules(&sources)),
        needs_env: needed.into_iter().cloned().collect(),
    })
}

impl Plan {
    pub fn new(call: &PlanBuild) -> Result<Self> {
        let budget = &Budget::default();
        let file = Dockerfile::parse(&call.dockerfile, budget)?;
        let platform = call.platform.as_deref().map(Platform::parse).transpose()?;
        let globals = globals(&file, &call.args, platform.as_ref(), budget)?;
        let target = match &call.target {
            Some(name) => (file.stage_named(name))
                .ok_or_else(|| Error::invalid(format!("the Dockerfile has no stage {name:?}")))?,
            None => file.stages.len() - 1,
        };
        let mut plan = Self { file, globals, stages: BTreeMap::new() };
        let mut wanted = BTreeSet::from([target]);
        while let Some(index) = wanted.pop_last() {
            let inputs = plan.inputs_of(index, platform.clone(), budget)?;
            wanted.extend(inputs.origins().filter_map(|origin| match origin {
                Origin::Stage(earlier) => Some(*earlier),
                _ => None,
            }));
            plan.stages.insert(index, inputs);
        }
        Ok(plan)
    }

    /// Those of every step that will be taken, in order.
    pub fn places(&self) -> impl Iterator<Item = &Place> {
        self.needed().flat_map(|stage| {
            [&stage.from.place].into_iter().chain(stage.steps.iter().map(|step| &step.place))
        })
    }

    /// The line of the first step that reads the context.
    pub fn first_use_of_context(&self) -> Option<u32> {
        let mut copies = self.needed().flat_map(copies_in);
        copies.find(|(_, copy)| in_context(copy).next().is_some()).map(|(line, _)| line)
    }

    /// Whether a later stage goes on from this one.
    pub fn is_continued(&self, stage: usize) -> bool {
        self.stages.values().any(|it| matches!(it.from, Origin::Stage(from) if from == stage))
    }

    fn needed(&self) -> impl Iterator<Item = &Stage> {
        self.stages.keys().map(|index| &self.file.stages[*index])
    }

    fn inputs_of(
        &self,
        index: usize,
        default: Option<Platform>,
        budget: &Budget,
    ) -> Result<Inputs> {
        let stage = &self.file.stages[index];
        let Written { place, what } = &stage.from;
        let expander =
            Expander { escape: self.file.escape, variables: Some(&self.globals), budget };
        let start = || -> Result<_> {
            let image = expander.word(&what.image)?;
            let earlier = self.file.stage_before(index, &image);
            let platform = match &*expander.word(what.platform.as_deref().unwrap_or_default())? {
                "" => default,
                platform => Some(Platform::parse(platform)?),
            };
            Ok((origin(image, earlier)?, platform))
        };
        let (from, platform) = start().map_err(|error| at_line(place.line, error))?;
        let source = |word: &str| {
            let name = expander.word(word)?;
            match name.parse().ok().or(self.file.stage_named(&name)) {
                Some(later) if later >= index => {
                    Err(Error::invalid(format!("the stage {name:?} does not come before this one")))
                }
                earlier => origin(name, earlier),
            }
        };
        let mut copies = BTreeMap::new();
        for (line, copy) in copies_in(stage) {
            if let Some(word) = &copy.from {
                copies.insert(line, source(word).map_err(|error| at_line(line, error))?);
            }
        }
        Ok(Inputs { from, copies, platform })
    }
}

fn copies_in(stage: &Stage) -> impl Iterator<Item = (u32, &Copy)> {
    stage.steps.iter().filter_map(|step| match &step.what {
        Instruction::Copy(copy) => Some((step.place.line, copy)),
        _ => None,
    })
}

fn origin(name: String, stage: Option<usize>) -> Result<Origin> {
    const NAME_BYTES_MAX: usize = 1024;
    match stage {
        Some(index) => Ok(Origin::Stage(index)),
        None if name == "scratch" => Ok(Origin::Scratch),
        None if (1..=NAME_BYTES_MAX).contains(&name.len()) => Ok(Origin::Image(name)),
        None => Err(Error::invalid("the image's name is empty, or too long")),
    }
}

fn globals(
    file: &Dockerfile,
    given: &Variables,
    target: Option<&Platform>,
    budget: &Budget,
) -> Result<Variables> {
    let (mut globals, native) = (Variables::new(), &Platform::native());
    for (side, platform) in [("BUILD", native), ("TARGET", target.unwrap_or(native))] {
        let (whole, Platform { architecture, variant }) = (platform.to_string(), platform);
        for (part, value) in
            [("PLATFORM", &*whole), ("OS", "linux"), ("ARCH", architecture), ("VARIANT", variant)]
        {
            let name = format!("{side}{part}");
            let value = given.get(&name).map_or(value, String::as_str);
            globals.insert(name, value.into());
        }
    }
    for Written { place, what } in &file.preamble {
        for (name, default) in what {
            let expander = Expander { escape: file.escape, variables: Some(&globals), budget };
            let value = given.get(name).cloned().map(Ok);
            if let Some(value) = value.or_else(|| default.as_ref().map(|it| expander.word(it))) {
                let defined = value.and_then(|value| define(&mut globals, name, value, budget));
                defined.map_err(|error| at_line(place.line, error))?;
            }
        }
    }
    Ok(globals)
}

/// Sets a variable, unless they would then take too much room.
pub fn define(variables: &mut Variables, name: &str, value: String, budget: &Budget) -> Result<()> {
    const COUNT_MAX: usize = 4096;
    budget.spend(value.len() + 4 * variables.len())?;
    variables.insert(name.into(), value);
    let bytes: usize = variables.iter().map(|(name, value)| name.len() + value.len()).sum();
    if bytes > VARIABLES_BYTES_MAX || variables.len() > COUNT_MAX {
        return Err(Error::invalid(format!(
            "there are over {COUNT_MAX} variables, or they take over {VARIABLES_BYTES_MAX} bytes"
        )));
    }
    Ok(())
}

/// The memory that they take.
pub fn bytes_of(variables: &Variables) -> usize {
    const COST_BYTES: usize = 100;
    variables.iter().map(|(name, value)| COST_BYTES + name.len() + value.len()).sum()
}
