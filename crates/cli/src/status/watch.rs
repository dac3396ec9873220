//! `status --watch`: one line per interval. It only appends, so a terminal, a pipe and a log get the same rows.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use console::{Term, style};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use jonquil_client::{BlockDetail, Client, NodeStatus};
use jonquil_types::{BlockTimeline, Header, Height, NodePhase, Round, Timestamp, ValidatorIndex};
use serde::Serialize;
use tokio::time::{MissedTickBehavior, timeout};

use super::{StatusArguments, fetch_status};
use crate::output::{ignore_closed_output, print_output};
use crate::session::Session;

const POLL_TIMEOUT: Duration = Duration::from_secs(2);
/// A commit gap is a stall if it exceeds both this time and [`STALL_BLOCK_COUNT`] block intervals.
const MIN_STALL_TIME: Duration = Duration::from_secs(1);
const STALL_BLOCK_COUNT: u32 = 5;
/// The first line covers this many blocks.
const FIRST_BLOCK_COUNT: u64 = 5;
const HEADING: &str = "UTC          height round proposer  gap ms    tx/s  pending stalls  state";

/// One endpoint's answers. Only `header` is verified.
struct Observation {
    endpoint_index: usize,
    status: NodeStatus,
    header: Header,
    /// The timelines range from the height of the previous line to that of `header`.
    timelines: Vec<BlockTimeline>,
}

#[derive(Debug, Serialize)]
#[serde(rename_all = "camelCase")]
struct Line {
    time: Timestamp,
    endpoint: String,
    height: Height,
    /// The highest round that the new blocks took, or that the next height has reached.
    round: Round,
    proposer: ValidatorIndex,
    /// The longest commit gap since the previous line, including the one in progress.
    gap_ms: u128,
    transactions_per_second: u64,
    pending_transaction_count: usize,
    stall_count: u64,
    phase: NodePhase,
    halt_height: Option<Height>,
}

struct Watcher<'a> {
    client: &'a Client,
    endpoints: &'a [String],
    endpoint_index: usize,
    /// The height that earlier commands have verified.
    stored_height: Height,
    /// The highest verified header, and when it was first seen.
    progress: Option<(Header, Instant)>,
    was_advancing: bool,
    stall_count: u64,
    /// The last block before the latest stall or halt.
    stalled_height: Option<Height>,
}

impl<'a> Watcher<'a> {
    fn new(client: &'a Client, endpoints: &'a [String]) -> Self {
        Self {
            client,
            endpoints,
            endpoint_index: 0,
            stored_height: client.get_highest_height(),
            progress: None,
            was_advancing: true,
            stall_count: 0,
            stalled_height: None,
        }
    }

    fn get_stall_time(&self) -> Duration {
        MIN_STALL_TIME.max(self.client.get_block_interval().saturating_mul(STALL_BLOCK_COUNT))
    }

    async fn poll_endpoint(&self, endpoint_index: usize) -> Result<Observation> {
        let client = self.client.with_endpoint_order(&[endpoint_index]);
        let fetch_observation = async {
            let (status, header) = fetch_status(client.clone()).await?;
            let header = header.context("the node serves no verified block")?;
            // A node that is behind reports its own phase and mempool, but does not lower the height.
            let previous = self.progress.as_ref().map(|(previous, _)| previous);
            let header =
                previous.filter(|previous| previous.height > header.height).cloned().unwrap_or(header);
            let (height, stored_height) = (header.height, self.stored_height);
            ensure!(
                height >= stored_height,
                "the node is at height {height}, below the verified height {stored_height}"
            );
            let first_height = previous.map_or(height - FIRST_BLOCK_COUNT, |previous| previous.height);
            let mut timelines = client.get_block_timelines(first_height).await?;
            timelines.retain(|timeline| timeline.height <= header.height);
            anyhow::Ok(Observation { endpoint_index, status, header, timelines })
        };
        let result = timeout(POLL_TIMEOUT, fetch_observation).await;
        let result = result.unwrap_or_else(|_| Err(anyhow!("no answer within {POLL_TIMEOUT:?}")));
        result.map_err(|error| anyhow!("{}: {error}", self.endpoints[endpoint_index]))
    }

    fn has_new_block(&self, observation: &Observation) -> bool {
        self.progress.as_ref().is_none_or(|(header, _)| observation.header.height > header.height)
    }

    fn is_live(&self, observation: &Observation) -> bool {
        self.has_new_block(observation) && observation.status.engine.phase == NodePhase::Active
    }

    /// Stays with one endpoint while it is live. Otherwise it takes the first live one, or else the highest,
    /// so that one stopped node is not shown as a stalled chain.
    async fn poll_chain(&self) -> Result<Observation> {
        let (mut results, mut indexes) = (Vec::new(), Vec::from_iter(0..self.endpoints.len()));
        if self.was_advancing {
            match self.poll_endpoint(indexes.remove(self.endpoint_index)).await {
                Ok(observation) if self.is_live(&observation) => return Ok(observation),
                result => results.push(result),
            }
        }
        let mut polls: FuturesUnordered<_> =
            indexes.into_iter().map(|index| self.poll_endpoint(index)).collect();
        while let Some(result) = polls.next().await {
            match result {
                Ok(observation) if self.is_live(&observation) => return Ok(observation),
                result => results.push(result),
            }
        }
        let errors: Vec<_> = results.iter().filter_map(|it| Some(it.as_ref().err()?.to_string())).collect();
        let compute_rank = |it: &Observation| (it.header.height, it.endpoint_index == self.endpoint_index);
        let highest = results.into_iter().flatten().max_by_key(compute_rank);
        highest.ok_or_else(|| anyhow!("no endpoint answered for this chain: {}", errors.join("; ")))
    }

    /// Returns the stalls since the previous line by block time, each with its last height, unless the timelines cover
    /// those blocks. A restart discards them. A range that cannot be read counts as one gap.
    async fn find_unreported_stalls(&self, observation: &Observation) -> Option<Vec<(Height, Duration)>> {
        let (Observation { status, header, timelines, .. }, (previous, _)) =
            (observation, self.progress.as_ref()?);
        let has_timelines = timelines.first().is_some_and(|first| first.height == previous.height);
        // The node's clock may differ from the block time, so only durations are compared.
        let predates_blocks =
            |last: &BlockTimeline| last.committed_at - status.started_at >= header.time - previous.time;
        if has_timelines && timelines.last().is_some_and(predates_blocks) {
            return None;
        }
        let (mut ranges, mut stalls) = (vec![(previous.clone(), header.clone())], Vec::new());
        while let Some((first, last)) = ranges.pop() {
            let inner_count = last.height.0.saturating_sub(first.height.0 + 1);
            let inner_time =
                self.client.get_block_interval().saturating_mul(inner_count.try_into().unwrap_or(u32::MAX));
            let max_gap = (last.time - first.time).saturating_sub(inner_time);
            if max_gap <= self.get_stall_time() {
                continue;
            }
            let middle_height = first.height + inner_count.div_ceil(2);
            if inner_count > 0
                && let Ok(middle) = self.client.get_block(Some(middle_height), BlockDetail::Header).await
            {
                let middle = &middle.header.header;
                ranges.extend([(middle.clone(), last), (first, middle.clone())]);
            } else {
                stalls.push((first.height, max_gap));
            }
        }
        // Blocks from before a stall can commit after it, so the stall of the previous line may show at a later height.
        if let Some((height, _)) = stalls.first_mut().filter(|_| self.stalled_height == Some(previous.height))
        {
            *height = previous.height;
        }
        Some(stalls)
    }

    async fn build_line(&mut self, observation: &Observation) -> Line {
        let Observation { endpoint_index, status, header, timelines } = observation;
        let unreported_stalls = self.find_unreported_stalls(observation).await;
        (self.endpoint_index, self.was_advancing) = (*endpoint_index, self.has_new_block(observation));
        self.progress.take_if(|_| self.was_advancing);
        let (height, seen_at) =
            (header.height, self.progress.get_or_insert_with(|| (header.clone(), Instant::now())).1);
        // The local time since the last new certificate bounds what a node can conceal.
        let last_commit_time = timelines.last().map_or(header.time, |timeline| timeline.committed_at);
        let open_gap = (status.time - last_commit_time).max(seen_at.elapsed());
        let closed_gaps = timelines
            .array_windows()
            .map(|[parent, block]| (parent.height, block.committed_at - parent.committed_at));
        let closed_gaps = unreported_stalls.unwrap_or_else(|| closed_gaps.collect());
        let is_halted = status.engine.phase == NodePhase::Halted;
        let mut longest_gap = Duration::ZERO;
        for (last_height, gap) in closed_gaps.into_iter().chain([(height, open_gap)]) {
            longest_gap = longest_gap.max(gap);
            if gap > self.get_stall_time() && Some(last_height) > self.stalled_height {
                self.stall_count += u64::from(!is_halted || last_height < height);
                self.stalled_height = Some(last_height);
            }
        }
        Line {
            time: Timestamp::read_system_clock(),
            endpoint: self.endpoints[*endpoint_index].clone(),
            height: header.height,
            round: timelines
                .iter()
                .skip(1)
                .map(|timeline| timeline.round)
                .fold(status.engine.round, Round::max),
            proposer: header.proposer,
            gap_ms: longest_gap.as_millis(),
            transactions_per_second: compute_transaction_rate(timelines),
            pending_transaction_count: status.engine.pending_transaction_count,
            stall_count: self.stall_count,
            halt_height: status.engine.halt_height,
            phase: if open_gap > self.get_stall_time() && !is_halted {
                NodePhase::Stalled
            } else {
                status.engine.phase
            },
        }
    }
}

/// Divides the transactions of all blocks but the first by the block time that they span.
fn compute_transaction_rate(timelines: &[BlockTimeline]) -> u64 {
    let [first, .., last] = timelines else { return 0 };
    let transaction_count: f64 = timelines[1..].iter().map(|it| f64::from(it.transaction_count)).sum();
    let elapsed = last.proposed_at - first.proposed_at;
    if elapsed.is_zero() { 0 } else { (transaction_count / elapsed.as_secs_f64()).round() as u64 }
}

fn format_time_of_day(time: Timestamp) -> String {
    let seconds = time.0 / 1_000_000;
    format!("{:02}:{:02}:{:02}", seconds / 3600 % 24, seconds / 60 % 60, seconds % 60)
}

fn format_line(line: &Line, has_switched: bool) -> String {
    let Line { height, round, proposer, gap_ms, transactions_per_second, stall_count, .. } = line;
    let mut text = format!(
        "{} {height:>10} {round:>5} {proposer:>8} {gap_ms:>7} {transactions_per_second:>7} {:>8} {stall_count:>6}  {}",
        format_time_of_day(line.time),
        line.pending_transaction_count,
        format!("{:?}", line.phase).to_lowercase(),
    );
    if let Some(halt_height) = line.halt_height.filter(|halt_height| halt_height > height) {
        text += &format!(", halts at {halt_height}");
    }
    let text = if line.phase == NodePhase::Active { style(text) } else { style(text).red() };
    let notice = format!("{}  following {}\n", format_time_of_day(line.time), line.endpoint);
    format!("{}{text}", if has_switched { &notice } else { "" })
}

async fn print_lines(session: &Session, arguments: &StatusArguments) -> Result<()> {
    let mut watcher = Watcher::new(&session.client, &arguments.session.endpoints);
    let mut ticks = tokio::time::interval(arguments.interval);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    for line_index in 0..arguments.count.unwrap_or(u64::MAX) {
        ticks.tick().await;
        let previous_endpoint_index = watcher.endpoint_index;
        let (value, text) = match watcher.poll_chain().await {
            Ok(observation) => {
                let line = watcher.build_line(&observation).await;
                (
                    serde_json::to_value(&line)?,
                    format_line(&line, watcher.endpoint_index != previous_endpoint_index),
                )
            }
            Err(error) if line_index == 0 => return Err(error),
            Err(error) => {
                watcher.was_advancing = false;
                let time = Timestamp::read_system_clock();
                let text = style(format!("{}  no endpoint answered", format_time_of_day(time))).red();
                (serde_json::json!({"time": time, "error": error.to_string()}), text.to_string())
            }
        };
        // A terminal always shows one heading; a pipe gets only the first.
        let page_length =
            Term::stdout().size_checked().map_or(u64::MAX, |(rows, _)| u64::from(rows.max(3)) - 2);
        if !arguments.session.json && line_index % page_length == 0 {
            print_output(false, &(), style(HEADING).bold())?;
        }
        session.print_result(&value, text)?;
    }
    Ok(())
}

/// Runs until `--count` lines are printed or the reader of standard output exits.
pub async fn watch_chain(session: &Session, arguments: &StatusArguments) -> Result<()> {
    ignore_closed_output(print_lines(session, arguments).await)
}

#[cfg(test)]
mod tests {
    use jonquil_client::ClientConfig;
    use jonquil_types::testing::build_genesis;
    use jonquil_types::{Block, BlockPosition, Hash};

    use super::*;

    /// Returns the stall count after two consecutive blocks. The times are true milliseconds, and each block has its
    /// time and that of its commit.
    async fn count_stalls(clock_offset_ms: i64, started_at_ms: u64, blocks: [(u64, u64); 2]) -> u64 {
        let to_time = |ms: u64| Timestamp((1_000_000 + ms) * 1000);
        let read_node_clock = |ms| Timestamp(to_time(ms).0.saturating_add_signed(clock_offset_ms * 1000));
        let (genesis, endpoints) =
            (build_genesis(0, 4, Duration::from_millis(100), Hash::default()), ["127.0.0.1:1".to_owned()]);
        let client = Client::new(&genesis, &endpoints, ClientConfig::default()).unwrap();
        let (mut watcher, mut timelines) = (Watcher::new(&client, &endpoints), Vec::new());
        for (height, (block_time_ms, committed_at_ms)) in (1..).map(Height).zip(blocks) {
            let position = BlockPosition { height, time: to_time(block_time_ms), ..BlockPosition::default() };
            let header = Block::new(position, Default::default(), Vec::new()).get_header().clone();
            let (started_at, time) = (read_node_clock(started_at_ms), read_node_clock(committed_at_ms));
            let status = NodeStatus { started_at, time, ..NodeStatus::default() };
            timelines.push(BlockTimeline { height, committed_at: time, ..BlockTimeline::default() });
            let observation = Observation { endpoint_index: 0, status, header, timelines: timelines.clone() };
            watcher.build_line(&observation).await;
        }
        watcher.stall_count
    }

    #[tokio::test]
    async fn stall_count_does_not_depend_on_the_clock_of_the_endpoint() {
        for offset_ms in [0, 10_000, -10_000] {
            assert_eq!(count_stalls(offset_ms, 0, [(1000, 1100), (1100, 1200)]).await, 0, "{offset_ms} ms");
            // The first block precedes an outage of 4 s, and commits after the restart.
            assert_eq!(
                count_stalls(offset_ms, 5000, [(1000, 5100), (5100, 5200)]).await,
                1,
                "{offset_ms} ms"
            );
        }
    }
}
