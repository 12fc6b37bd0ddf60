//! `--chown` and `--chmod`.

use forklog_core::{Error, Result};
use forklog_protocol::api::Owner;
use forklog_tree::{Inode, Kind, Tree};

use super::paths::read_text;

pub const ROOT: Owner = Owner { uid: 0, gid: 0 };

/// What an instruction says of the files that it makes, in place of what their source has.
#[derive(Clone, Default)]
pub struct Overrides {
    pub owner: Option<Owner>,
    pub chmod: Option<Chmod>,
}

impl Overrides {
    pub fn apply(&self, inode: Inode) -> Inode {
        let own = Owner { uid: inode.uid.unwrap_or(0), gid: inode.gid.unwrap_or(0) };
        let Owner { uid, gid } = self.owner.unwrap_or(own);
        let chmod = self.chmod.as_ref().filter(|_| inode.kind != Kind::Symlink);
        let mode = chmod.map_or(inode.mode, |chmod| chmod.mode_for(&inode));
        Inode { uid: Some(uid), gid: Some(gid), mode, ..inode }
    }
}

/// Looks `USER[:GROUP]` up in the image. A user that is given by number has the group of that number.
pub async fn owner_in(tree: &Tree, who: &str) -> Result<Owner> {
    let (user, group) = who.split_once(':').unwrap_or((who, ""));
    let number = |text: &str| match text {
        "" | "root" => Some(0),
        _ => text.parse().ok().filter(|id| *id != u32::MAX),
    };
    let field = |table: &str, name: &str, index: usize| {
        let row = table.lines().find(|row| row.split(':').next() == Some(name));
        row.and_then(|row| row.split(':').nth(index)?.parse().ok())
            .ok_or_else(|| Error::invalid(format!("the image has no user or group {name:?}")))
    };
    let mut owner = match number(user) {
        Some(id) => Owner { uid: id, gid: id },
        None => {
            let users = read_text(tree, "/etc/passwd").await?;
            Owner { uid: field(&users, user, 2)?, gid: field(&users, user, 3)? }
        }
    };
    match number(group) {
        _ if !who.contains(':') => {}
        Some(id) => owner.gid = id,
        None => owner.gid = field(&read_text(tree, "/etc/group").await?, group, 2)?,
    }
    Ok(owner)
}

/// The home of `USER[:GROUP]`, by name or number, or else the root.
pub async fn home_in(tree: &Tree, who: &str) -> Result<String> {
    let (user, table) = (who.split(':').next(), read_text(tree, "/etc/passwd").await?);
    let row = table.lines().find(|row| [0, 2].iter().any(|at| row.split(':').nth(*at) == user));
    Ok(row.and_then(|row| row.split(':').nth(5)).unwrap_or("/").into())
}

#[derive(Clone)]
pub enum Chmod {
    Octal(u16),
    Symbolic(Vec<Clause>),
}

/// One such as `go-w`.
#[derive(Clone)]
pub struct Clause {
    whose: u16,
    operator: char,
    bits: u16,
    /// It has an `X`, which counts for directories and for files that someone may run.
    searches: bool,
}

impl Chmod {
    pub fn parse(text: &str) -> Result<Self> {
        let chmod = match u16::from_str_radix(text, 8) {
            Ok(mode @ ..=0o7777) if !text.starts_with('+') => Some(Self::Octal(mode)),
            _ => text.split(',').map(Clause::parse).collect::<Option<_>>().map(Self::Symbolic),
        };
        chmod.ok_or_else(|| Error::invalid("--chmod takes a mode such as 755 or u+x,go-w"))
    }

    fn mode_for(&self, inode: &Inode) -> u16 {
        let apply = |mode: u16, clause: &Clause| {
            let searches = clause.searches && (inode.kind == Kind::Directory || mode & 0o111 != 0);
            let bits = clause.whose & (clause.bits | if searches { 0o111 } else { 0 });
            match clause.operator {
                '+' => mode | bits,
                '-' => mode & !bits,
                _ => mode & !clause.whose | bits,
            }
        };
        match self {
            Self::Octal(mode) => *mode,
            Self::Symbolic(clauses) => clauses.iter().fold(inode.mode, apply),
        }
    }
}

impl Clause {
    fn parse(text: &str) -> Option<Self> {
        const WHOSE: &[(char, u16)] = &[('u', 0o4700), ('g', 0o2070), ('o', 0o1007), ('a', 0o7777)];
        const BITS: &[(char, u16)] =
            &[('r', 0o444), ('w', 0o222), ('x', 0o111), ('s', 0o6000), ('t', 0o1000), ('X', 0)];
        let sum = |letters: &str, table: &[(char, u16)]| {
            let bits_of = |letter| Some(table.iter().find(|(it, _)| *it == letter)?.1);
            letters.chars().try_fold(0, |sum, letter| Some(sum | bits_of(letter)?))
        };
        let operator = text.chars().find(|it| "+-=".contains(*it))?;
        let (whose, letters) = text.split_once(operator)?;
        let whose = sum(if whose.is_empty() { "a" } else { whose }, WHOSE)?;
        Some(Self { whose, operator, bits: sum(letters, BITS)?, searches: letters.contains('X') })
    }
}
