//! The same commands in overlayfs mounts over the unpacked image, with nothing to fetch or save while
//! the clock runs. They run with no container, or else under the runtime that forklog's hosts use.

use std::path::PathBuf;
use std::time::Instant;

use forklog_client::fresh_key;
use forklog_core::Result;
use futures::future::try_join_all;
use tokio::time::sleep;

use super::episode::{Episode, Family, Model, Played};
use crate::crew::Crew;
use crate::crew::overlay::{Layer, MountLayers, SaveUpper};
use crate::crew::steps::{PrepareRoot, RunStep, SetContainer, Step};

pub struct Overlay {
    host: usize,
    root: PathBuf,
}

/// A parent that has done its work, and its children, mounted.
pub struct Mounted {
    parent: Overlay,
    pub children: Vec<Overlay>,
    /// The objects that its layer takes in the store.
    pub keys: Vec<String>,
}

pub struct Rival<'a>(pub &'a Crew);

impl Rival<'_> {
    /// `hosts` is where forklog put the same children.
    pub async fn mount(&self, family: &Family<'_>, hosts: &[usize]) -> Result<Mounted> {
        let image = Layer::Tar(family.task.archive.clone());
        let parent = self.overlay(hosts[0], vec![image.clone()]).await?;
        for step in family.parent_steps() {
            self.run(&parent, step).await?;
        }
        let save = SaveUpper { workspace: parent.root.clone(), name: fresh_key() };
        let upper = self.0.call(parent.host, &save).await?;
        let (keys, layers) = (upper.keys(), vec![Layer::Tar(upper), image]);
        let children = hosts.iter().map(|host| self.overlay(*host, layers.clone()));
        Ok(Mounted { parent, children: try_join_all(children).await?, keys })
    }

    pub async fn play(
        &self,
        child: &Overlay,
        episode: &Episode,
        runtime: Option<&str>,
        clock: Instant,
    ) -> Result<Played> {
        let mut played = Played { host: child.host, ..Played::default() };
        self.set_container(child, runtime, true).await?;
        for (index, step) in episode.steps.into_iter().enumerate() {
            sleep(episode.pauses[index]).await;
            let started = Instant::now();
            played.outputs.push(self.run_in(child, episode.words(step), runtime).await?);
            played.commands[index] = started.elapsed();
            if step == Step::Status {
                played.ready = clock.elapsed();
            }
        }
        Ok(Played { done: clock.elapsed(), ..played })
    }

    /// Ends whatever an episode has left running.
    pub async fn end(
        &self,
        child: &Overlay,
        episode: &Episode,
        runtime: Option<&str>,
    ) -> Result<()> {
        if episode.has_terminal && runtime.is_none() {
            self.run(child, Step::EndTerminal).await?;
        }
        self.set_container(child, runtime, false).await
    }

    pub async fn model(&self, family: &Family<'_>, mounted: &Mounted) -> Result<Model> {
        let children = mounted.children.iter().map(|child| self.run(child, Step::Describe));
        let children = try_join_all(children).await?;
        let parent = self.run(&mounted.parent, Step::Describe).await?;
        for winner in family.winners() {
            let [.., edit] = family.children[winner].steps;
            self.run(&mounted.parent, edit).await?;
        }
        Ok(Model { parent, children, merged: self.run(&mounted.parent, Step::Describe).await? })
    }

    async fn overlay(&self, host: usize, layers: Vec<Layer>) -> Result<Overlay> {
        let root = self.0.call(host, &MountLayers { layers }).await?;
        self.0.call(host, &PrepareRoot(root.clone())).await?;
        Ok(Overlay { host, root })
    }

    async fn run(&self, overlay: &Overlay, step: Step) -> Result<String> {
        self.run_in(overlay, step.words(), None).await
    }

    async fn run_in(
        &self,
        at: &Overlay,
        words: Vec<String>,
        runtime: Option<&str>,
    ) -> Result<String> {
        let (root, runtime) = (at.root.clone(), runtime.map(String::from));
        self.0.call(at.host, &RunStep { root, words, runtime }).await
    }

    async fn set_container(
        &self,
        at: &Overlay,
        runtime: Option<&str>,
        is_running: bool,
    ) -> Result<()> {
        let Some(runtime) = runtime.map(String::from) else { return Ok(()) };
        self.0.call(at.host, &SetContainer { root: at.root.clone(), runtime, is_running }).await
    }
}
