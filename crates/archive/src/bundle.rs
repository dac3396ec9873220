//! A bundle: the blocks and receipts of a fixed range of heights, as data objects and a manifest.
//!
//! The data objects are the same from every node, so nodes that share an archive store them once. Certificates differ by
//! node, so they are in the manifest.

use std::io;
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use jonquil_types::{
    Block, CertifiedBlock, CertifiedHeader, ExecutionOutput, Hash, Height, Receipts, encode_value,
};
use rangemap::RangeSet;

use crate::Location;
use crate::location::build_damage_error;

pub const BUNDLE_BLOCK_COUNT: u64 = 256;
const DIRECTORY_BUNDLE_COUNT: u64 = 1024;
/// A data object ends with the block that reaches this size.
pub(crate) const FULL_OBJECT_BYTES: usize = 16 << 20;
pub(crate) const MANIFEST_EXTENSION: &str = ".manifest";
pub(crate) const DATA_EXTENSION: &str = ".data";
/// The magic number and the version.
const MANIFEST_PREFIX: [u8; 8] = *b"JQAM\x01\0\0\0";

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct BundleId(pub u64);

#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Manifest {
    pub object_digests: Vec<Hash>,
    /// In ascending order of height. Heights are missing if the node that wrote it lacked them.
    pub entries: Vec<ManifestEntry>,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct ManifestEntry {
    pub certified: CertifiedHeader,
    pub object_index: u32,
    /// The encoded `Block`, followed by its encoded `Receipts`.
    pub range: Range<u64>,
}

impl BundleId {
    pub fn for_height(height: Height) -> Self {
        Self((height - 1).0 / BUNDLE_BLOCK_COUNT)
    }

    pub fn get_heights(self) -> Range<Height> {
        let first_height = Height(self.0.saturating_mul(BUNDLE_BLOCK_COUNT)) + 1;
        first_height..first_height + BUNDLE_BLOCK_COUNT
    }

    fn format_parent_directory(self) -> String {
        format!("blocks/{:012}", Self(self.0 - self.0 % DIRECTORY_BUNDLE_COUNT).get_heights().start.0)
    }

    pub(crate) fn format_directory(self) -> String {
        format!("{}/{:012}", self.format_parent_directory(), self.get_heights().start.0)
    }

    pub(crate) fn format_path(self, digest: Hash, extension: &str) -> String {
        format!("{}/{digest}{extension}", self.format_directory())
    }

    /// Returns the digests of the manifests of this bundle, of which each node writes its own.
    pub(crate) fn list_manifests(self, location: &dyn Location) -> io::Result<Vec<Hash>> {
        let names = location.list_names(&self.format_directory())?;
        Ok(names.iter().filter_map(|name| name.strip_suffix(MANIFEST_EXTENSION)?.parse().ok()).collect())
    }
}

/// Returns the bundles of `location` that overlap `heights`, in ascending order.
pub(crate) fn list_bundles(location: &dyn Location, heights: &RangeSet<Height>) -> io::Result<Vec<BundleId>> {
    let list_ids = |directory: &str| {
        let names = location.list_names(directory)?.into_iter();
        io::Result::Ok(names.filter_map(|name| name.parse().ok().map(Height).map(BundleId::for_height)))
    };
    let mut ids = Vec::new();
    for first_id in list_ids("blocks")? {
        let first_height = first_id.get_heights().start;
        if heights.overlaps(&(first_height..first_height + DIRECTORY_BUNDLE_COUNT * BUNDLE_BLOCK_COUNT)) {
            ids.extend(
                list_ids(&first_id.format_parent_directory())?
                    .filter(|id| heights.overlaps(&id.get_heights())),
            );
        }
    }
    ids.sort_unstable();
    ids.dedup();
    Ok(ids)
}

impl Manifest {
    pub fn to_bytes(&self) -> Vec<u8> {
        encode_value(&(MANIFEST_PREFIX, self))
    }

    pub fn from_bytes(id: BundleId, bytes: &[u8]) -> io::Result<Self> {
        let manifest =
            bytes.strip_prefix(&MANIFEST_PREFIX).and_then(|bytes| borsh::from_slice::<Self>(bytes).ok());
        let is_valid = |Self { object_digests, entries }: &Self| {
            !entries.is_empty()
                && entries.is_sorted_by(|left, right| left.get_height() < right.get_height())
                && entries.iter().all(|it| {
                    id.get_heights().contains(&it.get_height())
                        && (it.object_index as usize) < object_digests.len()
                })
        };
        manifest.filter(is_valid).ok_or_else(|| {
            build_damage_error(format!(
                "a manifest in {} is malformed, or of a later format version",
                id.format_directory()
            ))
        })
    }

    pub fn get_heights(&self) -> RangeSet<Height> {
        self.entries.iter().map(|entry| entry.get_height()..entry.get_height() + 1).collect()
    }

    /// Returns the digest and the path of each object of bundle `id`. The last is this manifest, which has `digest`.
    pub fn list_paths(&self, id: BundleId, digest: Hash) -> Vec<(Hash, String)> {
        let objects = self.object_digests.iter().map(|digest| (*digest, DATA_EXTENSION));
        objects
            .chain([(digest, MANIFEST_EXTENSION)])
            .map(|(digest, extension)| (digest, id.format_path(digest, extension)))
            .collect()
    }

    pub fn find_entry(&self, height: Height) -> Option<&ManifestEntry> {
        self.entries
            .binary_search_by_key(&height, ManifestEntry::get_height)
            .ok()
            .map(|index| &self.entries[index])
    }

    /// Returns whether `location` lists this manifest, which has `digest`, and each of its data objects.
    pub fn is_listed(&self, location: &dyn Location, id: BundleId, digest: Hash) -> io::Result<bool> {
        let names = location.list_names(&id.format_directory())?;
        let has_name = |path: &str| names.iter().any(|name| path.rsplit('/').next() == Some(name));
        Ok(self.list_paths(id, digest).iter().all(|(_, path)| has_name(path)))
    }
}

impl ManifestEntry {
    pub fn get_height(&self) -> Height {
        self.certified.header.height
    }

    /// Returns `None` unless `bytes` are the block and the receipts of the certified header.
    pub fn decode_commit(&self, bytes: &[u8]) -> Option<(CertifiedBlock, ExecutionOutput)> {
        let (block, receipts): (Block, Receipts) = borsh::from_slice(bytes).ok()?;
        let CertifiedHeader { header, result, certificate } = self.certified.clone();
        (*block.get_header() == header && receipts.matches_result(&block, &result)).then(|| {
            (CertifiedBlock { block: block.into(), certificate }, ExecutionOutput { result, receipts })
        })
    }
}
