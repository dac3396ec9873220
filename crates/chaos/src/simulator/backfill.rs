//! Drives the backfill worker, and checks that it restores exactly the history that an honest peer still has.

use std::time::Duration;

use jonquil_engine::{BackfillJob, Event};
use jonquil_storage::BlockReader;
use jonquil_types::Height;

use super::plan::Role;
use super::scheduler::{Input, NodeIndex};
use super::simulation::Simulation;
use super::violation::{Checked, require};

const JOB_DURATION: Duration = Duration::from_millis(2);

fn has_commit(reader: &BlockReader, height: Height) -> bool {
    matches!((reader.read_block(height), reader.read_output(height)), (Ok(Some(_)), Ok(Some(_))))
}

impl Simulation<'_> {
    pub fn run_backfill_job(&mut self, node: NodeIndex, job: BackfillJob) -> Checked {
        if matches!(job, BackfillJob::StorePage(_)) {
            self.count_effect("backfilled_pages");
        }
        let is_scrub = matches!(job, BackfillJob::Scrub);
        match self.get_process_mut(node).workers.backfill.handle_job(job) {
            Ok(report) => {
                let event = Event::BackfillJobFinished(report);
                self.schedule_input(node, self.scheduler.now + JOB_DURATION, Input::Event(Box::new(event)));
                if report.missing_count == 0 && !is_scrub {
                    self.check_complete_history(node)
                } else {
                    Ok(())
                }
            }
            Err(error) => self.handle_worker_error(node, error),
        }
    }

    /// A node that reports no missing height is ready. It may have damage that no read has found, but no gap.
    fn check_complete_history(&mut self, node: NodeIndex) -> Checked {
        let reader = self.get_process_mut(node).workers.block_reader.clone();
        let gap = self
            .list_retained_heights(&reader)
            .into_iter()
            .find(|height| matches!(reader.read_certified_header(*height), Ok(None)));
        require!(gap.is_none(), LostTransaction, "node {node} reports a complete history without {gap:?}");
        Ok(())
    }

    /// Returns the heights that the node of `reader` should keep, newest first.
    fn list_retained_heights(&self, reader: &BlockReader) -> Vec<Height> {
        let last_height = reader.get_last_height().unwrap_or_default();
        let pruned_height = self.plan.storage.retained_blocks.map_or(Height(0), |count| last_height - count);
        (pruned_height.0 + 1..=last_height.0).rev().map(Height).collect()
    }

    /// Returns the block logs of the running honest validators.
    fn list_honest_logs(&self) -> Vec<(NodeIndex, BlockReader)> {
        let validators = self.get_latest_set();
        let nodes = self.nodes.iter().enumerate();
        nodes
            .filter(|(index, node)| node.role == Role::Honest && self.is_member(*index, &validators))
            .filter_map(|(index, node)| {
                Some((index, node.get_running_process()?.workers.block_reader.clone()))
            })
            .collect()
    }

    /// Returns a validator and a height that it should keep, lacks or cannot read, and another validator has.
    pub fn find_unfinished_backfill(&self) -> Option<(NodeIndex, Height)> {
        let logs = self.list_honest_logs();
        logs.iter().find_map(|(node, reader)| {
            let mut heights = self.list_retained_heights(reader).into_iter();
            let is_recoverable = |height| logs.iter().any(|(_, other)| has_commit(other, height));
            Some((*node, heights.find(|height| !has_commit(reader, *height) && is_recoverable(*height))?))
        })
    }

    /// Returns a validator that can read every height, and still reports a pending backfill.
    pub fn find_unready_validator(&self) -> Option<NodeIndex> {
        self.list_honest_logs().into_iter().find_map(|(node, reader)| {
            let status = self.nodes[node].get_running_process()?.protocol.get_status();
            let is_complete = || {
                (1..=reader.get_last_height().unwrap_or_default().0)
                    .all(|height| has_commit(&reader, Height(height)))
            };
            (status.counters["backfill_pending"] == 1 && is_complete()).then_some(node)
        })
    }

    /// Compares every readable block and output of the honest validators with the reference.
    pub fn check_stored_outputs(&self) -> Checked {
        for (node, reader) in self.list_honest_logs() {
            for height in (1..=reader.get_last_height().unwrap_or_default().0).map(Height) {
                if let (Ok(Some(stored)), Ok(Some(output))) =
                    (reader.read_block(height), reader.read_output(height))
                {
                    let is_expected =
                        self.checker.get_block(height).is_some_and(|it| it.block == stored.block);
                    require!(
                        is_expected,
                        LostTransaction,
                        "node {node} stores another block at height {height}"
                    );
                    self.checker.check_output(&stored.block, &output)?;
                }
            }
        }
        Ok(())
    }
}
