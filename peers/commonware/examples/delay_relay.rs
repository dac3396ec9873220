//! Delays loopback TCP traffic by the reference network's round trips, for `run-local`. It models neither
//! bandwidth nor congestion windows.
//!
//! Usage: `delay_relay VALIDATOR_COUNT BASE_PORT`. Validator `i` listens on `BASE_PORT + i`, and region `r`
//! reaches it at `BASE_PORT + (r + 1) * VALIDATOR_COUNT + i`.

use std::time::Duration;

use anyhow::{Context, Result};
use bytes::BytesMut;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};

/// Round trips between us-east, us-west, europe and asia.
const ROUND_TRIPS_MS: [[u64; 4]; 4] =
    [[3, 64, 92, 148], [64, 3, 142, 98], [92, 142, 3, 226], [148, 98, 226, 3]];
const CHUNK_BYTES: usize = 1 << 18;
/// The relay stops reading while this many chunks are in flight.
const MAX_QUEUED_CHUNKS: usize = 1024;

async fn copy_with_delay(mut reader: OwnedReadHalf, mut writer: OwnedWriteHalf, delay: Duration) {
    let (sender, mut receiver) = mpsc::channel(MAX_QUEUED_CHUNKS);
    tokio::spawn(async move {
        let mut buffer = BytesMut::with_capacity(CHUNK_BYTES);
        while reader.read_buf(&mut buffer).await.is_ok_and(|length| length > 0)
            && sender.send((Instant::now() + delay, buffer.to_vec())).await.is_ok()
        {
            buffer.clear();
        }
    });
    while let Some((due_at, chunk)) = receiver.recv().await {
        sleep_until(due_at).await;
        if writer.write_all(&chunk).await.is_err() {
            break;
        }
    }
}

async fn relay_port(listen_port: u16, target_port: u16, delay: Duration) -> Result<()> {
    let listener = TcpListener::bind(("127.0.0.1", listen_port)).await?;
    loop {
        let (inbound, _) = listener.accept().await?;
        let Ok(outbound) = TcpStream::connect(("127.0.0.1", target_port)).await else { continue };
        inbound.set_nodelay(true)?;
        outbound.set_nodelay(true)?;
        let (inbound, outbound) = (inbound.into_split(), outbound.into_split());
        tokio::spawn(copy_with_delay(inbound.0, outbound.1, delay));
        tokio::spawn(copy_with_delay(outbound.0, inbound.1, delay));
    }
}

#[tokio::main(worker_threads = 4)]
async fn main() -> Result<()> {
    let parse_argument = |index| std::env::args().nth(index)?.parse::<u16>().ok();
    let (validator_count, base_port) =
        parse_argument(1).zip(parse_argument(2)).context("usage: delay_relay VALIDATOR_COUNT BASE_PORT")?;
    let mut relays = JoinSet::new();
    for (region, round_trips) in (0..).zip(ROUND_TRIPS_MS) {
        for index in 0..validator_count {
            let delay =
                Duration::from_millis(round_trips[usize::from(index / validator_count.div_ceil(4))]) / 2;
            relays.spawn(relay_port(
                base_port + (region + 1) * validator_count + index,
                base_port + index,
                delay,
            ));
        }
    }
    relays.join_next().await.context("VALIDATOR_COUNT is 0")??
}
