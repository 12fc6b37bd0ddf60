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
    rig.up();
    for (question, then) in questions.into_iter().zip(answers) {
        let now = rig.shell.sh(&format!("{ids}\n{files}\n{question}"));
        assert!(includes(&value(&now), &value(&then)), "{question}\nthen: {then}\nnow: {now}");
    }
}

/// It has 256 shards, and repositories with the tokens and journals of that release's git hook.
#[test]
fn a_store_of_format_2_gives_the_answers_that_its_writer_did() {
    let (kept, scratch) = (Path::new(KEPT).join("format-2"), tempfile::tempdir().unwrap());
    let mut tar = Command::new("tar");
    tar.arg("-xzf").arg(kept.join("objects.tar.gz")).current_dir(&scratch);
    assert!(tar.status().unwrap().success());
    check_answers(&kept, objects_in(scratch.path()));
}
