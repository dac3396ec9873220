//! The `archive` commands.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use clap::Subcommand;
use indicatif::{ProgressBar, ProgressStyle};
use jonquil_archive::{LocationRuntime, ObjectLocation, VerificationReport, verify_location};
use jonquil_types::{Genesis, read_json_file};
use serde_json::json;

use crate::output::print_output;

pub const VERIFY_EXAMPLE: &str = "Example:\n  jonquil archive verify /mnt/archive --genesis genesis.json";

#[derive(Debug, Subcommand)]
pub enum ArchiveCommand {
    /// Read every block, receipt and certificate of an archive, and fail if one is missing, damaged or forged
    #[command(after_help = VERIFY_EXAMPLE)]
    Verify {
        /// A directory or s3://BUCKET/PREFIX, as in storage.archives
        address: String,
        /// Genesis file of the chain
        #[arg(long, value_name = "FILE", env = "JONQUIL_GENESIS")]
        genesis: PathBuf,
        /// Print JSON
        #[arg(long)]
        json: bool,
    },
}

pub fn run_archive(ArchiveCommand::Verify { address, genesis: path, json }: ArchiveCommand) -> Result<()> {
    let genesis: Genesis = read_json_file(&path).with_context(|| format!("--genesis {}", path.display()))?;
    let chain_id = genesis.compute_chain_id();
    let location = ObjectLocation::new(&address, Path::new("."), chain_id, LocationRuntime::new()?)?;
    let style = ProgressStyle::with_template("{wide_bar} {pos}/{len} bundles, {eta} left")?;
    let progress_bar = ProgressBar::no_length().with_style(style);
    let VerificationReport { verified_heights, faults } =
        verify_location(&location, &genesis, |finished_count, bundle_count| {
            progress_bar.set_length(bundle_count as u64);
            progress_bar.set_position(finished_count as u64);
        })?;
    progress_bar.finish_and_clear();
    ensure!(
        verified_heights.len() + faults.len() > 0,
        "the archive {location} has no block of chain {chain_id}"
    );
    let ranges = Vec::from_iter(verified_heights.iter().map(|heights| [heights.start, heights.end - 1]));
    let lines = ranges.iter().map(|[first, last]| format!("verified the heights {first} to {last}"));
    let text = Vec::from_iter(lines.chain(faults.iter().cloned())).join("\n");
    print_output(json, &json!({"verifiedHeights": ranges, "faults": faults}), text)?;
    ensure!(faults.is_empty(), "the archive {location} has {} faults", faults.len());
    Ok(())
}
