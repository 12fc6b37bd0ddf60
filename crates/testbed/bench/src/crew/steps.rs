//! The steps of a rollout's episode, and how its rival runs them in an overlay.

use std::fs;
use std::io::{PipeReader, PipeWriter};
use std::os::unix::fs::{PermissionsExt, symlink};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::LazyLock;

use forklog_core::Result;
use forklog_protocol::call;
use rustix::fs::{CWD, FileType, Mode, makedev, mknodat};
use rustix::mount::{MountFlags, mount};
use serde::{Deserialize, Serialize};
use serde_json::json;

use crate::system::{Context, check, output};

pub const PROJECT: &str = "/repo";
pub const PATH: &str = "/usr/local/bin:/usr/bin:/bin";
/// Unpacking gives new inode numbers and ctimes, for which git would rehash the tree.
const RIVAL_VARIABLES: [(&str, &str); 3] = [
    ("PATH", PATH),
    ("HOME", "/root"),
    ("GIT_CONFIG_PARAMETERS", "'core.checkStat=minimal' 'core.trustctime=false'"),
];
/// Those that the tasks need, of what Docker gives.
const CAPABILITIES: [&str; 6] =
    ["CAP_CHOWN", "CAP_DAC_OVERRIDE", "CAP_FOWNER", "CAP_KILL", "CAP_SETGID", "CAP_SETUID"];
/// The input of every container's first process, which so ends with this one, however that ends.
static LIFELINE: LazyLock<(PipeReader, PipeWriter)> =
    LazyLock::new(|| std::io::pipe().expect("a descriptor is free"));
const MARK: &str = "rolled_out";
const SEARCHED_WORDS: [&str; 5] = ["timeout", "deprecated", "overflow", "boundary", "unicode"];

/// A number tells a child from its siblings.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Step {
    Status,
    Search(u32),
    Load,
    Test(u32),
    /// Changes some sources, which no other number below 97 changes, and adds a file.
    Edit(u32),
    /// Prints the state of the project. It is a check, and off the clock.
    Describe,
    /// Prints a hash of all that was written since the image was made. It is a check too.
    HashWrites,
    /// Prints the type of the root's file system.
    NameFileSystem,
    /// Changes the image, so that a commit of it is new to every host.
    Mark(u64),
    /// Ends the terminal that the steps before it were [typed](Step::typed) into.
    EndTerminal,
}

impl Step {
    /// The command, which runs in the project's directory.
    pub fn words(self) -> Vec<String> {
        let line = match self {
            Self::Status => "git status --porcelain".into(),
            Self::Search(number) => {
                let word = SEARCHED_WORDS[number as usize % SEARCHED_WORDS.len()];
                // The parent's edit wrote the second word, so the search never exits with 1.
                format!("git grep -c -F -e {word} -e {MARK}")
            }
            Self::Load => "sh /task/load".into(),
            Self::Test(number) => format!("sh /task/test {number}"),
            Self::Edit(number) => {
                return shell(format!(
                    "for file in $(sh /task/sources | sed -n '{first}p;{second}p;{third}p'); do \
                     case $file in *.go|*.js) sign=//;; *) sign='#';; esac; \
                     echo \"$sign {MARK}\" >>$file; done; \
                     seq {number} 2000 >notes-{number}.txt; git diff --stat",
                    first = number + 1,
                    second = number + 98,
                    third = number + 195,
                ));
            }
            Self::Describe => {
                return shell("git status --porcelain; git diff; md5sum notes-*".into());
            }
            Self::NameFileSystem => {
                return shell("grep '^[^ ]* / ' /proc/mounts | tail -n 1 | cut -d ' ' -f 3".into());
            }
            Self::Mark(number) => return shell(format!("echo {number} >/task/mark")),
            Self::EndTerminal => "tmux kill-server".into(),
            // A container's /etc has files that belong to its host.
            Self::HashWrites => {
                return shell(
                    "find / -xdev -path /etc -prune -o -type f -newer /repo/.git/HEAD -print0 \
                     | sort -z | xargs -0 md5sum | md5sum"
                        .into(),
                );
            }
        };
        line.split(' ').map(String::from).collect()
    }

    /// The same command, typed into a tmux that stays alive from step to step, as an agent's shell does.
    pub fn typed(self) -> Vec<String> {
        let quoted = self.words().into_iter().map(|it| format!("'{}'", it.replace('\'', r"'\''")));
        let script = "echo \"$0\" >/dev/shm/step; \
            tmux has-session 2>/dev/null || tmux new-session -d sh; \
            tmux send-keys 'sh /dev/shm/step >/dev/shm/out; echo $? >/dev/shm/code; tmux wait -S done' Enter; \
            tmux wait done; cat /dev/shm/out; exit $(cat /dev/shm/code)";
        [shell(script.into()), vec![Vec::from_iter(quoted).join(" ")]].concat()
    }
}

fn shell(script: String) -> Vec<String> {
    vec!["sh".into(), "-ec".into(), script]
}

/// Gives an overlay of an image the devices and the `/proc` that programs expect.
#[derive(Serialize, Deserialize)]
pub struct PrepareRoot(pub PathBuf);
call!(PrepareRoot => (), "rollout/prepare", Binary, Admin);

#[derive(Serialize, Deserialize)]
pub struct RunStep {
    pub root: PathBuf,
    pub words: Vec<String>,
    /// The OCI runtime whose container it runs in. With none it only changes its root.
    pub runtime: Option<String>,
}
call!(RunStep => String, "rollout/step", Binary, Admin);

/// Starts an idle container on an overlay, or ends it.
#[derive(Serialize, Deserialize)]
pub struct SetContainer {
    pub root: PathBuf,
    pub runtime: String,
    pub is_running: bool,
}
call!(SetContainer => (), "rollout/container", Binary, Admin);

pub fn prepare_root(root: &Path) -> Result<()> {
    fs::create_dir_all(root.join("dev")).doing("making /dev")?;
    mount("tmpfs", root.join("dev"), "tmpfs", MountFlags::empty(), None).doing("mounting /dev")?;
    for (name, minor) in [("null", 3), ("zero", 5), ("urandom", 9)] {
        let (path, device) = (root.join("dev").join(name), makedev(1, minor));
        mknodat(CWD, &path, FileType::CharacterDevice, Mode::empty(), device).doing(name)?;
        fs::set_permissions(&path, fs::Permissions::from_mode(0o666)).doing(name)?;
    }
    for (name, kind, options) in [("shm", "tmpfs", c""), ("pts", "devpts", c"ptmxmode=0666")] {
        let path = root.join("dev").join(name);
        fs::create_dir(&path).doing(name)?;
        mount(kind, path, kind, MountFlags::empty(), options).doing(name)?;
    }
    symlink("pts/ptmx", root.join("dev/ptmx")).doing("making /dev/ptmx")?;
    mount("proc", root.join("proc"), "proc", MountFlags::empty(), None).doing("mounting /proc")
}

pub fn run_step(RunStep { root, words, runtime }: &RunStep) -> Result<String> {
    if let Some(runtime) = runtime {
        return output(call_runtime(runtime, root, &["exec"]).args(words));
    }
    let mut command = Command::new("/usr/bin/unshare");
    command.arg("--root").arg(root).args(["--wd", PROJECT]).args(words);
    output(command.env_clear().envs(RIVAL_VARIABLES))
}

pub fn set_container(SetContainer { root, runtime, is_running }: &SetContainer) -> Result<()> {
    if !is_running {
        return output(&mut call_runtime(runtime, root, &["delete", "--force"])).map(drop);
    }
    let namespaces = ["pid", "mount", "ipc", "uts", "network"].map(|it| json!({ "type": it }));
    let mounts =
        [("/proc", "proc"), ("/dev", "tmpfs"), ("/dev/shm", "tmpfs"), ("/dev/pts", "devpts")];
    let mounts =
        mounts.map(|(at, kind)| json!({ "destination": at, "type": kind, "source": kind }));
    let config = json!({
        "ociVersion": "1.0.2",
        "root": { "path": root },
        "mounts": mounts,
        "linux": { "namespaces": namespaces },
        "process": {
            "args": ["cat"],
            "cwd": PROJECT,
            "env": RIVAL_VARIABLES.map(|(name, value)| format!("{name}={value}")),
            "user": { "uid": 0, "gid": 0 },
            "capabilities":
                { "bounding": CAPABILITIES, "effective": CAPABILITIES, "permitted": CAPABILITIES },
        },
    });
    let file = root.with_file_name("config.json");
    fs::write(&file, config.to_string()).doing(file.display())?;
    // The container keeps the runtime's streams, so nobody may wait for those to end.
    let mut run = call_runtime(runtime, root, &["run", "--detach"]);
    run.stdin(LIFELINE.0.try_clone().doing("sharing a pipe")?)
        .stdout(Stdio::null())
        .stderr(Stdio::null());
    check(run.status().doing(runtime)?.success(), format_args!("{runtime} cannot start {file:?}"))
}

/// The directory above an overlay is its container's bundle. Its name must be the machine's only one,
/// since it names a cgroup too.
fn call_runtime(runtime: &str, root: &Path, words: &[&str]) -> Command {
    let name = blake3::hash(root.as_os_str().as_encoded_bytes()).to_hex();
    let mut command = Command::new(runtime);
    command.current_dir(root.with_file_name("")).arg("--root").arg(root.with_file_name("state"));
    command.args(words).arg(&name[..16]);
    command
}
