//! Shows git the files of its hook. [`forklog_git_hook`] decides what they say.
//!
//! A container has none of our programs, so the settings and the answers are files of each `.git`
//! that no listing shows. The settings name a shell command, which prints the file whose name is
//! git's question. No program can make a file with such a name, and the kernel never remembers one,
//! so every caller's lookup comes here and no stored file can stand in for one.
//!
//! An overlay holds on to the file that a lookup has found, and fails with `ESTALE` if a later lookup
//! finds anything else. So all callers get the same settings, those of plain git, except a git that
//! works directly in the mount and so cannot have come through an overlay.

mod caller;
mod optional_locks;
mod overlay;

use std::collections::VecDeque;
use std::sync::atomic::{AtomicU32, Ordering};
use std::sync::{Arc, LazyLock, OnceLock, Weak};

use bytes::Bytes;
use forklog_git::HOOK_FILE;
use forklog_git_hook::{
    Hook, HookState, NO_PROGRAMS, Question, Repository, Settings, Writer, had_old_hook, work_tree,
};
use forklog_tree::Ino;
use forklog_workspace::{Charge, LiveFiles, Workspace};
use parking_lot::Mutex;
use rustix::io::Errno;
use serde::{Deserialize, Serialize};

use self::caller::{Caller, Process, Top};
pub use self::optional_locks::{INDEX_LOCK, OptionalLocks};
use self::overlay::hide_files;
pub use self::overlay::{CONTROL_PATH, OverlayHook, link_target};
use crate::connection::Connection;
use crate::fuse::abi::{self, Args, InHeader, opcode};
use crate::fuse::{Answer, FOREVER_SECONDS, answer_with, entry_out, ino_of, node_of};
use crate::mount::blocking;

/// Every git looks for this in its git directory before it reads the index.
const FIRST_PROBE: &[u8] = b"commondir";
/// The first of a run of ids that no version of the stored format gives to a file. Those of the
/// settings come first, and stand for the same text in every process of a host.
const FIRST_INO: u64 = 1 << 54;
const INOS: u64 = 1 << 24;
/// An answer is read at once. A git whose answer is pushed out first looks at everything.
const ANSWERS_KEPT: usize = 16;

const KINDS_OF_SETTINGS: usize = 7;

/// Where git finds the files, which decides where its settings have it ask.
#[derive(Clone, Copy)]
enum Shown {
    InMount,
    InOverlay,
}

/// The text of each [`Settings`] in their order, for each [`Shown`] in theirs.
static SETTINGS: LazyLock<Vec<Bytes>> =
    LazyLock::new(|| [".git", CONTROL_PATH].into_iter().flat_map(settings_asking_in).collect());

fn settings_asking_in(dir: &str) -> [Bytes; KINDS_OF_SETTINGS] {
    let plain: Bytes = "[core]\n\tuntrackedCache = false\n".into();
    let version = "$(/proc/$PPID/exe version)";
    let no_programs = format!(
        "$(/proc/$PPID/exe config --get-regexp '^core.hookspath|^hook[.]' >/dev/null; test $? = 1 \
        -a ! -e .git/hooks/pre-commit -a ! -e .git/hooks/post-index-change && echo {NO_PROGRAMS})"
    );
    let hooks = [("keep", ""), ("true", ""), ("keep", version), ("keep", &no_programs)];
    let [usual, saving_cache, with_version, unless_programs] =
        hooks.map(|it| hook_settings(dir, it));
    let no_preload = [&usual[..], b"[core]\n\tpreloadIndex = false\n"].concat().into();
    let one_searcher = [&plain[..], b"[grep]\n\tthreads = 1\n"].concat().into();
    [plain, usual, saving_cache, with_version, unless_programs, no_preload, one_searcher]
}

/// The shell's process id makes each question a new name. Git adds its two arguments again at the
/// end, where the comment takes them. Newer gits take any FUSE mount for a remote one.
fn hook_settings(dir: &str, (cache, detail): (&str, &str)) -> Bytes {
    let question = format!(r#"\"{dir}/{HOOK_FILE},$$,$1,$2,{detail}\""#);
    Bytes::from(format!(
        r#"[core]
	fsmonitor = "exec 2>/dev/null; PATH=/bin:/usr/bin:$PATH; exec cat {question} #"
	fsmonitorHookVersion = 2
	untrackedCache = {cache}
[fsmonitor]
	allowRemote = true
"#
    ))
}

#[derive(Default)]
pub struct GitHook {
    hook: Hook,
    /// Set if the lease is on an overlay, once that has its layers.
    pub overlay: OnceLock<Weak<OverlayHook>>,
    working: Arc<tokio::sync::Mutex<()>>,
    /// The latest answers that git has yet to read.
    unread: Mutex<VecDeque<(Unread, Charge)>>,
    /// The last thread that listed a directory and was git, or 0.
    listing_git: AtomicU32,
    /// The last plain git for which mapped pages were written back.
    flushed_for: Mutex<Option<Process>>,
}

#[derive(Clone, Serialize, Deserialize)]
struct Unread {
    ino: u64,
    contents: Bytes,
    bytes_left: usize,
}

/// What the host's next program needs, so that no git notices an upgrade.
#[derive(Default, Serialize, Deserialize)]
pub struct FrozenGitHook {
    hook: HookState,
    unread: Vec<Unread>,
}

/// Whether the kernel must look this name up itself, even if it has seen it in a listing.
pub fn needs_lookup(name: &[u8]) -> bool {
    is_reserved(name) || name == FIRST_PROBE
}

fn is_reserved(name: &[u8]) -> bool {
    name.starts_with(HOOK_FILE.as_bytes())
}

/// A request that concerns the hook.
struct Call {
    connection: Arc<Connection>,
    files: Workspace,
    header: InHeader,
    dir: Ino,
    name: Vec<u8>,
}

impl Connection {
    /// Answers a request if it is the hook's to answer.
    pub async fn answer_for_git(
        self: &Arc<Self>,
        header: InHeader,
        args: Args<'_>,
        files: &Workspace,
    ) -> Option<Answer> {
        let dir = Ino(ino_of(header.node));
        if (FIRST_INO..FIRST_INO + INOS).contains(&dir.0) {
            return Some(self.git_hook.answer_about_file(header, args));
        }
        if files.is_on_overlay() {
            let name = { args }.name().ok().filter(|_| header.opcode == opcode::LOOKUP);
            let Some(name) = name.filter(|it| is_reserved(it)) else { return hide_files(header) };
            let (connection, files, name) = (self.clone(), files.clone(), name.to_vec());
            let call = Call { connection, files, header, dir, name };
            return match Box::pin(call.apart(Call::look_up_for_overlay)).await {
                Outcome::Answer(answer) => Some(answer),
                Outcome::Stored | Outcome::AsUsual => hide_files(header),
            };
        }
        // The names that a request gives follow a part of fixed size.
        let fixed_bytes = match header.opcode {
            opcode::LOOKUP | opcode::SYMLINK => 0,
            opcode::CREATE => size_of::<abi::CreateIn>(),
            opcode::MKNOD => size_of::<abi::MknodIn>(),
            opcode::MKDIR => size_of::<abi::MkdirIn>(),
            opcode::LINK | opcode::RENAME => size_of::<u64>(),
            opcode::RENAME2 => size_of::<abi::Rename2In>(),
            _ => return None,
        };
        let mut args = Args(args.0.get(fixed_bytes..)?);
        let name = args.name().ok()?;
        let is_rename = matches!(header.opcode, opcode::RENAME | opcode::RENAME2);
        let new_name = if is_rename { args.name().ok()? } else { name };
        if header.opcode != opcode::LOOKUP && (is_reserved(name) || is_reserved(new_name)) {
            return Some(Err(Errno::PERM));
        }
        if header.opcode == opcode::CREATE
            && name == INDEX_LOCK
            && self.git_hook.hook.has_nothing_to_save(header.thread, dir)
        {
            return Some(Err(Errno::EXIST));
        }
        (header.opcode == opcode::LOOKUP && needs_lookup(name)
            || is_rename && new_name == b"index")
            .then_some(())?;
        let (connection, files, name) = (self.clone(), files.clone(), name.to_vec());
        Box::pin(Call { connection, files, header, dir, name }.run()).await
    }
}

impl Call {
    async fn run(self) -> Option<Answer> {
        let (connection, files) = (self.connection.clone(), self.files.clone());
        let (dir, name, is_lookup) =
            (self.dir, self.name.clone(), self.header.opcode == opcode::LOOKUP);
        let is_probe = is_lookup && name == FIRST_PROBE;
        let look = |files: LiveFiles| async move {
            let (tree, top) = (files.tree(), work_tree(files.tree(), dir).await?);
            let top = match top {
                Some(top) => Some(tree.named_inode(top).await?.shown_number(top)),
                None => None,
            };
            Ok((top, is_probe && had_old_hook(tree).await?))
        };
        let (top_number, is_old) = match files.inspect(look).await {
            Ok(found) => found,
            Err(errno) => return Some(Err(errno)),
        };
        let outcome = match top_number {
            _ if is_old => self.apart(|call| async move { call.probe().await }).await,
            _ if is_probe => Outcome::AsUsual,
            Some(top) if is_lookup => self.apart(move |call| call.look_up(top)).await,
            Some(_) => self.apart(|call| async move { call.mend_new_index().await }).await,
            None if is_lookup => Outcome::Stored,
            None => Outcome::AsUsual,
        };
        match outcome {
            Outcome::Answer(answer) => Some(answer),
            Outcome::AsUsual => None,
            Outcome::Stored => Some(files.lookup(dir.0, &name).await.and_then(|found| {
                let Some(attr) = found else {
                    let is_settings = top_number.is_some() && name == HOOK_FILE.as_bytes();
                    return if is_settings {
                        entry_of(Settings::Plain, Shown::InMount)
                    } else {
                        Err(Errno::NOENT)
                    };
                };
                connection.lookups.lock().add(attr.ino);
                answer_with(abi::EntryOut { entry_valid: 0, ..entry_out(attr) })
            })),
        }
    }

    /// Runs `work` to its end even if the request is dropped, so that the kernel hears of a mended
    /// index. A mount runs one at a time, and so can hold only one of the host's threads.
    ///
    /// An upgrade waits for the work that has begun, and leaves the rest to the next program. Work
    /// that was cut in half could not be repeated there, since a git may ask only once.
    async fn apart<F>(self, work: impl FnOnce(Self) -> F) -> Outcome
    where
        F: Future<Output = Outcome> + Send + 'static,
    {
        let working = self.connection.git_hook.working.clone().lock_owned().await;
        let running = self.connection.evictions.clone().read_owned().await;
        let work = work(self);
        match tokio::spawn(async move { ((work.await, working).0, running) }).await {
            Ok((outcome, _running)) => outcome,
            Err(_) => Outcome::Answer(Err(Errno::IO)),
        }
    }

    /// `top_number` is the inode number of the work tree.
    async fn look_up(self, top_number: u64) -> Outcome {
        let repository = Repository::new(&self.files, self.dir);
        let top = Top { number: top_number, overlay: None };
        match &self.name[HOOK_FILE.len()..] {
            [] => self.settings(&repository, top).await,
            [b',', question @ ..] => Outcome::Answer(self.ask(&repository, top, question).await),
            _ => Outcome::Stored,
        }
    }

    async fn settings(&self, repository: &Repository<'_>, top: Top) -> Outcome {
        let caller = Caller(self.header.thread);
        let look = move || {
            let may_be_git = caller.is_git() != Some(false);
            may_be_git.then(|| (caller.process(), caller.as_git_in(top)))
        };
        let Some((process, git)) = blocking(look).await else { return Outcome::Stored };
        let found = match git {
            Some(git) => self.hook().settings(repository, &git).await.ok(),
            None => None,
        };
        // Git would stop if it could not read the file, and plain git is always right.
        let (settings, mended) = found.unwrap_or((Settings::Plain, None));
        self.drop_pages(mended).await;
        if !settings.has_hook() {
            self.flush_for(process).await;
        }
        Outcome::Answer(entry_of(settings, Shown::InMount))
    }

    /// A plain git asks no question, and would miss a file whose times an mmap write has yet to move.
    /// It looks its settings up five times or more as it starts, and the first of those is enough.
    async fn flush_for(&self, process: Option<Process>) {
        let flushed_for = &self.connection.git_hook.flushed_for;
        let is_done = process.is_some() && *flushed_for.lock() == process;
        if !is_done && self.files.take_in_mmap_writes().await.is_ok() {
            *flushed_for.lock() = process;
        }
    }

    async fn ask(&self, repository: &Repository<'_>, top: Top, question: &[u8]) -> Answer {
        let fields = Vec::from_iter(str::from_utf8(question).unwrap_or_default().split(','));
        let [_, "2", token, detail] = fields[..] else { return Err(Errno::NOENT) };
        let InHeader { thread, uid, unique, .. } = self.header;
        let caller = Caller(thread);
        let look = move || caller.parent_if_alone_in(top).zip(caller.as_user(uid));
        let (pid, user) = blocking(look).await.unzip();
        let question = Question { pid, user: user.unwrap_or_default(), token, detail };
        let contents = self.hook().answer(repository, &question).await?;
        if let Some((overlay, pid)) = self.overlay().zip(pid)
            && self.hook().has_nothing_to_save(pid, repository.git_dir)
        {
            overlay.optional_locks().refuse(pid).await;
        }

        // Should an id come round again, the generation has the kernel drop its old pages.
        let (generation, settings) = (unique / 2, SETTINGS.len() as u64);
        let ino = FIRST_INO + settings + generation % (INOS - settings);
        let unread = &mut *self.connection.git_hook.unread.lock();
        unread.truncate(ANSWERS_KEPT - 1);
        let charge = self.files.charge_request(contents.len()).inspect_err(|_| unread.clear())?;
        let found = entry(ino, generation, &contents);
        unread.push_front((Unread { ino, bytes_left: contents.len(), contents }, charge));
        found
    }

    /// Lets the first git in a tree that had the old hook find a safe index.
    async fn probe(&self) -> Outcome {
        if self.is_git().await == Some(false) {
            return Outcome::Stored;
        }
        self.drop_pages(Hook::mend_old_index(&self.files, self.dir).await.ok().flatten()).await;
        Outcome::AsUsual
    }

    async fn mend_new_index(&self) -> Outcome {
        let is_git = self.is_git().await == Some(true);
        let writer = if is_git { Writer::Git { pid: self.header.thread } } else { Writer::Other };
        let mended = self.hook().mend_new_index(&self.files, (self.dir, &self.name), writer).await;
        self.drop_pages(mended.ok().flatten()).await;
        Outcome::AsUsual
    }

    async fn is_git(&self) -> Option<bool> {
        let caller = Caller(self.header.thread);
        blocking(move || caller.is_git()).await
    }

    async fn drop_pages(&self, mended: Option<Ino>) {
        if let Some(Ino(ino)) = mended {
            self.connection.drop_pages(ino).await;
        }
    }

    fn overlay(&self) -> Option<Arc<OverlayHook>> {
        self.connection.git_hook.overlay.get()?.upgrade()
    }

    fn hook(&self) -> &Hook {
        &self.connection.git_hook.hook
    }
}

enum Outcome {
    Answer(Answer),
    /// The lookup finds what the tree has, but the kernel must ask again for the next caller.
    Stored,
    /// The request is carried out like any other.
    AsUsual,
}

impl GitHook {
    /// Whether a thread that lists a directory is git. Only speed may depend on it, since the answer
    /// outlasts an `exec`.
    pub fn is_lister_git(&self, thread: u32) -> bool {
        if thread != 0 && self.listing_git.load(Ordering::Relaxed) == thread {
            return true;
        }
        let is_git = Caller(thread).is_git() == Some(true);
        if is_git {
            self.listing_git.store(thread, Ordering::Relaxed);
        }
        is_git
    }

    /// The mount must be quiesced.
    pub fn freeze(&self) -> FrozenGitHook {
        let unread = self.unread.lock().iter().map(|(answer, _)| answer.clone()).collect();
        FrozenGitHook { hook: self.hook.hand_over(), unread }
    }

    pub fn inherit(&self, FrozenGitHook { hook, unread }: FrozenGitHook, files: &Workspace) {
        self.hook.inherit(hook);
        let charged = |it: Unread| files.charge_request(it.contents.len()).ok().map(|c| (it, c));
        *self.unread.lock() = unread.into_iter().filter_map(charged).collect();
    }

    fn answer_about_file(&self, request: InHeader, mut args: Args<'_>) -> Answer {
        let (ino, unread) = (ino_of(request.node), &mut *self.unread.lock());
        let at = unread.iter().position(|(answer, _)| answer.ino == ino);
        let settings = SETTINGS.get((ino - FIRST_INO) as usize);
        let contents = at.map(|at| &unread[at].0.contents).or(settings).ok_or(Errno::IO)?.clone();
        match request.opcode {
            opcode::GETATTR => {
                let (valid, attr) = (FOREVER_SECONDS, attributes(ino, &contents));
                answer_with(abi::AttrOut { valid, attr, ..Default::default() })
            }
            opcode::READ => {
                let abi::TransferIn { offset, size, .. } = args.take()?;
                let rest = contents.slice(contents.len().min(offset as usize)..);
                let read = rest.slice(..rest.len().min(size as usize));
                // The kernel keeps what it has read, so an answer that it has read whole can go.
                if let Some(at) = at {
                    let (answer, _) = &mut unread[at];
                    answer.bytes_left = answer.bytes_left.saturating_sub(read.len());
                    unread.retain(|(answer, _)| answer.bytes_left > 0);
                }
                Ok(vec![read])
            }
            opcode::GETXATTR => Err(Errno::NODATA),
            _ => Err(Errno::PERM),
        }
    }
}

fn entry_of(settings: Settings, shown: Shown) -> Answer {
    let at = shown as usize * KINDS_OF_SETTINGS + settings as usize;
    entry(FIRST_INO + at as u64, 0, &SETTINGS[at])
}

fn entry(ino: u64, generation: u64, contents: &[u8]) -> Answer {
    let (node, attr_valid, attr) = (node_of(ino), FOREVER_SECONDS, attributes(ino, contents));
    answer_with(abi::EntryOut { node, generation, attr_valid, attr, ..Default::default() })
}

fn attributes(ino: u64, contents: &[u8]) -> abi::Attr {
    // The number fits 32 bits, for the sake of programs that can take no more.
    let (ino, size) = (u64::from(u32::MAX) - ino % INOS, contents.len() as u64);
    abi::Attr { ino, size, mode: libc::S_IFREG | 0o444, nlink: 1, ..Default::default() }
}
