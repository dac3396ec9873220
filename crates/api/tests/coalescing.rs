//! `CoalescingWriter` on paused time, over an in-memory socket.

use std::io::ErrorKind;
use std::time::Duration;

use jonquil_api::coalescing::*;
use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream, duplex};
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep, timeout};

const MILLISECOND: Duration = Duration::from_millis(1);

fn create_writer(socket_capacity: usize) -> (CoalescingWriter, DuplexStream) {
    let (socket, peer) = duplex(socket_capacity);
    (CoalescingWriter::new(socket), peer)
}

/// Returns the time since this call and the bytes of each read of `peer`, up to the end of the stream.
fn record_reads(mut peer: DuplexStream) -> JoinHandle<Vec<(Duration, Vec<u8>)>> {
    let start = Instant::now();
    tokio::spawn(async move {
        let (mut reads, mut bytes) = (Vec::new(), vec![0; MAX_BUFFERED_BYTES]);
        while let length @ 1.. = peer.read(&mut bytes).await.unwrap() {
            reads.push((start.elapsed(), bytes[..length].to_vec()));
        }
        reads
    })
}

/// Writes one byte per `period`. Returns the number of socket writes and the longest delay of a byte.
async fn measure_writes(count: u8, period: Duration) -> (u32, Duration) {
    let (mut writer, peer) = create_writer(1024);
    let reads = record_reads(peer);
    for index in 0..count {
        writer.write_u8(index).await.unwrap();
        writer.flush().await.unwrap();
        sleep(period).await;
    }
    // The last bytes must arrive although the writer is not polled.
    sleep(FLUSH_INTERVAL * 100).await;
    drop(writer);
    let reads = reads.await.unwrap();
    assert!(reads.iter().flat_map(|(_, bytes)| bytes).copied().eq(0..count));
    let delays = reads.iter().map(|(time, bytes)| *time - period * bytes[0].into());
    (reads.len() as u32, delays.max().unwrap())
}

#[tokio::test(start_paused = true)]
async fn writes_within_the_rate_limit_are_not_delayed() {
    assert_eq!(measure_writes(50, FLUSH_INTERVAL).await, (50, Duration::ZERO));
    assert_eq!(measure_writes(MAX_BURST_WRITES as u8, MILLISECOND).await, (MAX_BURST_WRITES, Duration::ZERO));
}

#[tokio::test(start_paused = true)]
async fn frequent_writes_are_coalesced_with_a_bounded_delay() {
    let (write_count, max_delay) = measure_writes(200, MILLISECOND).await;
    assert!(write_count <= 200 / FLUSH_INTERVAL.as_millis() as u32 + MAX_BURST_WRITES, "{write_count}");
    assert!(max_delay <= FLUSH_INTERVAL, "{max_delay:?}");
}

#[tokio::test(start_paused = true)]
async fn callers_that_await_their_replies_are_not_rate_limited() {
    for caller_count in [1, 8] {
        let ((mut writer, mut peer), start) = (create_writer(1024), Instant::now());
        for _ in 0..10 * MAX_EXEMPT_WRITES {
            for _ in 0..caller_count {
                writer.write_u8(0).await.unwrap();
            }
            peer.read_exact(&mut vec![0; caller_count]).await.unwrap();
        }
        assert!(start.elapsed() <= FLUSH_INTERVAL * 20, "{:?}", start.elapsed());
    }
}

#[tokio::test(start_paused = true)]
async fn a_requested_flush_ends_the_delay() {
    let (mut writer, mut peer) = create_writer(1024);
    for _ in 0..100 {
        for _ in 0..2 {
            writer.write_u8(0).await.unwrap();
            sleep(MILLISECOND).await;
        }
        let start = Instant::now();
        writer.write_u8(1).await.unwrap();
        writer.get_flush_handle().flush_buffer();
        while peer.read_u8().await.unwrap() == 0 {}
        assert_eq!(start.elapsed(), Duration::ZERO);
    }
}

#[tokio::test(start_paused = true)]
async fn full_buffers_are_not_rate_limited() {
    let (mut writer, peer) = create_writer(MAX_BUFFERED_BYTES);
    let reads = record_reads(peer);
    let expected: Vec<_> = (0..MAX_BUFFERED_BYTES * 20 + 7).map(|index| (index % 251) as u8).collect();
    writer.write_all(&expected).await.unwrap();
    writer.shutdown().await.unwrap();
    let (times, chunks): (Vec<_>, Vec<_>) = reads.await.unwrap().into_iter().unzip();
    assert!(chunks.concat() == expected);
    assert_eq!(times.last(), Some(&Duration::ZERO));
}

#[tokio::test(start_paused = true)]
async fn blocked_socket_blocks_writes_and_shutdown() {
    let (mut writer, _peer) = create_writer(1);
    let mut accepted_bytes = 0;
    while let Ok(result) = timeout(LINGER_TIMEOUT * 2, writer.write(&[0; 1000])).await {
        accepted_bytes += result.unwrap();
        assert!(accepted_bytes <= 2 * MAX_BUFFERED_BYTES);
    }
    assert!(timeout(LINGER_TIMEOUT * 2, writer.shutdown()).await.is_err());
}

#[tokio::test(start_paused = true)]
async fn socket_error_reaches_a_blocked_write_and_shutdown() {
    let (mut writer, peer) = create_writer(1);
    let bytes = vec![0; 3 * MAX_BUFFERED_BYTES];
    let (result, ()) = tokio::join!(writer.write_all(&bytes), async {
        sleep(FLUSH_INTERVAL).await;
        drop(peer);
    });
    assert_eq!(result.unwrap_err().kind(), ErrorKind::BrokenPipe);
    assert!(writer.write_u8(0).await.is_err());

    let (mut writer, _) = create_writer(1);
    writer.write_u8(0).await.unwrap();
    assert_eq!(writer.shutdown().await.unwrap_err().kind(), ErrorKind::BrokenPipe);
}

#[tokio::test(start_paused = true)]
async fn dropped_writer_delivers_its_buffer_until_the_linger_timeout() {
    for (read_delay, expected) in [(LINGER_TIMEOUT / 2, "abc"), (LINGER_TIMEOUT * 2, "a")] {
        let (mut writer, mut peer) = create_writer(1);
        writer.write_all(b"abc").await.unwrap();
        drop(writer);
        sleep(read_delay).await;
        let mut received = String::new();
        peer.read_to_string(&mut received).await.unwrap();
        assert_eq!(received, expected);
    }
}
