//! A TCP connection as a stream. The end of a direction is a FIN, and a failure is a reset.

use std::io;
use std::net::Shutdown;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::{Buf, Bytes};
use forklog_core::{Error, Result};
use forklog_protocol::stream::{Receiver, STREAM_PIECE_BYTES_MAX, Sender, Stream};
use socket2::SockRef;
use tokio::net::TcpStream;

/// Tokio's own halves would send a FIN when dropped, which would pass a failure off as the end.
struct Half(Arc<TcpStream>);

pub fn tcp_stream(socket: TcpStream) -> Result<Stream> {
    socket.set_nodelay(true).map_err(broken)?;
    // The connection is then reset even if this process is killed.
    SockRef::from(&socket).set_linger(Some(Duration::ZERO)).map_err(broken)?;
    let socket = Arc::new(socket);
    Ok(Stream { sender: Box::new(Half(socket.clone())), receiver: Box::new(Half(socket)) })
}

#[async_trait]
impl Sender for Half {
    async fn send(&mut self, mut data: Bytes) -> Result<()> {
        while !data.is_empty() {
            self.0.writable().await.map_err(broken)?;
            match self.0.try_write(&data) {
                Err(cause) if cause.kind() == io::ErrorKind::WouldBlock => {}
                written => data.advance(written.map_err(broken)?),
            }
        }
        Ok(())
    }

    async fn finish(&mut self) -> Result<()> {
        SockRef::from(&*self.0).shutdown(Shutdown::Write).map_err(broken)
    }

    async fn close(&mut self, outcome: &Result<()>) {
        if outcome.is_ok() {
            let _ = SockRef::from(&*self.0).set_linger(None);
        }
    }
}

#[async_trait]
impl Receiver for Half {
    async fn receive(&mut self) -> Result<Option<Bytes>> {
        loop {
            self.0.readable().await.map_err(broken)?;
            let mut data = Vec::with_capacity(STREAM_PIECE_BYTES_MAX);
            match self.0.try_read_buf(&mut data) {
                Err(cause) if cause.kind() == io::ErrorKind::WouldBlock => {}
                read => return Ok((read.map_err(broken)? > 0).then(|| data.into())),
            }
        }
    }
}

/// The program at the other end chose this, so it is no outage.
fn broken(cause: io::Error) -> Error {
    Error::interrupted(format!("the connection was broken: {cause}"))
}
