//! Drives the backfill worker, and checks that it restores exactly the history that an honest peer still has.

use std::time::Duration;

use jonquil_engine::BackfillJob;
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
        match self.get_process_mut(node).workers.backfill.handle_job(job) {
            Ok(event) => {
                self.schedule_input(node, self.scheduler.now + JOB_DURATION, Input::Event(Box::new(event)));
                Ok(())
            }
            Err(error) => self.handle_worker_error(node, error.into()),
        }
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

    /// Returns a validator without retention, and its highest missing height, if another validator has that.
    pub fn find_unfinished_backfill(&self) -> Option<(NodeIndex, Height)> {
        if self.plan.storage.retained_blocks.is_some() {
            return None;
        }
        let logs = self.list_honest_logs();
        logs.iter().find_map(|(node, reader)| {
            let height = reader.find_missing_height(reader.get_last_height()?).ok()?;
            // Damage is the task of `recover blocks`.
            let is_missing = matches!(reader.read_output(height), Ok(None));
            (is_missing && logs.iter().any(|(_, other)| has_commit(other, height))).then_some((*node, height))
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
