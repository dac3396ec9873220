//! Reads and writes WebSocket frames. The library decodes only their headers: its own reader allocates the
//! announced length at once, and its writer makes a system call for each message.

use std::io::{self, IoSlice};

use bytes::BufMut;
use futures_util::{StreamExt, TryStreamExt};
use jonquil_api::limits::MAX_REQUEST_BYTES;
use smallvec::SmallVec;
use soketto::Parsing;
use soketto::base::{Codec, Header, OpCode};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

use crate::connection::Connection;
use crate::memory::Json;
use crate::message::InputBuffer;
use crate::outbox::{Frame, Priority};
use crate::request::{CallError, Request, Transport};

const MAX_FRAME_HEADER_BYTES: usize = 14;
/// Memory that is reserved for a payload ahead of its bytes.
const READ_AHEAD_BYTES: usize = 64 << 10;
const NORMAL_CLOSURE_STATUS: u16 = 1000;
const TRY_AGAIN_STATUS: u16 = 1013;

pub fn encode_close_frame(reason: Option<&str>) -> Vec<u8> {
    let (status, reason) = reason.map_or((NORMAL_CLOSURE_STATUS, ""), |reason| (TRY_AGAIN_STATUS, reason));
    let payload = [&status.to_be_bytes(), reason.as_bytes()].concat();
    [Codec::new().encode_header(Header::new(OpCode::Close).set_payload_len(payload.len())), &payload].concat()
}

/// Reads one message. Returns `None` for a control frame, which it also answers.
pub async fn read_request(
    reader: &mut (impl AsyncRead + Unpin),
    connection: &Connection,
) -> io::Result<Option<Request>> {
    let mut input = InputBuffer::new(connection.memory.create_charge());
    let mut announced_bytes = None;
    loop {
        // One buffer holds thousands of empty frames, which would otherwise occupy the thread without a yield.
        tokio::task::coop::consume_budget().await;
        let header = read_header(reader).await?;
        if header.opcode().is_control() {
            answer_control_frame(reader, &header, connection).await?;
            match announced_bytes {
                Some(_) => continue,
                None => return Ok(None),
            }
        }
        if (header.opcode() == OpCode::Continue) != announced_bytes.is_some() {
            return Err(io::Error::other("the fragments of a message are out of order"));
        }
        let byte_count = *announced_bytes.insert(announced_bytes.unwrap_or(0) + header.payload_len() as u64);
        let result = if byte_count > MAX_REQUEST_BYTES.into() {
            tokio::io::copy(&mut reader.take(header.payload_len() as u64), &mut tokio::io::sink()).await?;
            Err(CallError::for_oversized_request())
        } else {
            read_payload(reader, &header, &mut input).await?;
            Ok(&*input.get_bytes())
        };
        if header.is_fin() {
            return Ok(Some(Request::new(result, Transport::WebSocket, connection)));
        }
    }
}

async fn read_header(reader: &mut (impl AsyncRead + Unpin)) -> io::Result<Header> {
    let (mut bytes, mut length) = ([0; MAX_FRAME_HEADER_BYTES], 0);
    loop {
        match Codec::new().decode_header(&bytes[..length]).map_err(io::Error::other)? {
            Parsing::Done { value, .. } => return Ok(value),
            Parsing::NeedMore(count) => length += reader.read_exact(&mut bytes[length..][..count]).await?,
        }
    }
}

async fn read_payload(
    reader: &mut (impl AsyncRead + Unpin),
    header: &Header,
    input: &mut InputBuffer,
) -> io::Result<()> {
    let (start, mut missing_bytes) = (input.get_bytes().len(), header.payload_len());
    while missing_bytes > 0 {
        let mut spare = input.reserve_bytes(missing_bytes.min(READ_AHEAD_BYTES)).limit(missing_bytes);
        match reader.read_buf(&mut spare).await? {
            0 => return Err(io::ErrorKind::UnexpectedEof.into()),
            byte_count => missing_bytes -= byte_count,
        }
    }
    // Whole words let the compiler use vector instructions.
    let (words, remainder) = input.get_bytes()[start..].as_chunks_mut();
    words.iter_mut().for_each(|word| *word = (u32::from_be_bytes(*word) ^ header.mask()).to_be_bytes());
    Codec::apply_mask(header, remainder);
    Ok(())
}

async fn answer_control_frame(
    reader: &mut (impl AsyncRead + Unpin),
    header: &Header,
    connection: &Connection,
) -> io::Result<()> {
    let mut payload = InputBuffer::new(connection.memory.create_charge());
    read_payload(reader, header, &mut payload).await?;
    match header.opcode() {
        OpCode::Ping => {
            let mut message = connection.create_message();
            message.push_bytes(payload.get_bytes().to_vec());
            connection.outbox.push_frame(Priority::High, Frame { opcode: OpCode::Pong, message });
        }
        OpCode::Close => _ = connection.outbox.close_queues(),
        _ => {}
    }
    Ok(())
}

/// Writes all of `frames` without copying them, in one system call if the socket has room.
pub async fn write_frames(writer: &mut (impl AsyncWrite + Unpin), frames: &[Frame]) -> io::Result<()> {
    let encode_header = |frame: &Frame| -> SmallVec<[u8; MAX_FRAME_HEADER_BYTES]> {
        Codec::new().encode_header(Header::new(frame.opcode).set_payload_len(frame.message.get_size())).into()
    };
    let (headers, mut slices): (Vec<_>, _) = (frames.iter().map(encode_header).collect(), Vec::new());
    for (header, frame) in headers.iter().zip(frames) {
        slices.push(IoSlice::new(header));
        for part in frame.message.get_parts() {
            match part {
                Json::Buffered { bytes, .. } => slices.push(IoSlice::new(bytes)),
                Json::Windowed(json) => {
                    write_slices(writer, &mut std::mem::take(&mut slices)).await?;
                    let mut windows = json.clone().stream_windows(frame.message.get_account()).boxed();
                    while let Some(window) = windows.try_next().await? {
                        writer.write_all(&window).await?;
                    }
                }
            }
        }
    }
    write_slices(writer, &mut slices).await
}

async fn write_slices(
    writer: &mut (impl AsyncWrite + Unpin),
    mut unsent: &mut [IoSlice<'_>],
) -> io::Result<()> {
    while !unsent.is_empty() {
        match writer.write_vectored(unsent).await? {
            0 => return Err(io::ErrorKind::WriteZero.into()),
            byte_count => IoSlice::advance_slices(&mut unsent, byte_count),
        }
    }
    Ok(())
}
