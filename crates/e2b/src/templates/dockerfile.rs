//! Writes a Dockerfile that does what a template's steps do under E2B.

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use serde::Deserialize;
use serde_json::json;

use super::{EXTRAS, Extras, USUAL_USER, uploads};
use crate::refusal::{Refusal, Result};

/// Makes the user `$0` unless the image has it. With `$1`, that user may also use `sudo`, once it is there.
const ADD_USER: &str = r#"set -e
id -u "$0" >/dev/null 2>&1 || useradd --create-home --shell /bin/bash "$0" || adduser -D -s /bin/bash "$0"
[ -z "$1" ] || { mkdir -p /etc/sudoers.d; echo "$0 ALL=(ALL:ALL) NOPASSWD: ALL" >"/etc/sudoers.d/e2b-$0"; }"#;

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Step {
    #[serde(rename = "type")]
    kind: String,
    #[serde(default)]
    args: Vec<String>,
    files_hash: Option<String>,
    pub force: Option<bool>,
}

pub struct Dockerfile {
    lines: Vec<String>,
    user: String,
    workdir: Option<String>,
}

/// How E2B runs a script.
pub fn in_shell(script: &str, user: &str, starts_at_home: bool) -> [String; 4] {
    let name = user.split(':').next().unwrap_or_default();
    let own = exports([("USER", name), ("LOGNAME", name), ("E2B_SANDBOX", "true")]);
    let start = if starts_at_home { "cd ~ || exit; " } else { "" };
    ["/bin/bash".into(), "-l".into(), "-c".into(), format!("{own}{start}\n{script}")]
}

/// Commands that set these variables, whatever their text.
pub fn exports<'a>(variables: impl IntoIterator<Item = (&'a str, &'a str)>) -> String {
    let export =
        |(name, value)| format!("export '{}'; ", format!("{name}={value}").replace('\'', r"'\''"));
    variables.into_iter().map(export).collect()
}

/// E2B has root's shell fill a value in, and that has these variables even if the image does not.
fn with_roots_variables(value: &str) -> String {
    let mut parts = value.split('$');
    let mut filled = parts.next().unwrap_or_default().to_owned();
    for part in parts {
        let is_in_name = |it: char| it.is_ascii_alphanumeric() || it == '_';
        let (name, rest) = match part.strip_prefix('{') {
            Some(inner) => inner.split_once('}').unwrap_or_default(),
            None => part.split_at(part.find(|it| !is_in_name(it)).unwrap_or(part.len())),
        };
        filled += &match name {
            "HOME" => format!("${{HOME:-/root}}{rest}"),
            "USER" | "LOGNAME" => format!("${{{name}:-root}}{rest}"),
            _ => format!("${part}"),
        };
    }
    filled
}

impl Dockerfile {
    /// E2B gives every image its usual user, and starts in that user's home.
    pub fn from_image(image: &str) -> Result<Self> {
        let mut file = Self::from_template(image, USUAL_USER.into(), None)?;
        file.add_user(USUAL_USER, true)?;
        Ok(file)
    }

    pub fn from_template(base: &str, user: String, workdir: Option<String>) -> Result<Self> {
        Ok(Self {
            lines: vec![format!("FROM {}", word(base)?), format!("USER {}", word(&user)?)],
            user,
            workdir,
        })
    }

    pub fn add(&mut self, Step { kind, args, files_hash, .. }: &Step) -> Result<()> {
        let given = |at: usize| args.get(at).map(String::as_str).filter(|it| !it.is_empty());
        match (kind.to_ascii_uppercase().as_str(), given(0)) {
            ("RUN", Some(script)) => {
                let user = given(1).unwrap_or(&self.user).to_owned();
                self.run(&user, &in_shell(script, &user, self.workdir.is_none()))
            }
            ("USER", Some(user)) => self.add_user(user, given(1) == Some("true")),
            ("WORKDIR", Some(path)) => {
                let path = absolute(self.workdir.as_deref().unwrap_or("/"), path);
                self.lines.push(format!("WORKDIR {}", literal(&path)?));
                self.workdir = Some(path);
                Ok(())
            }
            ("ENV" | "ARG", Some(_)) if args.len() % 2 == 0 => {
                args.chunks(2).try_for_each(|it| self.set(&it[0], &it[1]))
            }
            ("COPY", Some(source)) if let (Some(target), Some(hash)) = (given(1), files_hash) => {
                self.copy(hash, source, target, given(2), given(3))
            }
            _ => Err(Refusal::not_served(format!("the step {kind:?} with the arguments {args:?}"))),
        }
    }

    pub fn finish(mut self, extras: Extras) -> String {
        let extras = json!(Extras { workdir: self.workdir, ..extras }).to_string();
        self.lines.push(format!("LABEL {EXTRAS}=\"{}\"\n", BASE64_STANDARD.encode(extras)));
        self.lines.join("\n")
    }

    fn run(&mut self, user: &str, words: &[String]) -> Result<()> {
        let run = format!("RUN {}", json!(words));
        match user == self.user {
            true => self.lines.push(run),
            false => self.lines.extend([
                format!("USER {}", word(user)?),
                run,
                format!("USER {}", self.user),
            ]),
        }
        Ok(())
    }

    fn add_user(&mut self, user: &str, has_sudo: bool) -> Result<()> {
        if user != "root" || has_sudo {
            let name = user.split(':').next().unwrap_or_default();
            self.run(
                "root",
                &["/bin/sh", "-c", ADD_USER, name, if has_sudo { "sudo" } else { "" }]
                    .map(String::from),
            )?;
        }
        self.lines.push(format!("USER {}", word(user)?));
        self.user = user.into();
        Ok(())
    }

    /// As under E2B, the value may name other variables.
    fn set(&mut self, name: &str, value: &str) -> Result<()> {
        if value.contains(['\n', '\r']) {
            return Err(Refusal::not_served(format!(
                "a line break in the template's variable {name:?}"
            )));
        }
        self.lines.push(format!(
            "ENV {}=\"{}\"",
            word(name)?,
            with_roots_variables(value).replace('\\', "\\\\").replace('"', "\\\"")
        ));
        Ok(())
    }

    /// The archive has only what the pattern matched, so all below the pattern's fixed start is copied.
    fn copy(
        &mut self,
        hash: &str,
        pattern: &str,
        target: &str,
        owner: Option<&str>,
        mode: Option<&str>,
    ) -> Result<()> {
        let fixed = pattern.split('/').take_while(|it| !it.contains(['*', '?', '[', '{']));
        let source = format!("/{}", Vec::from_iter(fixed).join("/"));
        let target = self.workdir.as_ref().map_or(target.into(), |start| absolute(start, target));
        let (base, owner) = (uploads::base_name(hash)?, word(owner.unwrap_or(&self.user))?);
        let mode =
            mode.map(word).transpose()?.map(|it| format!(" --chmod={it}")).unwrap_or_default();
        let paths = json!([literal(&source)?, literal(&target)?]);
        self.lines.push(format!(
            "COPY --from={base} --e2b-user={} --chown={owner}{mode} {paths}",
            self.user
        ));
        Ok(())
    }
}

fn absolute(start: &str, path: &str) -> String {
    if path.starts_with('/') {
        path.into()
    } else {
        format!("{}/{path}", start.trim_end_matches('/'))
    }
}

/// Refuses a name that a Dockerfile would take for more than a name.
fn word(text: &str) -> Result<&str> {
    let is_plain = text.bytes().all(|it| it.is_ascii_alphanumeric() || b"-_./:@+".contains(&it));
    let is_word = is_plain && !text.is_empty() && !text.starts_with('-');
    is_word
        .then_some(text)
        .ok_or_else(|| Refusal::invalid(format!("{text:?} is not a usable name")))
}

/// Keeps a Dockerfile from filling in any part of a path.
fn literal(path: &str) -> Result<String> {
    if path.contains(char::is_control) {
        return Err(Refusal::not_served(format!("the path {path:?} in a template")));
    }
    Ok(format!("\"{}\"", path.replace('\\', "\\\\").replace('"', "\\\"").replace('$', "\\$")))
}
