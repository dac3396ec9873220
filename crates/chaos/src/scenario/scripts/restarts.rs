//! Validators that are killed, and restart from an intact or a damaged disk.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Result;
use jonquil_node::DATA_DIRECTORY_NAME;
use jonquil_storage::VOTE_MARKER_DIRECTORY;
use jonquil_types::Height;
use walkdir::WalkDir;

use super::{RECOVERY_LIMIT, RESUMPTION_LIMIT};
use crate::scenario::run::Run;

/// From a restart with a damaged disk until the validator votes again.
const RESTORE_LIMIT: Duration = Duration::from_secs(60);
/// Low enough that a short run has checkpoints, and that the empty disk is restored from one.
const CHECKPOINT_INTERVAL: u64 = 16;
const OLD_DATA_DIRECTORY_NAME: &str = "data.old";

#[derive(Clone, Copy, PartialEq, Eq)]
enum Damage {
    /// As from a snapshot of the volume: only peers can reveal it.
    Old,
    /// The data is restored from a copy of the files, which the node detects by itself.
    Copied,
    Empty,
    Corrupted,
}

const DAMAGES: [(Damage, &str); 4] = [
    (Damage::Old, "old_disk"),
    (Damage::Empty, "empty_disk"),
    (Damage::Corrupted, "corrupted_disk"),
    (Damage::Copied, "copied_disk"),
];

pub async fn run_restart_all(run: &mut Run<'_>) -> Result<()> {
    run.start_and_warm_up().await?;
    let (validators, height) = (run.list_honest_validators(), run.get_height());
    run.localnet.kill_all()?;
    validators.iter().try_for_each(|&index| run.start_node(index))?;
    let count_answering = |run: &Run<'_>| {
        validators.iter().filter(|&&index| run.get_observer(index).get_record().status.is_some()).count()
    };
    let elapsed =
        run.wait_until("every node answers", |run| count_answering(run) == validators.len()).await?;
    run.add_main_evidence("restarted_validators", count_answering(run) as u64);
    run.findings.expect_within("start_up", elapsed, RECOVERY_LIMIT);
    let elapsed = run.wait_until_voting(&validators, height + 2).await?;
    run.findings.expect_within("resumption", elapsed, RESUMPTION_LIMIT);
    let load = run.finish_load().await?;
    run.expect_final_confirmations(&load);
    Ok(())
}

/// Returns the regular files below `directory`.
fn list_files(directory: &Path) -> Result<Vec<PathBuf>> {
    let entries = WalkDir::new(directory).into_iter().collect::<Result<Vec<_>, _>>()?;
    Ok(entries
        .into_iter()
        .filter(|entry| entry.file_type().is_file())
        .map(|entry| entry.into_path())
        .collect())
}

fn copy_directory(source: &Path, destination: &Path, damage: Damage) -> Result<()> {
    for path in list_files(source)? {
        let copy = destination.join(path.strip_prefix(source)?);
        copy.parent().into_iter().try_for_each(fs::create_dir_all)?;
        // A hard link keeps the identity of the marker, as a snapshot of the volume does.
        if damage == Damage::Old && path.starts_with(source.join(VOTE_MARKER_DIRECTORY)) {
            fs::hard_link(&path, copy)?;
        } else {
            fs::copy(&path, copy)?;
        }
    }
    Ok(())
}

/// Inverts the middle byte of every file, without its padding. That can be three quarters of a vote log.
fn corrupt_files(directory: &Path) -> Result<()> {
    const PADDING_BYTES: [u8; 2] = [0, 0xa5];
    for path in list_files(directory)? {
        let content = fs::read(&path)?;
        if let Some(last_index) = content.iter().rposition(|byte| !PADDING_BYTES.contains(byte)) {
            let offset = last_index / 2;
            File::options().write(true).open(path)?.write_all_at(&[!content[offset]], offset as u64)?;
        }
    }
    Ok(())
}

fn damage_disk(home: &Path, damage: Damage) -> Result<()> {
    let directory = home.join(DATA_DIRECTORY_NAME);
    if damage == Damage::Corrupted {
        return corrupt_files(&directory);
    }
    fs::remove_dir_all(&directory)?;
    if damage != Damage::Empty {
        fs::rename(home.join(OLD_DATA_DIRECTORY_NAME), directory)?;
    }
    Ok(())
}

/// `height` was committed before the restart. Its signers had committed its parent, so the handshake of
/// validator `index` must reveal that parent.
async fn check_restored_validator(run: &mut Run<'_>, index: usize, name: &str, height: Height) -> Result<()> {
    let has_answered = |run: &Run<'_>| run.get_observer(index).get_record().lowest_read_height.is_some();
    run.wait_until(&format!("validator {index} answers a read"), has_answered).await?;
    let (vote_height, read_height) = {
        let record = run.get_observer(index).get_record();
        (record.first_vote_height.unwrap_or_default(), record.lowest_read_height.unwrap_or_default())
    };
    run.findings.require_at_most(
        format!("{name}_first_vote_lag"),
        (height + 1).0.saturating_sub(vote_height.0),
        0,
    );
    run.findings.require_at_most(format!("{name}_first_read_lag"), height.0.saturating_sub(read_height.0), 1);
    let detected_count = run.sum_counters(&[index], "rollbacks_detected");
    run.add_main_evidence("rollbacks_detected", detected_count);
    run.findings.require_at_most(format!("{name}_undetected"), u64::from(detected_count == 0), 0);
    Ok(())
}

pub async fn run_disk_rollback(run: &mut Run<'_>) -> Result<()> {
    let cases = Vec::from_iter(run.select_spread_validators(DAMAGES.len()).into_iter().zip(DAMAGES));
    for index in 0..run.get_validator_count() {
        let has_empty_disk =
            cases.iter().any(|&(other, (damage, _))| other == index && damage == Damage::Empty);
        run.edit_config(index, |config| {
            config.storage.checkpoint_interval = CHECKPOINT_INTERVAL.try_into().ok();
            if has_empty_disk {
                config.engine.sync.snapshot_threshold = Some(CHECKPOINT_INTERVAL);
            }
        })?;
    }
    run.start_cluster().await?;
    for &(index, (damage, _)) in
        cases.iter().filter(|(_, (it, _))| matches!(it, Damage::Old | Damage::Copied))
    {
        let home = run.localnet.get_home(index);
        run.localnet.kill_node(index)?;
        copy_directory(&home.join(DATA_DIRECTORY_NAME), &home.join(OLD_DATA_DIRECTORY_NAME), damage)?;
        run.start_node(index)?;
        run.wait_until_voting(&[index], run.get_height() + 1).await?;
    }
    run.start_load();
    tokio::time::sleep(run.get_phase_duration()).await;

    // At most `f` disks are damaged at once.
    for group in cases.chunks(run.get_fault_tolerance()) {
        let height = run.get_height();
        for &(index, (damage, _)) in group {
            run.localnet.kill_node(index)?;
            damage_disk(&run.localnet.get_home(index), damage)?;
            run.start_node(index)?;
        }
        let indexes = Vec::from_iter(group.iter().map(|(index, _)| *index));
        let elapsed = run.wait_until_voting(&indexes, height).await?;
        run.findings.expect_within(&format!("validators_{indexes:?}_voting"), elapsed, RESTORE_LIMIT);
        for &(index, (_, name)) in group {
            check_restored_validator(run, index, name, height).await?;
        }
    }
    let load = run.finish_load().await?;
    run.expect_confirmations(&load);
    Ok(())
}
