//! This process's terminal, while it stands for a remote command's.

use std::io;

use forklog_protocol::api::TerminalSize;
use rustix::termios::{OptionalActions, Termios, tcgetattr, tcgetwinsize, tcsetattr};

const DEFAULT_SIZE: TerminalSize = TerminalSize { rows: 24, columns: 80 };

pub fn size() -> TerminalSize {
    let size = tcgetwinsize(io::stdin()).or_else(|_| tcgetwinsize(io::stdout()));
    let size = size.ok().filter(|it| it.ws_row > 0 && it.ws_col > 0);
    size.map_or(DEFAULT_SIZE, |it| TerminalSize { rows: it.ws_row, columns: it.ws_col })
}

/// Until it is dropped, every key is passed on as it is typed, Ctrl-C too, and none is echoed.
pub struct RawMode(Termios);

impl RawMode {
    /// `None` if the input is no terminal.
    pub fn enter() -> Option<Self> {
        let before = tcgetattr(io::stdin()).ok()?;
        let mut raw = before.clone();
        raw.make_raw();
        tcsetattr(io::stdin(), OptionalActions::Now, &raw).ok().map(|()| Self(before))
    }
}

impl Drop for RawMode {
    fn drop(&mut self) {
        let _ = tcsetattr(io::stdin(), OptionalActions::Drain, &self.0);
    }
}
