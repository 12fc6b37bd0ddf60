//! Progress bars, which are drawn on stderr if that is a terminal.

use std::sync::Arc;
use std::time::Duration;

use forklog_disk::{OnProgress, Progress};
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};

/// Erased when dropped. `template` is `indicatif`'s.
pub fn progress_bar(template: &str) -> ProgressBar {
    let style = ProgressStyle::with_template(template).expect("templates are constants");
    let bar = ProgressBar::no_length().with_style(style).with_finish(ProgressFinish::AndClear);
    if !bar.is_hidden() {
        bar.enable_steady_tick(Duration::from_millis(100));
    }
    bar
}

pub fn show_progress(bar: &ProgressBar) -> Option<OnProgress> {
    let shown = bar.clone();
    let show = move |progress: Progress| {
        shown.set_length(progress.bytes_total);
        shown.set_position(progress.bytes);
        shown.set_message(format!("{}/{} files", progress.files, progress.files_total));
    };
    (!bar.is_hidden()).then(|| Arc::new(show) as _)
}
