//! Proves the headers of a manifest that precede the accumulator, and whose certificates retired keys can forge.
//!
//! The parent ID of its child proves a block, and a certificate that a later block includes proves its result. No block
//! includes the results of the last window of an epoch, which rest on their own certificates.

use std::collections::BTreeMap;
use std::io;

use jonquil_types::limits::MAX_HEIGHT_WINDOW;
use jonquil_types::{Block, BlockId, Hash, Height};

use crate::bundle::{Manifest, ManifestEntry};
use crate::verification::verify_data_objects;
use crate::{BundleId, HistoryReader, Location};

/// What a block states about earlier ones.
struct Link {
    parent_id: BlockId,
    included_result: Option<(Height, Hash)>,
    ends_epoch: bool,
}

impl Link {
    fn from_block(block: &Block) -> Self {
        Self {
            parent_id: block.get_header().parent_id,
            included_result: block.get_metadata().get_included_result(),
            ends_epoch: block.get_metadata().validator_change.is_some(),
        }
    }
}

fn is_linked(entry: &ManifestEntry, links: &BTreeMap<Height, Link>) -> bool {
    let (height, decision) = (entry.get_height(), entry.certified.compute_decision());
    if links.get(&(height + 1)).is_none_or(|child| child.parent_id != decision.block_id) {
        return false;
    }
    for offset in 0..=MAX_HEIGHT_WINDOW {
        match links.get(&(height + offset)) {
            None => return false,
            Some(Link { included_result: Some((included_height, result_hash)), .. })
                if *included_height == height =>
            {
                return *result_hash == decision.result_hash;
            }
            Some(link) if link.ends_epoch => break,
            Some(_) => {}
        }
    }
    true
}

/// Returns whether the later blocks of `manifest` and of `history` prove the entries at `heights`, which ascend. All other
/// entries must be proven.
pub(crate) fn verify_links(
    history: &HistoryReader,
    location: &dyn Location,
    id: BundleId,
    manifest: &Manifest,
    heights: &[Height],
) -> io::Result<bool> {
    let (Some(&first_height), Some(&last_height)) = (heights.first(), heights.last()) else {
        return Ok(true);
    };
    let mut links = BTreeMap::new();
    for height in (first_height.0..=last_height.0 + MAX_HEIGHT_WINDOW).map(Height) {
        if manifest.find_entry(height).is_none() {
            links.extend(history.read_commit(height)?.map(|(it, _)| (height, Link::from_block(&it.block))));
        }
    }
    // This saves the download of the data while the bundle above is missing.
    if manifest.find_entry(last_height + 1).is_none() && !links.contains_key(&(last_height + 1)) {
        return Ok(false);
    }
    verify_data_objects(location, id, manifest, |certified| {
        links.insert(certified.block.get_height(), Link::from_block(&certified.block));
        Ok(())
    })?;
    Ok(heights
        .iter()
        .all(|height| manifest.find_entry(*height).is_some_and(|entry| is_linked(entry, &links))))
}
