//! What a user sees, word for word. `INSTA_UPDATE=always cargo test` accepts a change.

mod common;

use common::{Cluster, Shell};

/// Runs each line in turn, and shows it with its output, as a terminal would.
fn transcript(shell: &Shell, lines: &str) -> String {
    let lines = lines.lines().map(str::trim).filter(|line| !line.is_empty());
    let mut families = Families::default();
    let mut run = |line| {
        let output = shell.try_sh(&families.as_given(line));
        families.as_usual(&output.to_string())
    };
    let text: String = lines.map(|line| format!("$ {line}\n{}", run(line))).collect();
    text.replace(shell.home().to_str().unwrap(), "~")
}

/// Translates between the usual numbers of the first base and the first family, 1 and 2, and
/// those that they were given. A slow import is sent twice, and the spare copy uses up a number.
#[derive(Default)]
struct Families {
    base: Option<u32>,
    sessions: Option<u32>,
}

impl Families {
    fn as_given(&self, line: &str) -> String {
        self.prefixes().iter().fold(line.into(), |line, (usual, given)| line.replace(usual, given))
    }

    /// Learns each number from the first id that has it.
    fn as_usual(&mut self, output: &str) -> String {
        let after = |prefix| output.split_once(prefix)?.1.chars().next()?.to_digit(16);
        self.base = self.base.or(after("b-0-"));
        self.sessions = self.sessions.or(after("s-0-"));
        self.prefixes()
            .iter()
            .fold(output.into(), |text, (usual, given)| text.replace(given, usual))
    }

    fn prefixes(&self) -> [(&'static str, String); 4] {
        let (base, sessions) = (self.base.unwrap_or(1), self.sessions.unwrap_or(2));
        [
            ("b-0-1", format!("b-0-{base:x}")),
            ("f-0-2", format!("f-0-{sessions:x}")),
            ("s-0-2-", format!("s-0-{sessions:x}-")),
            ("l-0-2-", format!("l-0-{sessions:x}-")),
        ]
    }
}

fn assert_seen(name: &str, text: &str) {
    let filters = vec![
        (r"\d{4}-\d\d-\d\dT[\d:]{8}Z", "[..date and time...]"),
        (r#"("(created|touched|time)":)\d+"#, "$1[seconds]"),
        (r#"("(?:cpu|read|save)_seconds":)[\d.e-]+"#, "$1[seconds]"),
        (r"/run/forklog-[0-9a-f]+", "~/cluster/mounts"),
    ];
    insta::with_settings!({ filters => filters, prepend_module_to_snapshot => false, omit_expression => true }, {
        insta::assert_snapshot!(name, text);
    });
}

/// With one shard and one host, ids and paths differ only as [`Families`] allows.
fn cluster() -> Cluster {
    let cluster = Cluster::with("--shards 1 --servers 1 --hosts 1");
    cluster.sh("mkdir project; echo one > project/a; echo two > project/b");
    cluster
}

#[test]
fn plain_output() {
    let lines = r#"
        forklog import project --name project
        forklog create project --label task=7
        forklog resume s-0-2-1 --key first
        forklog resume s-0-2-1
        cd "$(forklog resume s-0-2-1 --key first)"; echo parent > a; forklog sync
        forklog fork s-0-2-1 -n 2
        forklog show s-0-2-1
        forklog merge s-0-2-2 --into s-0-2-1
        forklog pause l-0-2-1-1
        forklog run s-0-2-2 -- sh -c 'echo winner > b'
        forklog run s-0-2-3 -- sh -c 'echo rival > b'
        forklog merge s-0-2-2 --into s-0-2-1 --dry-run
        forklog merge s-0-2-2 --into s-0-2-1
        forklog merge s-0-2-3 --into s-0-2-1
        forklog merge s-0-2-3 --into s-0-2-1 --take-source b
        forklog fork s-0-2-2
        forklog list
        forklog list --label task=7 --limit 1
        forklog list --bases
        forklog show project
        forklog log s-0-2-1
        forklog log s-0-2-1 --graph
        forklog trim s-0-2-1 --before 2
        forklog fork s-0-2-1@1
        forklog fork s-0-2-1@9
        forklog sync s-0-2-1
        forklog resume project
        forklog delete project
        forklog delete s-0-2-{1,2,3,4} project
        forklog fork s-0-2-1 -n many"#;
    assert_seen("plain", &transcript(&cluster(), lines));
}

#[test]
fn json_output() {
    let lines = r#"
        forklog --json import project
        forklog create --json b-0-1
        forklog resume s-0-2-1 --json
        forklog resume s-0-2-1 --json
        forklog sync l-0-2-1-1 --json
        forklog fork s-0-2-1 -n 2 --json
        forklog pause l-0-2-1-1 --json
        forklog run s-0-2-2 --json -- sh -c 'echo winner > b; echo 1 > "$0"' $'\xff'
        forklog run s-0-2-3 --json -- sh -c 'echo rival > b; echo 2 > "$0"' $'\xff'
        forklog merge s-0-2-2 --into s-0-2-1 --json
        forklog merge s-0-2-3 --into s-0-2-1 --json
        forklog show s-0-2-2 --json
        forklog log s-0-2-1 --json
        forklog trim s-0-2-1 --before 1 --json
        forklog delete s-0-2-2 s-0-2-3 --json
        forklog fork --json
        forklog cluster kill host-0 --json"#;
    assert_seen("json", &transcript(&cluster(), lines));
}

#[test]
fn configuration_files() {
    let lines = r#"
        echo 'cluster = "/from/file"' > good.toml
        env -u FORKLOG_CLUSTER forklog list --config good.toml
        FORKLOG_CLUSTER=/from/environment forklog list --config good.toml
        FORKLOG_CLUSTER=/from/environment forklog list --config good.toml --cluster /from/flag
        echo 'url = "https://from-file"' > url.toml; forklog list --config url.toml
        mkdir -p .config/forklog; printf 'json = true\n[cluster.up]\nhosts = 0' > .config/forklog/config.toml
        forklog cluster up
        printf '[host]\nservers = ["a", "b"]\nlisten = "127.0.0.1:0"\nmount-dir = "m"' > host.toml
        FORKLOG_CONFIG=host.toml forklog host --json
        forklog list --config missing.toml
        echo 'timeot = 3' > bad.toml; forklog list --config bad.toml
        echo 'timeout = "soon"' > bad.toml; forklog list --config bad.toml
        echo 'timeout = [1, 2]' > bad.toml; forklog list --config bad.toml
        echo '[hots]' > bad.toml; forklog list --config bad.toml
        echo 'url = https://server' > bad.toml; forklog list --config bad.toml"#;
    assert_seen("config", &transcript(&Shell::new(), lines));
}

#[test]
fn completions_load_in_bash() {
    let script = "source <(forklog completions bash)
        COMP_WORDS=(forklog cluster fr) COMP_CWORD=2
        _forklog forklog fr cluster; echo ${COMPREPLY[@]}";
    assert_eq!(Shell::new().sh(script), "freeze");
}

/// `UPDATE_DOCS=1 cargo test` writes the page anew.
#[test]
fn the_reference_is_the_help_text() {
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/cli.md");
    let page = std::fs::read_to_string(path).unwrap();
    let (preface, reference) = page.split_at(page.find("## `forklog`").unwrap());
    let current = help_of(&Shell::new(), "forklog");
    if std::env::var_os("UPDATE_DOCS").is_some() {
        return std::fs::write(path, format!("{preface}{current}")).unwrap();
    }
    assert!(reference == current, "docs/cli.md is out of date: run this test with UPDATE_DOCS=1");
}

/// The sections for `command` and those below it. Only the first shows the global options.
fn help_of(shell: &Shell, command: &str) -> String {
    let help = shell.sh(&format!("env -i \"$(command -v forklog)\" {} -h", &command[7..]));
    let is_shown = |part: &&str| command == "forklog" || !part.starts_with("Global options:");
    let shown = help.split("\n\n").filter(is_shown).collect::<Vec<_>>().join("\n\n");
    let list = help.split("\n\n").find_map(|part| part.strip_prefix("Commands:\n"));
    let names = list.unwrap_or_default().lines().filter_map(|line| line.split_whitespace().next());
    let below = names.filter(|name| *name != "help");
    let below = below.map(|name| format!("\n{}", help_of(shell, &format!("{command} {name}"))));
    format!("## `{command}`\n\n```text\n{shown}\n```\n{}", below.collect::<String>())
}
