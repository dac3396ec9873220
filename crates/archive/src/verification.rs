//! Verifies one location from the genesis alone, without any node.

use std::fmt::Display;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use jonquil_types::{Block, BlockId, CertifiedBlock, Genesis, Hash, Height, ValidatorHistory, hash_parts};
use rangemap::RangeSet;

use crate::bundle::{DATA_EXTENSION, MANIFEST_EXTENSION, Manifest, list_bundles};
use crate::location::{build_damage_error, is_refused};
use crate::{BundleId, Location, is_unreachable};

#[derive(Debug, Default)]
pub struct VerificationReport {
    /// The heights whose block, receipts and certificate are intact, as ascending ranges.
    pub verified_heights: Vec<Range<Height>>,
    /// Describes each damaged or forged object, each gap up to the last listed bundle, and the heights that a gap
    /// leaves unverifiable.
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

/// Checks that `location` returns the manifest `digest` of bundle `id`, the last byte of each data object, and the last
/// block intact.
pub(crate) fn probe_bundle(location: &dyn Location, id: BundleId, digest: Hash) -> io::Result<()> {
    let manifest = read_listed_manifest(location, id, digest)?;
    let mut objects =
        manifest.entries.chunk_by(|left, right| left.object_index == right.object_index).peekable();
    while let Some([.., entry]) = objects.next() {
        let path = id.format_path(manifest.object_digests[entry.object_index as usize], DATA_EXTENSION);
        if objects.peek().is_some() {
            location.read_object(&path, Some(entry.range.end.saturating_sub(1)..entry.range.end))?;
        } else if entry.decode_commit(&location.read_object(&path, Some(entry.range.clone()))?).is_none() {
            return Err(build_damage_error(format!("{path} does not match its manifest")));
        }
    }
    Ok(())
}

/// What the manifests up to the present one have shown.
struct Verifier<'a> {
    location: &'a dyn Location,
    history: ValidatorHistory,
    /// The highest verified block of the earlier bundles.
    parent: (Height, BlockId),
    verified_heights: RangeSet<Height>,
    /// Their objects are intact, but an unverified height below may have changed the signers.
    unverifiable_heights: RangeSet<Height>,
    /// Those of the bundles with a read that has failed without showing damage.
    refused_heights: RangeSet<Height>,
    faults: Vec<String>,
}

impl Verifier<'_> {
    /// Returns the last block of `manifest`, or `None` if a gap leaves it unverifiable. `changes` are its blocks that end an
    /// epoch.
    fn verify_headers(
        &mut self,
        manifest: &Manifest,
        changes: &[Arc<Block>],
    ) -> io::Result<Option<(Height, BlockId)>> {
        let (mut previous, mut heights) = (self.parent, self.verified_heights.clone());
        for entry in &manifest.entries {
            let (height, header) = (entry.get_height(), &entry.certified.header);
            let build_error = |reason: &dyn Display| build_damage_error(format!("height {height}: {reason}"));
            if let Err(error) = self.history.verify_header(&entry.certified) {
                let epoch_start = self.history.get_latest().first_height.max(Height(1)).min(height);
                let follows_gap = heights.gaps(&(epoch_start..height)).next().is_some();
                return if follows_gap { Ok(None) } else { Err(build_error(&error)) };
            }
            if previous.0 + 1 == height && previous.1 != header.parent_id {
                return Err(build_error(&"the block is no child of the previous one"));
            }
            if let Some(block) = changes.iter().find(|it| it.get_header() == header) {
                let certified =
                    CertifiedBlock { block: block.clone(), certificate: entry.certified.certificate.clone() };
                self.history.add_block(&certified).map_err(|error| build_error(&error))?;
            }
            previous = (height, header.compute_id());
            heights.insert(height..height + 1);
        }
        self.verified_heights = heights;
        Ok(Some(previous))
    }

    /// Records an error as a fault, unless the location is unreachable.
    fn record_fault<T>(&mut self, result: io::Result<T>) -> io::Result<Option<T>> {
        match result {
            Err(error) if is_unreachable(&error) => Err(error),
            result => Ok(result.map_err(|error| self.faults.push(error.to_string())).ok()),
        }
    }

    fn verify_bundle(&mut self, id: BundleId) -> io::Result<()> {
        let (mut manifests, mut verified_layouts, mut changes) = (Vec::new(), Vec::new(), Vec::new());
        let mut incomplete_manifests = Vec::new();
        for digest in id.list_manifests(self.location)? {
            let mut heights = RangeSet::new();
            let verify_objects = |manifest: Manifest| {
                heights = manifest.get_heights();
                // The manifests of several nodes differ only in their certificates.
                let entries = manifest
                    .entries
                    .iter()
                    .map(|it| (it.certified.compute_decision(), it.object_index, it.range.clone()));
                let layout = (manifest.object_digests.clone(), Vec::from_iter(entries));
                if !verified_layouts.contains(&layout) {
                    verify_data_objects(self.location, id, &manifest, |certified| {
                        changes.extend(
                            certified
                                .block
                                .get_metadata()
                                .validator_change
                                .is_some()
                                .then(|| certified.block.clone()),
                        );
                        Ok(())
                    })?;
                    verified_layouts.push(layout);
                }
                Ok(manifest)
            };
            let result = read_listed_manifest(self.location, id, digest).and_then(verify_objects);
            self.refused_heights.extend(result.as_ref().is_err_and(is_refused).then(|| id.get_heights()));
            match result {
                Err(error) if error.kind() == io::ErrorKind::NotFound && !heights.is_empty() => {
                    incomplete_manifests.push((heights, error))
                }
                result => manifests.extend(self.record_fault(result)?),
            }
        }
        // A partial manifest may follow a change that only another one has.
        let (mut last_block, mut previous_count) = (self.parent, usize::MAX);
        while manifests.len() < previous_count {
            previous_count = manifests.len();
            for manifest in std::mem::take(&mut manifests) {
                let result = self.verify_headers(&manifest, &changes);
                match self.record_fault(result)? {
                    Some(Some(block)) => last_block = last_block.max(block),
                    Some(None) => manifests.push(manifest),
                    None => {}
                }
            }
        }
        // No node deletes a manifest that a repair has superseded.
        incomplete_manifests.retain(|(heights, _)| heights & &self.verified_heights != *heights);
        self.faults.extend(incomplete_manifests.iter().map(|(_, error)| error.to_string()));
        self.parent = last_block;
        self.unverifiable_heights.extend(manifests.iter().flat_map(Manifest::get_heights));
        Ok(())
    }
}

/// Reads every bundle. `report_progress` takes the numbers of the finished bundles and of all. Fails only if the location
/// is unreachable.
pub fn verify_location(
    location: &dyn Location,
    genesis: &Genesis,
    report_progress: impl Fn(usize, usize),
) -> io::Result<VerificationReport> {
    let ids = list_bundles(location, &RangeSet::from_iter([Height(1)..Height(u64::MAX)]))?;
    let mut verifier = Verifier {
        location,
        history: ValidatorHistory::from_genesis(genesis),
        parent: (Height(0), genesis.compute_chain_id().to_genesis_block_id()),
        verified_heights: RangeSet::new(),
        unverifiable_heights: RangeSet::new(),
        refused_heights: RangeSet::new(),
        faults: Vec::new(),
    };
    for (index, &id) in ids.iter().enumerate() {
        report_progress(index, ids.len());
        verifier.verify_bundle(id)?;
    }
    let Verifier { verified_heights, unverifiable_heights, refused_heights, mut faults, .. } = verifier;
    faults.dedup();
    let present_heights = &verified_heights | &unverifiable_heights;
    // A running node may be writing the last bundle.
    let listed_end = ids.last().map_or(Height(1), |id| id.get_heights().start);
    let all_heights = Height(1)..present_heights.last().map_or(listed_end, |last| last.end.max(listed_end));
    let describe_heights = |heights: Range<Height>, state| {
        format!("the heights {} to {} {state}", heights.start, heights.end - 1)
    };
    let (gaps, reason) =
        (Vec::from_iter(present_heights.gaps(&all_heights)), "could not be read, and may be intact");
    faults.extend(
        gaps.iter().flat_map(|gap| refused_heights.gaps(gap)).map(|it| describe_heights(it, "are missing")),
    );
    faults.extend(
        (&refused_heights & &gaps.into_iter().collect()).into_iter().map(|it| describe_heights(it, reason)),
    );
    let reason =
        "cannot be verified, because a missing height below them may change the validators or the parameters";
    faults.extend(unverifiable_heights.into_iter().map(|heights| describe_heights(heights, reason)));
    Ok(VerificationReport { verified_heights: verified_heights.into_iter().collect(), faults })
}
