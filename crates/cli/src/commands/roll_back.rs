//! `roll-back`.

use forklog_client::Client;
use forklog_core::{Error, LeaseId, Result};
use forklog_protocol::api::{At, Fsync, RollBack};

use super::flags::{Key, LeaseTimes, fsync};
use super::queue::{Waiting, until_signalled};
use crate::context::Context;
use crate::report::Report;

#[derive(clap::Args)]
#[command(
    after_help = "The new session has the old one's labels, limits and startup, and its `diff` has the steps up to the
checkpoint. The new lease has the old one's place in a full cluster, and its owner, --ttl and --host-timeout."
)]
pub struct RollBackArgs {
    /// The lease to replace. If it is still live it ends, and its unsaved writes are lost
    lease: LeaseId,
    /// The checkpoint, which may be any position of the lease's family. With no position its holder syncs first
    #[arg(long, value_name = "S[@P]")]
    to: At,
    /// Keep the lease's session, which must be S. With no position, this moves it with all its writes
    #[arg(long)]
    same_session: bool,
    /// The host to mount on [default: any]
    #[arg(long, value_name = "H")]
    host: Option<String>,
    /// Whether a program's `fsync` waits for a save or only starts one
    #[arg(long, value_name = "MODE", value_parser = fsync(), default_value = "wait")]
    fsync: Fsync,
    /// Queue for room, until any --timeout that is given
    #[arg(long)]
    wait: bool,
    #[command(flatten)]
    times: LeaseTimes,
    #[command(flatten)]
    key: Key,
}

impl RollBackArgs {
    pub async fn run(self, cx: &Context, client: &Client) -> Result<Report> {
        let Self { lease, to, same_session, host, fsync, wait: queues, times, key } = self;
        let (ttl_ms, host_timeout_ms) = (times.ttl_ms(), times.host_timeout_ms());
        let roll_back = async |key| {
            let call = RollBack {
                to,
                same_session,
                host,
                fsync,
                ttl_ms,
                host_timeout_ms,
                ..RollBack::move_of(lease, key)
            };
            if !queues {
                return client.call_saving(&call, to.session).await;
            }
            let mut waiting = Waiting::new(cx);
            until_signalled(client.roll_back_in_turn(&call, |answer| waiting.goes_on(answer))).await
        };
        let rolled_back = key.with(roll_back).await?;
        let mount = &rolled_back.mount;
        if mount.ended {
            return Err(Error::fenced(format!("the new lease, {}, has ended too", mount.lease))
                .with_hint("roll that one back"));
        }
        Ok(Report::new(&rolled_back, mount.mount()))
    }
}
