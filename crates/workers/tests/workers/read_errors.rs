//! A failed read says nothing about the content of a file.

use jonquil_storage::{ReadFault, SimulatedDisk};
use jonquil_types::Height;

use crate::harness::*;

#[test]
fn read_errors_at_a_start_lose_no_commit() {
    let chain = Chain::new(18, 3);
    let intact_disk = chain.build_disk(18);
    for (affects_open, failure_count) in
        [(false, 1), (false, 3), (false, u64::MAX), (true, 1), (true, u64::MAX)]
    {
        for success_count in 0.. {
            let disk = intact_disk.take_snapshot();
            let fault = ReadFault { affects_open, success_count, failure_count, ..ReadFault::default() };
            disk.set_read_fault(Some(fault.clone()));
            let height = chain.boot_from(disk.to_shared()).map(|node| node.get_checked_height());
            assert!(failure_count > 1 || matches!(height, Ok(18)), "{fault:?}: {height:?}");
            let remaining_fault = disk.set_read_fault(None).unwrap();
            assert_complete_log(&chain, &disk, 18);
            if remaining_fault.failure_count == failure_count {
                break;
            }
        }
    }
}

fn assert_complete_log(chain: &Chain, disk: &SimulatedDisk, last_height: u64) {
    let node = chain.boot_node(disk);
    assert_eq!(node.get_checked_height(), last_height);
    for height in 1..=last_height {
        assert_eq!(
            node.workers.block_reader.read_block(Height(height)).unwrap(),
            Some(chain.get_block(height))
        );
    }
}
