//! `pull`.

use forklog_core::Result;
use forklog_disk::Platform;
use forklog_protocol::api::Pull;
use forklog_registry::docker_login;

use crate::context::Context;
use crate::progress::progress_bar;
use crate::report::Report;

#[derive(clap::Args)]
#[command(
    after_help = "A server fetches the image, if its --allow-registry covers it. It uses your \
    `docker login` to the registry, or else its own."
)]
pub struct PullArgs {
    /// The image, as `docker pull` takes it
    #[arg(value_name = "REFERENCE")]
    reference: String,
    /// A name for the base, which is taken from any other [default: REFERENCE]
    #[arg(long, value_name = "N")]
    name: Option<String>,
    /// Which of the image's platforms to take, such as linux/arm64 [default: the server's]
    #[arg(long, value_name = "P")]
    platform: Option<Platform>,
    /// Update the index of each git repository in the base, so that git need not reread every file
    #[arg(long)]
    refresh_git_index: bool,
    /// Make a new base and store every byte afresh, as after damage
    #[arg(long)]
    no_share: bool,
}

impl PullArgs {
    pub async fn run(self, cx: &Context) -> Result<Report> {
        let Self { reference, name, platform, refresh_git_index, no_share } = self;
        let (login, client) = (docker_login(&reference.parse()?).await?, cx.client()?);
        let platform = platform.map(|it| it.to_string());
        let call = Pull {
            reference,
            name,
            platform,
            refresh_git_index,
            no_share,
            spares_name: false,
            login,
        };
        let _bar = progress_bar("pulling {spinner} {elapsed}");
        let pulled = client.call_long(&call).await?;
        Ok(Report::new(&pulled, pulled.base))
    }
}
