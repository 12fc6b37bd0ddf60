//! `label`, `quota`, and what `cluster status` says of how the cluster is shared.

use std::str::FromStr;

use forklog_core::{Error, NamespaceName, Result, SessionId};
use forklog_protocol::api::{
    Backlog, HostCondition, Label, Labels, Overview, Quota, SetQuota, ShowQuota,
};

use super::flags::{Key, pair};
use crate::context::Context;
use crate::report::{Report, date, or_dash, table, word};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Add, change or remove a session's labels
    Label {
        /// The session
        #[arg(value_name = "S")]
        session: SessionId,
        /// K=V sets a label, and K- removes one
        #[arg(value_name = "K=V", required = true, value_parser = change)]
        changes: Vec<(String, Option<String>)>,
        #[command(flatten)]
        key: Key,
    },
    /// Show or set a team's limit, and its share of a full cluster
    Quota {
        /// The team's namespace, as its tokens name it
        namespace: NamespaceName,
        /// The most leases that it may have
        #[arg(long, value_name = "N|unlimited")]
        leases: Option<Limit>,
        /// Teams that wait share a full cluster in proportion to this [default: 1]
        #[arg(long, value_name = "W")]
        weight: Option<u32>,
    },
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Limit(Option<u32>);

impl FromStr for Limit {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match text {
            "unlimited" => Ok(Self(None)),
            _ => {
                text.parse().map(|it| Self(Some(it))).or(Err("it must be a number or `unlimited`"))
            }
        }
    }
}

fn change(text: &str) -> Result<(String, Option<String>), &'static str> {
    match text.strip_suffix('-') {
        Some(name) if !name.is_empty() && !name.contains('=') => Ok((name.to_owned(), None)),
        _ => pair(text)
            .map(|(name, value)| (name, Some(value)))
            .or(Err("write it as NAME=VALUE, or as NAME- to remove it")),
    }
}

impl Command {
    pub async fn run(self, cx: &Context) -> Result<Report> {
        let client = cx.client()?;
        match self {
            Self::Label { session, changes, key } => {
                let (mut labels, mut remove) = (Labels::new(), Vec::new());
                for (name, value) in changes {
                    if labels.contains_key(&name) || remove.contains(&name) {
                        return Err(Error::invalid(format!("the label {name:?} is given twice")));
                    }
                    match value {
                        Some(value) => _ = labels.insert(name, value),
                        None => remove.push(name),
                    }
                }
                let label = async |key| {
                    client.call(&Label { session, labels, remove, key, only_if: None }).await
                };
                let done = key.with(label).await?;
                Ok(Report::lines(
                    &done,
                    done.labels.iter().map(|(name, it)| format!("{name}={it}")),
                ))
            }
            Self::Quota { namespace, leases: None, weight: None } => {
                Ok(show_quota(&client.call(&ShowQuota { namespace }).await?))
            }
            Self::Quota { namespace, leases, weight } => {
                let (unlimited, leases) = (leases == Some(Limit(None)), leases.and_then(|it| it.0));
                Ok(show_quota(
                    &client.call(&SetQuota { namespace, leases, unlimited, weight }).await?,
                ))
            }
        }
    }
}

pub fn overview_tables(overview: &Overview) -> [String; 4] {
    const ENDINGS_SHOWN: usize = 20;
    let Overview { capacity, used, kept, waiting, hosts, teams, endings, .. } = overview;
    let total = [capacity.to_string(), used.to_string(), kept.to_string(), describe(*waiting)];
    let has_teams = teams.iter().any(|it| it.namespace.is_some());
    let teams = teams.iter().filter(|_| has_teams).map(|it| {
        let name = or_dash(it.namespace.as_ref());
        [name, it.used.to_string(), or_dash(it.leases), it.weight.to_string(), describe(it.waiting)]
    });
    let is_sick = |state| matches!(state, HostCondition::LostStore | HostCondition::ShortOfMemory);
    let sick = hosts.listed.iter().filter(|it| is_sick(it.state));
    let endings = endings.iter().take(ENDINGS_SHOWN).map(|it| {
        let team = or_dash(it.namespace.as_ref());
        [date(it.time), it.lease.to_string(), word(&it.cause), it.host.clone(), team]
    });
    [
        table(["HOST", "TROUBLE"], sick.map(|it| [it.name.clone(), word(&it.state)])),
        table(["CAPACITY", "USED", "KEPT FOR FORKS", "WAITING"], [total]),
        table(["NAMESPACE", "USED", "LIMIT", "WEIGHT", "WAITING"], teams),
        table(["ENDED", "LEASE", "CAUSE", "HOST", "NAMESPACE"], endings),
    ]
}

fn describe(Backlog { calls, leases, longest_seconds }: Backlog) -> String {
    match calls {
        0 => "none".to_owned(),
        _ => format!("{calls} calls for {leases} leases, the oldest for {longest_seconds:.0} s"),
    }
}

fn show_quota(quota: &Quota) -> Report {
    let fields = [
        ("leases", quota.leases.map_or("unlimited".to_owned(), |it| it.to_string())),
        ("weight", quota.weight.to_string()),
        ("used", quota.used.to_string()),
        ("waiting", describe(quota.waiting)),
    ];
    Report::lines(quota, fields.map(|(name, value)| format!("{name:9}{value}")))
}
