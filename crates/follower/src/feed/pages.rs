//! Sends the pages of a backfill in fragments, within a window that follows the rate of the link. A whole page in the
//! socket would delay the certificates behind it for seconds.

use std::collections::VecDeque;
use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use jonquil_types::encode_value;
use tokio::sync::{mpsc, watch};
use tokio::time::Instant;

use crate::wire::Reply;

const FRAGMENT_BYTES: usize = 32 << 10;
const MIN_WINDOW_BYTES: usize = 2 * FRAGMENT_BYTES;
/// The window also has what the follower receives in this time and one round trip.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(250);
/// Bounds the memory for a follower that acknowledges many small fragments.
const MAX_REMEMBERED_FRAGMENTS: usize = 4096;

/// Each fragment is stored as the time of its send or acknowledgement, and its size.
#[derive(Default)]
struct SendWindow {
    unacknowledged: VecDeque<(Instant, usize)>,
    acknowledged: VecDeque<(Instant, usize)>,
    acknowledged_count: u64,
    min_round_trip: Option<Duration>,
}

fn sum_bytes(fragments: &VecDeque<(Instant, usize)>) -> usize {
    fragments.iter().map(|(_, byte_count)| byte_count).sum()
}

impl SendWindow {
    /// `received_count` is the number of fragments that the follower claims to have received.
    fn has_capacity(&mut self, received_count: u64) -> bool {
        let now = Instant::now();
        while self.acknowledged_count < received_count
            && let Some((sent_at, byte_count)) = self.unacknowledged.pop_front()
        {
            self.acknowledged_count += 1;
            self.acknowledged.push_back((now, byte_count));
            self.min_round_trip = Some(self.min_round_trip.unwrap_or(Duration::MAX).min(now - sent_at));
        }
        let max_age = self.min_round_trip.unwrap_or_default() + MAX_QUEUE_DELAY;
        let old_count = self.acknowledged.partition_point(|(time, _)| now - *time > max_age);
        self.acknowledged
            .drain(..old_count.max(self.acknowledged.len().saturating_sub(MAX_REMEMBERED_FRAGMENTS)));
        sum_bytes(&self.unacknowledged) < MIN_WINDOW_BYTES + sum_bytes(&self.acknowledged)
            && self.unacknowledged.len() < MAX_REMEMBERED_FRAGMENTS
    }
}

/// Passes each encoded `Reply::Sync` of `pages` to `frames`. `received_counts` has the follower's acknowledgements.
pub(super) async fn send_page_fragments(
    mut pages: mpsc::Receiver<Bytes>,
    mut received_counts: watch::Receiver<u64>,
    frames: mpsc::Sender<Bytes>,
) -> Result<()> {
    let mut window = SendWindow::default();
    while let Some(page) = pages.recv().await {
        let mut fragments = page.chunks(FRAGMENT_BYTES);
        while let Some(bytes) = fragments.next() {
            received_counts.wait_for(|count| window.has_capacity(*count)).await?;
            let reply = Reply::PageFragment { bytes: bytes.to_vec(), is_last: fragments.len() == 0 };
            frames.send(encode_value(&reply).into()).await?;
            window.unacknowledged.push_back((Instant::now(), bytes.len()));
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep_until;

    use super::*;

    const PAGE_BYTES: usize = 32 << 20;

    /// Returns the time for one page on a link with an unbounded buffer, and the longest wait in that buffer.
    async fn measure_transfer(bytes_per_second: u32, round_trip: Duration) -> (Duration, Duration) {
        let ((page_sender, pages), (frame_sender, mut frames)) = (mpsc::channel(1), mpsc::channel(1));
        let (count_sender, counts) = watch::channel(0);
        page_sender.try_send(vec![0; PAGE_BYTES].into()).unwrap();
        drop(page_sender);
        tokio::spawn(send_page_fragments(pages, counts, frame_sender));
        let (started_at, mut idle_at, mut max_wait) = (Instant::now(), Instant::now(), Duration::ZERO);
        while let Some(frame) = frames.recv().await {
            max_wait = max_wait.max(idle_at - Instant::now());
            idle_at =
                idle_at.max(Instant::now()) + Duration::from_secs(frame.len() as u64) / bytes_per_second;
            let count_sender = count_sender.clone();
            tokio::spawn(async move {
                sleep_until(idle_at + round_trip).await;
                count_sender.send_modify(|count| *count += 1);
            });
        }
        (idle_at - started_at, max_wait)
    }

    #[tokio::test(start_paused = true)]
    async fn a_page_fills_the_link_and_delays_no_certificate_by_a_second() {
        for (bytes_per_second, round_trip_ms) in
            [(200_000, 1), (625_000, 50), (625_000, 2000), (12_500_000, 200)]
        {
            let round_trip = Duration::from_millis(round_trip_ms);
            let (duration, max_wait) = measure_transfer(bytes_per_second, round_trip).await;
            let min_duration = Duration::from_secs(PAGE_BYTES as u64) / bytes_per_second;
            assert!(
                duration < min_duration.mul_f64(1.02) + 8 * round_trip,
                "{bytes_per_second}: {duration:?}"
            );
            assert!(max_wait < Duration::from_secs(1), "{bytes_per_second}: {max_wait:?}");
        }
    }
}
