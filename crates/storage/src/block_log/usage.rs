//! The recent size of blocks, measured without opening the log, which would write to it.

use super::groups::list_directories;
use super::scan::scan_log;
use super::segment::{is_backfilled, open_log, parse_log_name};
use crate::disk::Disk;
use crate::error::{StorageResult, skip_file_fault};

/// Returns the mean number of bytes that each of the last `block_count` commits took in the block log, or 0 without any.
pub fn measure_recent_block_bytes(disk: &dyn Disk, block_count: u64) -> StorageResult<u64> {
    let names = list_directories(disk)?.into_iter().flat_map(|(_, names)| names);
    let mut sequences =
        Vec::from_iter(names.filter_map(|name| parse_log_name(&name)).filter(|it| !is_backfilled(*it)));
    sequences.sort_unstable();
    let (mut measured_count, mut byte_count) = (0, 0);
    while let Some(sequence) = sequences.pop().filter(|_| measured_count < block_count) {
        let scan = open_log(disk, sequence).and_then(|log| scan_log(sequence, &log));
        let Some(segment) = skip_file_fault(scan)? else { continue };
        // A commit follows its block and its receipts, and a lost one has the offset 0.
        let offsets = Vec::from_iter(segment.commit_offsets.into_iter().rev().filter(|offset| *offset > 0));
        let count = (offsets.len() as u64).min(block_count - measured_count);
        byte_count += offsets.first().unwrap_or(&0) - offsets.get(count as usize).unwrap_or(&0);
        measured_count += count;
    }
    Ok(byte_count.div_ceil(measured_count.max(1)))
}

#[cfg(test)]
mod tests {
    use jonquil_types::testing::{build_genesis, certify_empty_block};
    use jonquil_types::{BlockRecord, ExecutionOutput, Hash, Height, Receipts};

    use super::*;
    use crate::{BlockLog, SimulatedDisk};

    #[test]
    fn earlier_idle_blocks_do_not_lower_the_mean() {
        let committee =
            build_genesis(0, 1, std::time::Duration::from_millis(200), Hash::default()).to_committee();
        for segment_bytes in [1, 25_000, u64::MAX] {
            let disk = SimulatedDisk::new();
            let mut log = BlockLog::open_log(disk.to_shared(), segment_bytes).unwrap();
            for height in 1..=50 {
                let mut receipts = Receipts::default();
                receipts.push_receipt(&vec![0u8; if height > 40 { 10_000 } else { 0 }]);
                let output = Some(ExecutionOutput { result: Default::default(), receipts }.into());
                let certified = certify_empty_block(0, &committee, Height(height), None);
                log.append_record(&BlockRecord::Commit { certified, output }).unwrap();
            }
            log.sync_records().unwrap();
            let block_bytes = measure_recent_block_bytes(&disk, 10).unwrap();
            assert!((10_000..11_000).contains(&block_bytes), "{block_bytes} with {segment_bytes}");
        }
    }
}
