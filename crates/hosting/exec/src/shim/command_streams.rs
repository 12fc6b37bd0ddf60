//! A command's output and input as streams, for as long as they flow.
//!
//! They use the same buffers and offsets as `exec/read` and `exec/write`, with which a caller goes on
//! whenever its stream ends. So a command that is quiet holds no connection, and an outcome comes only by
//! a call.

use std::time::Duration;

use forklog_core::Result;
use forklog_protocol::Wire;
use forklog_protocol::api::{InputSource, offset_message, take_offset};
use forklog_protocol::stream::{STREAM_PIECE_BYTES_MAX, Stream};
use tokio::time::timeout;

use super::channels::expect_message;
use super::running::{Command, State};

/// It is shorter than a client's patience, so that the end of a flow does not look like a failure.
const IDLE_TIME: Duration = Duration::from_millis(200);

pub async fn send(command: &Command, stream: &mut Stream) -> Result<()> {
    let offsets = |message: &mut _| Result::<_>::Ok([take_offset(message)?, take_offset(message)?]);
    let mut first = expect_message(stream).await?;
    let mut sent = offsets(&mut first)?;
    let reader = if first.is_empty() { 0 } else { take_offset(&mut first)? as u32 };
    command.note_taken(reader, sent)?;
    let Stream { sender, receiver } = stream;
    let free_taken = async {
        while let Some(mut message) = receiver.receive().await? {
            command.note_taken(reader, offsets(&mut message)?)?;
        }
        Ok(())
    };
    let send_all = async {
        loop {
            let before = sent;
            let has_news = |state: &State| {
                let mut outputs = state.outputs.iter().zip(before);
                state.outcome.is_some() || outputs.any(|(it, sent)| it.end() > sent)
            };
            let _ = timeout(IDLE_TIME, command.until(has_news)).await;
            for (index, sent) in sent.iter_mut().enumerate() {
                let mut message = vec![index as u8 + 1];
                let room = STREAM_PIECE_BYTES_MAX - message.len();
                let len =
                    command.state.borrow().outputs[index].copy_from(*sent, room, &mut message);
                if len > 0 {
                    *sent += len as u64;
                    sender.send(message.into()).await?;
                }
            }
            if sent == before {
                return sender.finish().await;
            }
        }
    };
    tokio::try_join!(free_taken, send_all).map(drop)
}

pub async fn receive(command: &Command, stream: &mut Stream) -> Result<()> {
    let source: InputSource = Wire::Json.decode(&expect_message(stream).await?)?;
    while let Ok(message) = timeout(IDLE_TIME, stream.receiver.receive()).await
        && let Some(mut data) = message?
    {
        let (offset, mut input) = (take_offset(&mut data)?, command.input.subscribe());
        let _ = timeout(IDLE_TIME, input.wait_for(|it| !it.is_full())).await;
        let written = command.give_input(&source, offset, &data, false)?;
        if written.full || written.earlier_input.is_some() {
            break;
        }
        stream.sender.send(offset_message(&[written.offset])).await?;
    }
    stream.sender.finish().await
}
