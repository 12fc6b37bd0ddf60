//! `list`, `show` and `log`, which need no mount or lease.

use forklog_client::Client;
use forklog_core::{ErrorKind, Position, Result, SessionId};
use forklog_protocol::api::{
    At, BaseInfo, Edge, Graph, LeaseInfo, ListBases, ListSessions, Log, RecordInfo, SessionInfo,
    Show, ShowBase, ShowLease, When,
};
use serde_json::json;

use super::flags::Labels;
use super::graph;
use crate::context::Context;
use crate::report::{Report, date, or_dash, table, word};

#[derive(clap::Subcommand)]
pub enum Command {
    /// List sessions, or bases
    List {
        /// List bases instead of sessions
        #[arg(long, conflicts_with = "labels")]
        bases: bool,
        #[command(flatten)]
        labels: Labels,
        /// Stop after this many
        #[arg(long, value_name = "N")]
        limit: Option<usize>,
    },
    /// Describe a session, a lease or a base
    Show {
        /// The id of a session or a lease, or the id or name of a base
        #[arg(value_name = "S")]
        name: String,
    },
    /// List a session's records, newest first, or draw its family's forks and merges
    Log {
        /// The session, and the newest position to list
        #[arg(value_name = "S[@P]")]
        at: At,
        /// Draw the whole family
        #[arg(long)]
        graph: bool,
        /// Stop after this many
        #[arg(long, value_name = "N")]
        limit: Option<usize>,
    },
}

impl Command {
    pub async fn run(self, cx: &Context) -> Result<Report> {
        let client = &cx.client()?;
        match self {
            Self::List { bases: true, limit, .. } => list_bases(client, limit).await,
            Self::List { labels, limit, .. } => list_sessions(client, labels, limit).await,
            Self::Show { name } => match (name.parse(), name.parse()) {
                (Ok(session), _) => Ok(show_session(&client.call(&Show { session }).await?)),
                (_, Ok(lease)) => match client.call(&ShowLease { lease }).await {
                    // A base may have a name such as `l-1-2-3-4`.
                    Err(error) if matches!(error.kind, ErrorKind::NotFound | ErrorKind::Denied) => {
                        Ok(show_base(&client.call(&ShowBase { base: name }).await.or(Err(error))?))
                    }
                    info => Ok(show_lease(&info?)),
                },
                _ => Ok(show_base(&client.call(&ShowBase { base: name }).await?)),
            },
            Self::Log { at, graph: true, limit } => draw_family(client, at.session, limit).await,
            Self::Log { at, limit, .. } => log(client, at, limit).await,
        }
    }
}

/// Gathers pages until there are no more, or `limit` items.
async fn all_pages<T, C>(
    limit: Option<usize>,
    mut cursor: Option<C>,
    mut page: impl AsyncFnMut(Option<C>) -> Result<(Vec<T>, Option<C>)>,
) -> Result<Vec<T>> {
    let (limit, mut items) = (limit.unwrap_or(usize::MAX), Vec::new());
    loop {
        let (more, next) = page(cursor).await?;
        items.extend(more.into_iter().take(limit - items.len()));
        if next.is_none() || items.len() == limit {
            return Ok(items);
        }
        cursor = next;
    }
}

async fn list_sessions(client: &Client, labels: Labels, limit: Option<usize>) -> Result<Report> {
    let labels = labels.into_map()?;
    let sessions = all_pages(limit, None, async |after| {
        let call = ListSessions { labels: labels.clone(), after, limit: None };
        client.call(&call).await.map(|page| (page.sessions, page.next))
    });
    let sessions = sessions.await?;
    let row = |it: &SessionInfo| {
        let (id, position, base) = (it.session, it.position, it.base);
        [
            id.to_string(),
            position.to_string(),
            base.to_string(),
            or_dash(it.parent),
            holder(it),
            labels_of(it),
        ]
    };
    let header = ["SESSION", "POSITION", "BASE", "PARENT", "HOLDER", "LABELS"];
    let text = table(header, sessions.iter().map(row));
    let text = after_namespaces(text, sessions.iter().map(|it| &it.namespace));
    Ok(Report::new(&json!({ "sessions": sessions }), text))
}

async fn list_bases(client: &Client, limit: Option<usize>) -> Result<Report> {
    let bases = all_pages(limit, None, async |after| {
        client.call(&ListBases { after, limit: None }).await.map(|page| (page.bases, page.next))
    });
    let bases = bases.await?;
    let row = |it: &BaseInfo| {
        [it.base.to_string(), or_dash(it.name.as_ref()), or_dash(it.from), date(it.created)]
    };
    let text = table(["BASE", "NAME", "FROM", "CREATED"], bases.iter().map(row));
    let text = after_namespaces(text, bases.iter().map(|it| &it.namespace));
    Ok(Report::new(&json!({ "bases": bases }), text))
}

/// Gives a table a first column of namespaces, if any row has one.
fn after_namespaces<'a>(
    table: String,
    namespaces: impl Iterator<Item = &'a Option<String>> + Clone,
) -> String {
    const HEADER: &str = "NAMESPACE";
    let Some(longest) = namespaces.clone().flatten().map(String::len).max() else { return table };
    let (width, names) =
        (longest.max(HEADER.len()), namespaces.map(|it| it.as_deref().unwrap_or("-")));
    let lines = std::iter::once(HEADER).chain(names).zip(table.split_inclusive('\n'));
    Vec::from_iter(lines.map(|(name, line)| format!("{name:width$}  {line}"))).concat()
}

fn show_session(info: &SessionInfo) -> Report {
    let fields = [
        ("session", info.session.to_string()),
        ("base", info.base.to_string()),
        ("parent", or_dash(info.parent)),
        ("position", info.position.to_string()),
        ("oldest", info.oldest.to_string()),
        ("epoch", info.epoch.to_string()),
        ("holder", holder(info)),
        ("lease", or_dash(info.holder.as_ref().map(|holder| holder.lease))),
        ("labels", labels_of(info)),
        ("limits", or_dash(Some(&info.limits).filter(|limits| !limits.is_empty()))),
        ("created", date(info.created)),
        ("touched", date(info.touched)),
    ];
    let namespace = info.namespace.clone().map(|it| ("namespace", it));
    let startup = info.startup.iter().flat_map(super::services::fields_of);
    Report::lines(info, fields.into_iter().chain(namespace).chain(startup).map(field))
}

fn show_lease(info: &LeaseInfo) -> Report {
    let state = match (&info.ended, info.live) {
        (Some(_), _) => "ended",
        (None, true) if info.draining => "live, on a host that is draining",
        (None, true) => "live",
        (None, false) => "lapsed",
    };
    let fields = [
        ("lease", info.lease.to_string()),
        ("session", info.session.to_string()),
        ("host", or_dash(info.host.as_ref())),
        ("position", or_dash(info.position)),
        ("state", state.into()),
        ("cause", or_dash(info.ended.as_ref().and_then(|it| it.cause).map(|it| word(&it)))),
    ];
    let commands = info.commands.as_deref().filter(|it| !it.is_empty());
    let commands = commands.map(|it| format!("\n{}", super::top::commands_table(it).trim_end()));
    Report::lines(info, fields.map(field).into_iter().chain(commands))
}

fn show_base(info: &BaseInfo) -> Report {
    let fields = [
        ("base", info.base.to_string()),
        ("name", or_dash(info.name.as_ref())),
        ("from", or_dash(info.from)),
        ("created", date(info.created)),
    ];
    let words = |words: &Option<Vec<String>>| {
        or_dash(words.as_ref().filter(|it| !it.is_empty()).map(|it| format!("{it:?}")))
    };
    let of_image = info.image.iter().flat_map(|image| {
        [
            ("platform", or_dash(image.architecture.as_ref().map(|it| format!("linux/{it}")))),
            ("entry", words(&image.entrypoint)),
            ("command", words(&image.cmd)),
        ]
    });
    let namespace = info.namespace.clone().map(|it| ("namespace", it));
    Report::lines(info, fields.into_iter().chain(namespace).chain(of_image).map(field))
}

async fn log(client: &Client, At { session, when }: At, limit: Option<usize>) -> Result<Report> {
    let newest: Option<Position> = if let When::Exactly(at) = when { Some(at) } else { None };
    let records = all_pages(limit, newest, async |from| {
        client.call(&Log { session, from, limit: None }).await.map(|page| (page.records, page.next))
    });
    let records = records.await?;
    let row = |it: &RecordInfo| {
        [
            it.position.to_string(),
            word(&it.kind),
            date(it.time),
            or_dash(it.epoch),
            or_dash(it.from),
        ]
    };
    let text = table(["POSITION", "KIND", "TIME", "EPOCH", "FROM"], records.iter().map(row));
    Ok(Report::new(&json!({ "session": session, "records": records }), text))
}

async fn draw_family(client: &Client, session: SessionId, limit: Option<usize>) -> Result<Report> {
    let mut edges: Vec<Edge> = Vec::new();
    let sessions = all_pages(limit, None, async |after| {
        let page = client.call(&Graph { session, after, limit: None }).await?;
        edges.extend(page.edges);
        Ok((page.sessions, page.next))
    });
    let sessions = sessions.await?;
    let heads = sessions.iter().map(|info| (info.session, info.position)).collect();
    let text = graph::draw(&heads, &edges);
    Ok(Report::new(&json!({ "sessions": sessions, "edges": edges }), text))
}

fn field((name, value): (&str, String)) -> String {
    format!("{name:9} {value}")
}

fn holder(info: &SessionInfo) -> String {
    let holder = info.holder.as_ref();
    or_dash(holder.map(|it| format!("{}{}", it.host, if it.live { "" } else { " (lapsed)" })))
}

fn labels_of(info: &SessionInfo) -> String {
    let label = |(name, value)| format!("{name}={value}").escape_debug().to_string();
    let labels: Vec<_> = info.labels.iter().map(label).collect();
    or_dash((!labels.is_empty()).then(|| labels.join(",")))
}
