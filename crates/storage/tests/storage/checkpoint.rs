use jonquil_storage::{CheckpointMetadata, CheckpointStore, SimulatedDisk, StorageError, StorageResult};
use jonquil_types::{CertifiedHeader, Height};

use crate::fixtures::*;

type Content = (CheckpointMetadata, Vec<Vec<u8>>);

fn build_content(height: u64) -> Content {
    let certified = CertifiedHeader {
        header: build_block(height, 0).get_header().clone(),
        result: build_output(height).result,
        certificate: build_certificate(height, 1),
    };
    let chunks = [600, 0, 40].map(|size| vec![height as u8; size]).to_vec();
    (CheckpointMetadata { certified: Some(certified), history_start: Height(height - 1) }, chunks)
}

fn write_checkpoint(disk: &SimulatedDisk, height: u64) -> StorageResult<()> {
    let (store, (metadata, chunks)) = (CheckpointStore::open_store(disk.to_shared())?, build_content(height));
    let mut writer = store.create_checkpoint(Height(height))?;
    for chunk in chunks {
        writer.append_chunk(&chunk)?;
    }
    store.finish_checkpoint(writer, &metadata)
}

fn read_content(disk: &SimulatedDisk, height: Height) -> StorageResult<Content> {
    let checkpoint = CheckpointStore::open_store(disk.to_shared())?.open_checkpoint(height)?;
    Ok((checkpoint.get_metadata().clone(), checkpoint.iter_chunks().collect::<Result<_, _>>()?))
}

#[test]
fn any_crash_leaves_two_complete_checkpoints_and_no_temporary_file() {
    let disk = SimulatedDisk::new();
    [2, 4].into_iter().try_for_each(|height| write_checkpoint(&disk, height)).unwrap();
    visit_crash_points(
        &disk,
        |disk| write_checkpoint(disk, 6).is_ok(),
        |disk, is_acknowledged| {
            let heights = CheckpointStore::open_store(disk.to_shared()).unwrap().list_heights();
            assert!(if is_acknowledged { heights == [Height(6), Height(4)] } else { heights.len() >= 2 });
            assert_eq!(disk.list_file_sizes().len(), heights.len());
            disk.lose_power(0);
            for height in heights {
                assert_eq!(read_content(disk, height).unwrap(), build_content(height.0));
            }
        },
    );
}

#[test]
fn any_bit_flip_or_truncation_is_damage() {
    let disk = SimulatedDisk::new();
    write_checkpoint(&disk, 2).unwrap();
    let path = disk.list_file_sizes().remove(0).0;
    visit_bit_flips(&disk, |flipped_disk, offset| {
        for disk in [flipped_disk, &copy_with_edit(&disk, &path, |bytes| bytes.truncate(offset))] {
            assert!(
                matches!(read_content(disk, Height(2)), Err(StorageError::Damaged { .. })),
                "offset {offset}"
            );
        }
    });
}

#[test]
fn open_checkpoint_has_random_access_after_its_deletion() {
    let disk = SimulatedDisk::new();
    write_checkpoint(&disk, 2).unwrap();
    let store = CheckpointStore::open_store(disk.to_shared()).unwrap();
    let checkpoint = store.open_checkpoint(Height(2)).unwrap();
    store.remove_checkpoint(Height(2)).unwrap();
    assert_eq!(checkpoint.read_chunk(2).unwrap(), Some(vec![2; 40]));
    assert_eq!(checkpoint.read_chunk(3).unwrap(), None);
}
