//! Reads one version of a file or a directory of a mounted workspace.

use bytes::Bytes;
use forklog_core::Result;
use forklog_protocol::api::{Channel, ChannelQuery, Get, Got, GotStatus, offset_message};
use forklog_protocol::stream::Stream;

use crate::Client;
use crate::reconnects::{Break, Reconnects, unless_silent};

pub struct Download {
    /// Of a file. It is not known of a large archive.
    pub size: Option<u64>,
    /// See [`Got::status`].
    pub status: Option<GotStatus>,
    client: Client,
    first: Bytes,
    /// It is `None` once there is nothing more to fetch.
    rest: Option<Rest>,
}

struct Rest {
    offset: u64,
    reconnects: Reconnects,
    stream: Option<Stream>,
}

impl Client {
    pub async fn get(&self, call: &Get) -> Result<Download> {
        let Got { size, data_base64, version, status } = self.call_long(call).await?;
        let (first, lease) = (Bytes::from(data_base64.bytes()?), call.lease);
        let rest = version.map(|key| Rest {
            offset: first.len() as u64,
            reconnects: Reconnects::new(self, Channel::Get, &ChannelQuery { lease, key }),
            stream: None,
        });
        let size = (!call.archive || rest.is_none()).then_some(size);
        Ok(Download { size, status, client: self.clone(), first, rest })
    }
}

impl Download {
    /// Only the final `None` shows that the bytes are all of one version.
    pub async fn next(&mut self) -> Result<Option<Bytes>> {
        if !self.first.is_empty() {
            return Ok(Some(std::mem::take(&mut self.first)));
        }
        let Some(rest) = &mut self.rest else { return Ok(None) };
        let piece = tokio::select! {
            biased;
            piece = rest.next() => piece?,
            error = self.client.stalled() => return Err(error),
        };
        self.rest.take_if(|_| piece.is_none());
        Ok(piece)
    }
}

impl Rest {
    async fn next(&mut self) -> Result<Option<Bytes>> {
        loop {
            match self.receive().await {
                Ok(piece) => return Ok(piece),
                Err(cause) => self.reconnects.recover(cause).await?,
            }
        }
    }

    /// The stream is put back only if it has worked, so a failure or a drop leads to a new one.
    async fn receive(&mut self) -> Result<Option<Bytes>, Break> {
        let mut stream = match self.stream.take() {
            Some(stream) => stream,
            None => {
                let mut stream = self.reconnects.open().await?;
                stream.sender.send(offset_message(&[self.offset])).await?;
                stream
            }
        };
        let Some(piece) =
            unless_silent(self.reconnects.patience, stream.receiver.receive()).await?
        else {
            // This only lets the host close the file sooner.
            let _ = stream.sender.finish().await;
            return Ok(None);
        };
        self.offset += piece.len() as u64;
        self.reconnects.note_progress();
        self.stream = Some(stream);
        Ok(Some(piece))
    }
}
