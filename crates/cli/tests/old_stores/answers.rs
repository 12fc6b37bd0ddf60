//! Asks a store the questions that its writer answered when it was frozen.

use std::fs;
use std::path::Path;
use std::process::Command;

use bytes::Bytes;
use serde_json::Value;

use crate::common::LISTING;
use crate::{KEPT, Rig, objects_in};

/// Whether `now` says all that `then` did. A later release may add members.
fn includes(now: &Value, then: &Value) -> bool {
    match (now, then) {
        (Value::Object(_), Value::Object(then)) => {
            then.iter().all(|(name, then)| includes(&now[name], then))
        }
        (Value::Array(now), Value::Array(then)) => {
            now.len() == then.len() && now.iter().zip(then).all(|(now, then)| includes(now, then))
        }
        _ => now == then,
    }
}

pub fn check_answers(kept: &Path, objects: impl IntoIterator<Item = (String, Bytes)>) {
    let read = |name| fs::read_to_string(kept.join(name)).unwrap();
    let (ids, questions) = (read("ids.sh"), read("questions.sh"));
    let answers: Vec<String> = serde_json::from_str(&read("answers.json")).unwrap();
    let questions = Vec::from_iter(questions.lines().skip(1));
    assert_eq!(questions.len(), answers.len());
    let files =
        format!("files() (cd $(mktemp -dp .); forklog export $1 out >&2; cd out; {LISTING})");
    let value = |text: &str| serde_json::from_str(text).unwrap_or(Value::from(text));

    let rig = Rig::new();
    rig.upload(objects);
    rig.adopt();
    for (question, then) in questions.into_iter().zip(answers) {
        let now = rig.shell.sh(&format!("{ids}\n{files}\n{question}"));
        assert!(includes(&value(&now), &value(&then)), "{question}\nthen: {then}\nnow: {now}");
    }
}

/// It has 256 shards, and repositories with the tokens and journals of that release's git hook.
#[test]
fn a_store_of_format_2_gives_the_answers_that_its_writer_did() {
    let kept = Path::new(KEPT).join("format-2");
    check_answers(&kept, packed_objects(&kept));
}

/// Plain git would trust such a cache by the times of directories, in whole seconds.
#[test]
fn git_does_not_use_a_cache_of_untracked_files_that_the_hook_of_format_2_left() {
    let (kept, rig) = (Path::new(KEPT).join("format-2"), Rig::new());
    rig.upload(packed_objects(&kept));
    rig.adopt();
    let look = "ls -lR .git >/dev/null; grep -c UNTR .git/index
        for top in . inner; do GIT_TRACE2_PERF=1 git -C $top status 2>&1 | grep -c opendir; done";
    let run = format!(". {}/ids.sh; forklog run $primed -- sh -c '{look}; true'", kept.display());
    assert_eq!(rig.shell.sh(&run), "1\n0\n0");
}

fn packed_objects(kept: &Path) -> Vec<(String, Bytes)> {
    let scratch = tempfile::tempdir().unwrap();
    let mut tar = Command::new("tar");
    tar.arg("-xzf").arg(kept.join("objects.tar.gz")).current_dir(&scratch);
    assert!(tar.status().unwrap().success());
    objects_in(scratch.path())
}
