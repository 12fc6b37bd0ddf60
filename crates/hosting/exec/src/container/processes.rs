//! A container's processes, as `/proc` describes them.

use std::fs;
use std::io;
use std::path::Path;

/// The init and the supervisors have it, and every command gives it up for good.
const CAP_SYS_ADMIN: u64 = 1 << 21;
const PF_EXITING: u64 = 4;

/// The fields of a process's `stat`, or of a thread's.
pub struct Stat {
    pub id: i32,
    pub name: String,
    /// Whether all its threads have ended.
    pub is_zombie: bool,
    /// Whether this thread has begun to end.
    pub is_exiting: bool,
    /// See [`forklog_init::Request::mark`].
    pub mark: u64,
    /// As `wait` would give it. It is there from the moment at which a fatal signal is sent.
    pub exit_status: u64,
}

impl Stat {
    /// Blocks while the process is in an `exec`, which may wait for the mount.
    pub fn of(dir: &Path) -> io::Result<Self> {
        Self::parse(&fs::read(dir.join("stat"))?).ok_or_else(|| io::ErrorKind::NotFound.into())
    }

    /// A program chooses its own name, which stands in parentheses before the other fields.
    pub fn parse(text: &[u8]) -> Option<Self> {
        let text = String::from_utf8_lossy(text);
        let (id, rest) = text.split_once(" (")?;
        let (name, rest) = rest.rsplit_once(") ")?;
        let fields = Vec::from_iter(rest.split_whitespace());
        // The numbers are those of proc_pid_stat(5).
        let field = |number: usize| fields.get(number - 3)?.parse::<u64>().ok();
        Some(Self {
            id: id.parse().ok()?,
            name: name.to_owned(),
            // `X` shows while its parent is reaping it, which a busy machine can draw out.
            is_zombie: matches!(*fields.first()?, "Z" | "X") && field(20)? <= 1,
            is_exiting: field(9)? & PF_EXITING != 0,
            mark: field(25)?,
            exit_status: field(52).unwrap_or(0),
        })
    }
}

/// A live process that a command or a service has started.
pub struct Process {
    pub stat: Stat,
    /// Whether it is in the init's own PID namespace, and not in one below that.
    pub is_beside_init: bool,
}

/// Blocks. The shim's `/proc` has nothing below its own namespace but the container.
pub fn all() -> io::Result<Vec<Process>> {
    let describe = |dir: &Path| {
        let status = fs::read(dir.join("status")).ok()?;
        let status = String::from_utf8_lossy(&status);
        let field = |name| status.lines().find_map(|line| line.strip_prefix(name));
        let depth = field("NSpid:")?.split_whitespace().count();
        let capabilities = u64::from_str_radix(field("CapBnd:")?.trim(), 16).ok()?;
        if depth < 2 || capabilities & CAP_SYS_ADMIN != 0 {
            return None;
        }
        let stat = Stat::of(dir).ok().filter(|it| !it.is_zombie)?;
        Some(Process { stat, is_beside_init: depth == 2 })
    };
    Ok(fs::read_dir("/proc")?.flatten().filter_map(|entry| describe(&entry.path())).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_name_cannot_pass_for_the_fields() {
        let own = fs::read_to_string("/proc/self/stat").unwrap();
        let (_, fields) = own.rsplit_once(") ").unwrap();
        let stat = Stat::parse(format!("7 (a) Z 1 (\n) {fields}").as_bytes()).unwrap();
        assert_eq!((stat.id, &*stat.name, stat.is_zombie), (7, "a) Z 1 (\n", false));
    }

    #[test]
    fn a_process_that_is_being_reaped_is_dead() {
        let text = format!("7 (sh) X{}", " 0".repeat(49));
        assert!(Stat::parse(text.as_bytes()).unwrap().is_zombie);
    }
}
