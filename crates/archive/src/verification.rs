//! Verifies one location from the genesis alone, without any node.

use std::io;
use std::ops::Range;

use jonquil_types::{CertifiedBlock, Genesis, Hash, Height, ValidatorHistory, hash_parts};
use rangemap::RangeSet;

use crate::bundle::{DATA_EXTENSION, MANIFEST_EXTENSION, Manifest, list_bundles};
use crate::location::build_damage_error;
use crate::{BundleId, Location, is_unreachable};

#[derive(Debug, Default)]
pub struct VerificationReport {
    /// The heights whose block, receipts and certificate are intact, as ascending ranges.
    pub verified_heights: Vec<Range<Height>>,
    /// Describes each damaged or forged object, and each gap below the highest verified height.
    pub faults: Vec<String>,
}

fn read_named_object(
    location: &dyn Location,
    id: BundleId,
    digest: Hash,
    extension: &str,
) -> io::Result<bytes::Bytes> {
    let path = id.format_path(digest, extension);
    let bytes = location.read_object(&path, None)?;
    if hash_parts(&[&bytes]) == digest {
        Ok(bytes)
    } else {
        Err(build_damage_error(format!("{path} does not match its name")))
    }
}

pub(crate) fn read_listed_manifest(
    location: &dyn Location,
    id: BundleId,
    digest: Hash,
) -> io::Result<Manifest> {
    Manifest::from_bytes(id, &read_named_object(location, id, digest, MANIFEST_EXTENSION)?)
}

/// Checks that the data objects have the block and the receipts of each header of `manifest`, and visits the blocks.
pub(crate) fn verify_data_objects(
    location: &dyn Location,
    id: BundleId,
    manifest: &Manifest,
    mut visit_block: impl FnMut(&CertifiedBlock) -> io::Result<()>,
) -> io::Result<()> {
    for (object_index, digest) in (0..).zip(&manifest.object_digests) {
        let bytes = read_named_object(location, id, *digest, DATA_EXTENSION)?;
        for entry in manifest.entries.iter().filter(|entry| entry.object_index == object_index) {
            let commit = bytes
                .get(entry.range.start as usize..entry.range.end as usize)
                .and_then(|it| entry.decode_commit(it));
            let build_error = || {
                build_damage_error(format!(
                    "the data of height {} does not match its header",
                    entry.get_height()
                ))
            };
            visit_block(&commit.ok_or_else(build_error)?.0)?;
        }
    }
    Ok(())
}

/// Reads every bundle. `report_progress` takes the numbers of the finished bundles and of all. Fails only if the location
/// is unreachable.
pub fn verify_location(
    location: &dyn Location,
    genesis: &Genesis,
    report_progress: impl Fn(usize, usize),
) -> io::Result<VerificationReport> {
    let ids = list_bundles(location, &RangeSet::from_iter([Height(1)..Height(u64::MAX)]))?;
    let (mut history, mut heights, mut faults) =
        (ValidatorHistory::from_genesis(genesis), RangeSet::new(), Vec::new());
    let mut parent = (Height(0), genesis.compute_chain_id().to_genesis_block_id());
    for (index, &id) in ids.iter().enumerate() {
        report_progress(index, ids.len());
        let (first_parent, mut verified_layouts) = (parent, Vec::new());
        for digest in id.list_manifests(location)? {
            let verify_manifest = |manifest: Manifest| {
                let build_error = |height, reason: &dyn std::fmt::Display| {
                    build_damage_error(format!("height {height}: {reason}"))
                };
                // The manifests of several nodes differ only in their certificates.
                let entries = manifest
                    .entries
                    .iter()
                    .map(|it| (it.certified.compute_decision(), it.object_index, it.range.clone()));
                let layout = (manifest.object_digests.clone(), Vec::from_iter(entries));
                if !verified_layouts.contains(&layout) {
                    verify_data_objects(location, id, &manifest, |certified| {
                        history
                            .add_block(certified)
                            .map(drop)
                            .map_err(|error| build_error(certified.block.get_height(), &error))
                    })?;
                    verified_layouts.push(layout);
                }
                let mut previous = first_parent;
                for entry in &manifest.entries {
                    let (height, header) = (entry.get_height(), &entry.certified.header);
                    history.verify_header(&entry.certified).map_err(|error| build_error(height, &error))?;
                    if previous.0 + 1 == height && previous.1 != header.parent_id {
                        return Err(build_error(height, &"the block is no child of the previous one"));
                    }
                    previous = (height, header.compute_id());
                }
                parent = parent.max(previous);
                Ok(manifest.get_heights())
            };
            match read_listed_manifest(location, id, digest).and_then(verify_manifest) {
                Ok(verified_heights) => heights.extend(verified_heights),
                Err(error) if is_unreachable(&error) => return Err(error),
                Err(error) => faults.push(error.to_string()),
            }
        }
    }
    faults.dedup();
    let all_heights = Height(1)..heights.last().map_or(Height(1), |last| last.end);
    faults.extend(
        heights
            .gaps(&all_heights)
            .map(|gap| format!("the heights {} to {} are missing", gap.start, gap.end - 1)),
    );
    Ok(VerificationReport { verified_heights: heights.into_iter().collect(), faults })
}
