//! The files that a template's `COPY` steps read. Each archive becomes a base, named by the caller's hash.

use std::io::{self, BufRead, BufReader, Read, Seek};
use std::path::Path as FilePath;
use std::sync::Arc;

use axum::extract::{Request, State};
use axum::http::StatusCode;
use flate2::bufread::MultiGzDecoder;
use forklog_client::{Client, Import, fresh_key};
use futures::TryStreamExt;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use tokio::io::AsyncReadExt;
use tokio::sync::Semaphore;
use tokio_util::io::StreamReader;

use super::show_base;
use crate::front::{Caller, Front};
use crate::http::{Json, Path, authority, header, now_ms};
use crate::refusal::{Refusal, Result};

const PURPOSE: &str = "upload";
const TICKET_MS: u64 = 3_600_000;
/// Together these bound the temporary files. The size holds both before and after decompression.
const BYTES_MAX: u64 = 8 << 30;
const UPLOADS_AT_ONCE: usize = 8;
const GZIP_MARK: [u8; 2] = [0x1f, 0x8b];

/// The upload itself comes with no key, so its URL has the caller's, encrypted.
#[derive(Serialize, Deserialize)]
struct Ticket {
    token: String,
    base: String,
    until: u64,
}

pub fn base_name(hash: &str) -> Result<String> {
    match (1..=128).contains(&hash.len()) && hash.bytes().all(|it| it.is_ascii_alphanumeric()) {
        true => Ok(format!("e2b/files/{hash}")),
        false => Err(Refusal::invalid(format!("{hash:?} is not a hash of files"))),
    }
}

pub async fn link(
    Caller { front, client, token }: Caller,
    Path((_, hash)): Path<(String, String)>,
    request: Request,
) -> Result<(StatusCode, Json<Value>)> {
    let base = base_name(&hash)?;
    let present = show_base(&client, &base).await?.is_some();
    let ticket = front.secret.encrypt(
        PURPOSE,
        &fresh_key(),
        &Ticket { token, base, until: now_ms() + TICKET_MS },
    );
    let own = if front.args.tls_cert.is_some() { "https" } else { "http" };
    let scheme = header(request.headers(), "x-forwarded-proto").unwrap_or(own);
    let url =
        format!("{scheme}://{}/uploads/{ticket}", authority(request.uri(), request.headers()));
    Ok((StatusCode::CREATED, Json(json!({ "present": present, "url": url }))))
}

pub async fn receive(
    State(front): State<Arc<Front>>,
    Path(ticket): Path<String>,
    request: Request,
) -> Result<StatusCode> {
    static TURNS: Semaphore = Semaphore::const_new(UPLOADS_AT_ONCE);
    let ticket = front.secret.decrypt::<Ticket>(PURPOSE, &ticket).filter(|it| it.until > now_ms());
    let Ticket { token, base, .. } =
        ticket.ok_or_else(|| Refusal::unauthorized("the link is wrong or has expired"))?;
    let (client, _turn) = (front.caller(&token)?.client, TURNS.acquire().await);
    let unpacked = async {
        let body =
            StreamReader::new(request.into_body().into_data_stream().map_err(io::Error::other));
        let mut archive = tokio::fs::File::from_std(tempfile::tempfile()?);
        tokio::io::copy(&mut body.take(BYTES_MAX), &mut archive).await?;
        let archive = archive.into_std().await;
        tokio::task::spawn_blocking(|| unpack(archive)).await?
    };
    let bad = |cause| {
        Refusal::invalid(format!("cannot unpack the files, of up to {BYTES_MAX} bytes: {cause}"))
    };
    let dir = unpacked.await.map_err(bad)?;
    // The SDK uploads files that are present only if its user has said that those are wrong.
    let replaced = show_base(&client, &base).await?.map(|it| it.base.to_string());
    store(&client, dir.path(), &base, replaced).await.map(|()| StatusCode::OK)
}

/// The library keeps every name inside the directory.
fn unpack(mut file: std::fs::File) -> io::Result<tempfile::TempDir> {
    file.rewind()?;
    let mut reader = BufReader::new(file);
    let plain: Box<dyn Read> = match reader.fill_buf()?.starts_with(&GZIP_MARK) {
        true => Box::new(MultiGzDecoder::new(reader)),
        false => Box::new(reader),
    };
    let (mut archive, dir) = (tar::Archive::new(plain.take(BYTES_MAX)), tempfile::tempdir()?);
    archive.unpack(dir.path())?;
    match archive.into_inner().limit() {
        0 => Err(io::ErrorKind::FileTooLarge.into()),
        _ => Ok(dir),
    }
}

/// Makes a base that has one `file`, unless there is one of that name.
pub async fn store_text(client: &Client, name: &str, file: &str, text: &str) -> Result<()> {
    let dir = tempfile::tempdir().map_err(Refusal::internal)?;
    tokio::fs::write(dir.path().join(file), text).await.map_err(Refusal::internal)?;
    store(client, dir.path(), name, None).await
}

/// Makes a base of exactly the files in `dir`, which takes its name from the one that is `replaced`.
async fn store(
    client: &Client,
    dir: &FilePath,
    name: &str,
    replaced: Option<String>,
) -> Result<()> {
    let import = Import {
        from: replaced.clone(),
        name: Some(name.into()),
        verbatim: Some(Arc::new(|_, _| true)),
        ..Import::default()
    };
    match client.import(dir, import).await {
        // Another caller has brought the same files.
        Err(_)
            if show_base(client, name)
                .await?
                .is_some_and(|it| Some(it.base.to_string()) != replaced) =>
        {
            Ok(())
        }
        imported => Ok(imported.map(drop)?),
    }
}
