//! Lets git ask the mount what has changed, as its `core.fsmonitor`.
//!
//! A container has none of our files, so both the settings and the answers are files of the mount
//! that no listing shows. Git includes the first. It names a one-line shell command, which prints
//! the file whose name has git's token in it, from the top of the work tree. Whenever that fails,
//! git looks at every file, so a refusal is always safe.

use std::collections::VecDeque;
use std::fs;
use std::path::{Path, PathBuf};

use bytes::Bytes;
use forklog_workspace::{Token, Workspace};
use parking_lot::Mutex;
use rustix::io::Errno;

use crate::abi::{self, Args, InHeader, opcode};
use crate::connection::Connection;
use crate::device::{Answer, answer_with};
use crate::mount::blocking;
use crate::mount_table::mount_table;
use crate::nodes::{ino_of, node_of};

const SETTINGS_NAME: &str = ".forklog-gitconfig";
/// The token follows. The 2 is the version of git's protocol.
const CHANGES_NAME: &[u8] = b".forklog-changes-2-";
/// Git adds the two arguments again after the command, where the comment takes them.
const SETTINGS: &str = r#"[core]
	fsmonitor = "exec cat \".forklog-changes-$1-$2\" 2>/dev/null #"
	fsmonitorHookVersion = 2
	untrackedCache = true
[fsmonitor]
	allowRemote = true
"#;

/// The first of a run of ids that neither version of the stored format gives to a file.
const SETTINGS_INO: u64 = 1 << 54;
const ANSWER_INOS: u64 = 1 << 24;
/// An answer is read at once. One that is pushed out first only costs git a full look.
const ANSWERS_KEPT: usize = 8;
const FOREVER_SECONDS: u64 = 1 << 31;

/// The name and the value of the setting that has every repository at or below `workspace` use
/// the hook.
pub fn git_setting(workspace: &Path) -> Option<(String, PathBuf)> {
    let mut pattern = String::new();
    for letter in workspace.to_str()?.chars() {
        pattern.extend(r"*?[\".contains(letter).then_some('\\').into_iter().chain([letter]));
    }
    Some((format!("includeIf.gitdir:{pattern}/.path"), workspace.join(SETTINGS_NAME)))
}

/// The latest answers that git has yet to read.
#[derive(Default)]
pub struct HookAnswers(Mutex<VecDeque<Unread>>);

struct Unread {
    ino: u64,
    contents: Bytes,
    bytes_left: usize,
}

impl HookAnswers {
    fn add(&self, ino: u64, contents: Bytes) {
        let answers = &mut *self.0.lock();
        answers.truncate(ANSWERS_KEPT - 1);
        answers.push_front(Unread { ino, bytes_left: contents.len(), contents });
    }

    fn contents(&self, ino: u64) -> Option<Bytes> {
        self.0.lock().iter().find(|it| it.ino == ino).map(|it| it.contents.clone())
    }

    /// The kernel keeps what it has read, so an answer that it has read whole can go.
    fn note_read(&self, ino: u64, bytes: usize) {
        self.0.lock().retain_mut(|answer| {
            if answer.ino == ino {
                answer.bytes_left = answer.bytes_left.saturating_sub(bytes);
            }
            answer.bytes_left > 0
        });
    }
}

impl Connection {
    /// Answers the lookup of a name that the directory lacks, if it is one of the hook's.
    pub async fn look_up_hook_file(
        &self,
        request: InHeader,
        name: &[u8],
        files: &Workspace,
    ) -> Option<Answer> {
        let entry = |ino, contents: &[u8]| abi::EntryOut {
            node: node_of(ino),
            attr_valid: FOREVER_SECONDS,
            attr: attributes(ino, contents),
            ..Default::default()
        };
        if request.node == abi::ROOT && name == SETTINGS_NAME.as_bytes() {
            return Some(answer_with(entry(SETTINGS_INO, SETTINGS.as_bytes())));
        }
        let held = Token::parse(name.strip_prefix(CHANGES_NAME)?);
        Some(Box::pin(self.list_changes(request, held, files)).await.and_then(|answer| {
            // Should an id come round again, the generation has the kernel drop its old pages.
            let generation = request.unique / 2;
            let ino = SETTINGS_INO + 1 + generation % (ANSWER_INOS - 1);
            self.hook_answers.add(ino, answer.clone());
            answer_with(abi::EntryOut { generation, ..entry(ino, &answer) })
        }))
    }

    /// Answers a request about one of the hook's files, if that is what it is about.
    pub fn answer_hook_file(&self, request: InHeader, mut args: Args<'_>) -> Option<Answer> {
        let ino = ino_of(request.node);
        if !(SETTINGS_INO..SETTINGS_INO + ANSWER_INOS).contains(&ino) {
            return None;
        }
        let contents = match ino {
            SETTINGS_INO => Some(SETTINGS.into()),
            _ => self.hook_answers.contents(ino),
        };
        Some(contents.ok_or(Errno::IO).and_then(|contents| match request.opcode {
            opcode::GETATTR => {
                let (valid, attr) = (FOREVER_SECONDS, attributes(ino, &contents));
                answer_with(abi::AttrOut { valid, attr, ..Default::default() })
            }
            opcode::READ => {
                let abi::TransferIn { offset, size, .. } = args.take()?;
                let rest = contents.slice(contents.len().min(offset as usize)..);
                let read = rest.slice(..rest.len().min(size as usize));
                self.hook_answers.note_read(ino, read.len());
                Ok(vec![read])
            }
            opcode::GETXATTR => Err(Errno::NODATA),
            _ => Err(Errno::OPNOTSUPP),
        }))
    }

    /// A new token and then paths, each ended by a NUL. The path `/` stands for everything.
    async fn list_changes(
        &self,
        request: InHeader,
        held: Option<Token>,
        files: &Workspace,
    ) -> Result<Bytes, Errno> {
        let caller = PathBuf::from(format!("/proc/{}", request.thread));
        if !blocking(move || sees_only_this_mount(&caller).unwrap_or(false)).await {
            return Err(Errno::NOENT);
        }
        let work_tree = ino_of(request.node);
        let issued = files.issue_token(work_tree, held).await?;
        let has_settled = self.unfinished.await_returns().await;
        let touched = match held {
            Some(held) => files.touched_since(work_tree, held).await?,
            None => None,
        };
        // While a change is unfinished, git could find the old state in the kernel's caches and
        // take it for that of the new token. So it keeps its own, and hears of the file again.
        let (token, paths) = match (touched, held) {
            (Some(paths), _) if has_settled => (issued, paths),
            (Some(paths), Some(held)) => (held, paths),
            (None, _) if has_settled => (issued.provisional(), [b"/".to_vec()].into()),
            _ => return Err(Errno::NOENT),
        };
        let lines = [token.to_string().into_bytes()].into_iter().chain(paths);
        Ok(lines.flat_map(|line| line.into_iter().chain([0])).collect())
    }
}

/// Whether all that lies below the working directory of `process` is on a workspace's mount. The
/// journal knows nothing of a mount inside the work tree, or of an overlay above it.
fn sees_only_this_mount(process: &Path) -> Option<bool> {
    let link = |name| fs::read_link(process.join(name)).ok();
    let work_tree = Path::new("/").join(link("cwd")?.strip_prefix(link("root")?).ok()?);
    let (above, others): (Vec<_>, Vec<_>) =
        mount_table(process).ok()?.into_iter().partition(|it| work_tree.starts_with(&it.path));
    let is_on_workspace =
        above.iter().max_by_key(|mount| mount.path.as_os_str().len())?.is_workspace;
    Some(is_on_workspace && !others.iter().any(|mount| mount.path.starts_with(&work_tree)))
}

fn attributes(ino: u64, contents: &[u8]) -> abi::Attr {
    // The number fits 32 bits, for the sake of programs that can take no more.
    let (ino, size) = (u64::from(u32::MAX) - ino % ANSWER_INOS, contents.len() as u64);
    abi::Attr { ino, size, mode: libc::S_IFREG | 0o444, nlink: 1, ..Default::default() }
}
