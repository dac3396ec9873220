//! The container that all files share: a versioned file header, then checksummed frames.
//!
//! Both headers are three little-endian `u32`. File header: magic, version, checksum. Frame header:
//! payload length, payload checksum, checksum. A header's checksum also covers its file offset, so a
//! frame is valid only where it was written. The file header's layout is the same in every version,
//! which is what distinguishes an unknown version from damage.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::disk::{Disk, DiskFile, get_parent_directory};
use crate::error::{IoContext, StorageError, StorageResult, retry_read};

/// Size of the file header and of a frame header.
pub(crate) const HEADER_BYTES: u64 = 12;
pub(crate) const TEMPORARY_SUFFIX: &str = ".tmp";
/// Fills the space that is reserved for later frames. It is not zero, which is what a lost sector reads as.
const PADDING_BYTE: u8 = 0xa5;
/// A reservation is this many times the size of the file's frames, up to `MAX_PADDING_BYTES`.
const PADDING_RATIO: u64 = 3;
const MAX_PADDING_BYTES: u64 = 256 << 10;
/// A file or a payload that need not be in memory is read in parts of this size.
const CHUNK_BYTES: u64 = 256 << 10;

type HeaderBytes = [u8; HEADER_BYTES as usize];

#[derive(Clone, Copy)]
pub(crate) struct FileFormat {
    pub magic: [u8; 4],
    /// New files have this version. Files of earlier versions are read too.
    pub version: u32,
}

pub(crate) struct FrameWriter {
    file: Box<dyn DiskFile>,
    path: String,
    size: u64,
    synced_size: u64,
    /// The size of the padding, which starts at `size`.
    padding_bytes: u64,
    /// The kernel may drop the pages of a failed write and report success for the next fsync.
    has_failed: bool,
    buffer: Vec<u8>,
}

pub(crate) struct FrameReader {
    file: Box<dyn DiskFile>,
    path: String,
    size: u64,
    version: u32,
}

fn encode_header(offset: u64, fields: [u32; 2]) -> HeaderBytes {
    let mut header = HeaderBytes::default();
    header[..4].copy_from_slice(&fields[0].to_le_bytes());
    header[4..8].copy_from_slice(&fields[1].to_le_bytes());
    let mut hasher = crc32fast::Hasher::new();
    hasher.update(&offset.to_le_bytes());
    hasher.update(&header[..8]);
    header[8..].copy_from_slice(&hasher.finalize().to_le_bytes());
    header
}

fn decode_header(offset: u64, header: &HeaderBytes) -> Option<[u32; 2]> {
    let (words, _) = header.as_chunks::<4>();
    let fields = [u32::from_le_bytes(words[0]), u32::from_le_bytes(words[1])];
    (encode_header(offset, fields) == *header).then_some(fields)
}

/// Returns `bytes` without their trailing padding.
pub(crate) fn trim_padding(bytes: &[u8]) -> &[u8] {
    &bytes[..bytes.iter().rposition(|byte| *byte != PADDING_BYTE).map_or(0, |index| index + 1)]
}

impl FrameWriter {
    pub fn create_file(disk: &dyn Disk, path: &str, format: FileFormat) -> StorageResult<Self> {
        let mut writer = Self::create_empty(disk, path)?;
        writer.append_bytes(&encode_header(0, [u32::from_le_bytes(format.magic), format.version]))?;
        Ok(writer)
    }

    fn create_empty(disk: &dyn Disk, path: &str) -> StorageResult<Self> {
        // A leftover temporary file can be a hard link to the current file of another directory.
        remove_file(disk, path)?;
        Ok(Self {
            file: disk.create_file(path).add_context("create", path)?,
            path: path.to_owned(),
            size: 0,
            synced_size: 0,
            padding_bytes: 0,
            has_failed: false,
            buffer: Vec::new(),
        })
    }

    fn append_bytes(&mut self, bytes: &[u8]) -> StorageResult<()> {
        self.run_operation("write", |writer| writer.file.append_bytes(bytes))?;
        self.size += bytes.len() as u64;
        Ok(())
    }

    /// Creates a file that appears at `path` only through `publish_file`.
    pub fn create_temporary(disk: &dyn Disk, path: &str, format: FileFormat) -> StorageResult<Self> {
        Self::create_file(disk, &format!("{path}{TEMPORARY_SUFFIX}"), format)
    }

    /// Atomically and durably replaces `path` with a file whose only frame holds `value`.
    pub fn replace_file(
        disk: &dyn Disk,
        path: &str,
        format: FileFormat,
        value: &impl BorshSerialize,
    ) -> StorageResult<Self> {
        let mut writer = Self::create_temporary(disk, path, format)?;
        writer.append_value(value)?;
        writer.publish_file(disk)?;
        Ok(writer)
    }

    /// Makes the content durable, then the file's final name.
    pub fn publish_file(&mut self, disk: &dyn Disk) -> StorageResult<()> {
        self.sync_data()?;
        if let Some(final_path) = self.path.strip_suffix(TEMPORARY_SUFFIX) {
            disk.rename_file(&self.path, final_path).add_context("rename", &self.path)?;
            self.path = final_path.to_owned();
        }
        disk.sync_directory(get_parent_directory(&self.path)).add_context("sync the directory of", &self.path)
    }

    pub fn get_path(&self) -> &str {
        &self.path
    }

    pub fn get_size(&self) -> u64 {
        self.size
    }

    pub fn get_unsynced_bytes(&self) -> u64 {
        self.size - self.synced_size
    }

    /// Appends one frame and returns its offset.
    pub fn append_value(&mut self, value: &impl BorshSerialize) -> StorageResult<u64> {
        self.append_frame(|buffer| value.serialize(buffer))
    }

    /// Appends one frame and returns its offset.
    pub fn append_payload(&mut self, payload: &[u8]) -> StorageResult<u64> {
        self.append_frame(|buffer| io::Write::write_all(buffer, payload))
    }

    fn append_frame(&mut self, encode: impl FnOnce(&mut Vec<u8>) -> io::Result<()>) -> StorageResult<u64> {
        let offset = self.size;
        self.run_operation("write", |writer| {
            writer.encode_frame(encode)?;
            writer.file.append_bytes(&writer.buffer)
        })?;
        self.size += self.buffer.len() as u64;
        Ok(offset)
    }

    /// Fills `buffer` with the frame that starts at `size`.
    fn encode_frame(&mut self, encode: impl FnOnce(&mut Vec<u8>) -> io::Result<()>) -> io::Result<()> {
        self.buffer.clear();
        self.buffer.extend_from_slice(&HeaderBytes::default());
        encode(&mut self.buffer)?;
        let (header, payload) = self.buffer.split_at_mut(HEADER_BYTES as usize);
        let length = u32::try_from(payload.len()).map_err(io::Error::other)?;
        header.copy_from_slice(&encode_header(self.size, [length, crc32fast::hash(payload)]));
        Ok(())
    }

    /// Reserves space for at least the last encoded frame. All later frames must come from `overwrite_padding`.
    pub fn append_padding(&mut self) -> StorageResult<()> {
        let byte_count = self.buffer.len() + (self.size * PADDING_RATIO).min(MAX_PADDING_BYTES) as usize;
        self.run_operation("write", |writer| writer.file.append_padding(&vec![PADDING_BYTE; byte_count]))?;
        self.padding_bytes += byte_count as u64;
        Ok(())
    }

    /// Writes one frame over durable padding, so that its fsync needs no commit of the file system's journal.
    pub fn overwrite_padding(&mut self, value: &impl BorshSerialize) -> StorageResult<()> {
        self.run_operation("write", |writer| writer.encode_frame(|buffer| value.serialize(buffer)))?;
        let frame_bytes = self.buffer.len() as u64;
        if frame_bytes > self.padding_bytes {
            self.append_padding()?;
            // Torn padding after a torn frame would read as damage.
            self.run_operation("sync", |writer| writer.file.sync_data())?;
        }
        self.run_operation("write", |writer| writer.file.overwrite_bytes(writer.size, &writer.buffer))?;
        self.size += frame_bytes;
        self.padding_bytes -= frame_bytes;
        Ok(())
    }

    pub fn sync_data(&mut self) -> StorageResult<()> {
        if self.has_failed || self.synced_size < self.size {
            self.run_operation("sync", |writer| writer.file.sync_data())?;
            self.synced_size = self.size;
        }
        Ok(())
    }

    pub fn evict_cached_pages(&self) {
        self.file.evict_cached_pages();
    }

    fn run_operation(
        &mut self,
        operation: &'static str,
        run: impl FnOnce(&mut Self) -> io::Result<()>,
    ) -> StorageResult<()> {
        let result =
            if self.has_failed { Err(io::Error::other("an earlier write failed")) } else { run(self) };
        self.has_failed = result.is_err();
        result.add_context(operation, &self.path)
    }
}

impl FrameReader {
    /// Opens a file and checks its header. The reader sees the frames that exist now.
    pub fn open_file(disk: &dyn Disk, path: &str, format: FileFormat) -> StorageResult<Self> {
        let reader = Self::open_unchecked(disk, path, format)?;
        Ok(Self { version: reader.read_version(format)?, ..reader })
    }

    /// Like `open_file`, but ignores a damaged file header, because each frame has its own checksums. All versions
    /// of `format` must have the same frames.
    pub fn open_frames(disk: &dyn Disk, path: &str, format: FileFormat) -> StorageResult<Self> {
        let reader = Self::open_unchecked(disk, path, format)?;
        match reader.read_version(format) {
            Err(StorageError::Damaged { .. }) => Ok(reader),
            result => Ok(Self { version: result?, ..reader }),
        }
    }

    fn open_unchecked(disk: &dyn Disk, path: &str, format: FileFormat) -> StorageResult<Self> {
        let file = retry_read("open", path, || disk.open_file(path))?;
        let size = retry_read("open", path, || file.get_size())?;
        Ok(Self { file, path: path.to_owned(), size, version: format.version })
    }

    fn read_version(&self, format: FileFormat) -> StorageResult<u32> {
        let [magic, version] = self.read_header(0)?;
        if magic.to_le_bytes() != format.magic {
            return Err(self.build_damage_error("the magic number is of another file type".to_owned()));
        }
        if !(1..=format.version).contains(&version) {
            let (path, supported_version) = (self.path.clone(), format.version);
            return Err(StorageError::UnsupportedVersion { path, version, supported_version });
        }
        Ok(version)
    }

    /// Reads a file that `FrameWriter::replace_file` wrote.
    pub fn read_file<T: BorshDeserialize>(
        disk: &dyn Disk,
        path: &str,
        format: FileFormat,
    ) -> StorageResult<T> {
        Self::open_file(disk, path, format)?.read_value(HEADER_BYTES)
    }

    pub fn get_size(&self) -> u64 {
        self.size
    }

    pub fn get_path(&self) -> &str {
        &self.path
    }

    pub fn disable_read_ahead(&self) {
        self.file.disable_read_ahead();
    }

    pub fn get_version(&self) -> u32 {
        self.version
    }

    pub fn read_payload(&self, offset: u64) -> StorageResult<Vec<u8>> {
        let [length, checksum] = self.read_header(offset)?;
        let payload = self.read_range(offset + HEADER_BYTES, length.into())?;
        self.compare_checksums(offset, crc32fast::hash(&payload), checksum).map(|()| payload)
    }

    /// Checks the frame at `offset` without holding its payload in memory, and returns the payload's size.
    pub fn verify_payload(&self, offset: u64) -> StorageResult<u64> {
        let [length, checksum] = self.read_header(offset)?;
        let (length, mut hasher) = (u64::from(length), crc32fast::Hasher::new());
        for start in (0..length).step_by(CHUNK_BYTES as usize) {
            hasher.update(&self.read_range(offset + HEADER_BYTES + start, CHUNK_BYTES.min(length - start))?);
        }
        self.compare_checksums(offset, hasher.finalize(), checksum).map(|()| length)
    }

    fn compare_checksums(&self, offset: u64, actual: u32, expected: u32) -> StorageResult<()> {
        if actual != expected {
            return Err(self.build_damage_error(format!("payload checksum mismatch at offset {offset}")));
        }
        Ok(())
    }

    pub fn read_value<T: BorshDeserialize>(&self, offset: u64) -> StorageResult<T> {
        self.decode_payload(offset, borsh::from_slice)
    }

    pub fn decode_payload<T>(
        &self,
        offset: u64,
        decode: impl FnOnce(&[u8]) -> io::Result<T>,
    ) -> StorageResult<T> {
        decode(&self.read_payload(offset)?).map_err(|error| self.build_decode_error(offset, error))
    }

    /// Decodes and visits the frames in order, up to the first that is torn or damaged. Returns the end
    /// offset of the last visited frame.
    pub fn scan_frames(&self, mut visit: impl FnMut(u64, &[u8]) -> io::Result<()>) -> StorageResult<u64> {
        let mut offset = HEADER_BYTES;
        loop {
            match self.read_payload(offset) {
                Ok(payload) if visit(offset, &payload).is_ok() => {
                    offset += HEADER_BYTES + payload.len() as u64
                }
                Ok(_) | Err(StorageError::Damaged { .. }) => return Ok(offset),
                Err(error) => return Err(error),
            }
        }
    }

    /// Whether another frame was started after the invalid frame at `offset`.
    pub fn has_later_frame(&self, offset: u64) -> StorageResult<bool> {
        let bytes = self.read_range(offset, self.size - offset)?;
        let padding_offset = offset + trim_padding(&bytes).len() as u64;
        let mut headers =
            (offset..padding_offset).zip(bytes.array_windows()).map(|(at, header)| decode_header(at, header));
        Ok(match headers.next() {
            Some(Some([length, _])) => offset + HEADER_BYTES + u64::from(length) < padding_offset,
            _ => headers.any(|header| header.is_some()),
        })
    }

    /// Returns the end of the frame that begins at `offset`, unless more than one bit of its header is wrong.
    pub fn find_frame_end(&self, offset: u64) -> StorageResult<Option<u64>> {
        let bytes = self.read_range(offset, HEADER_BYTES.min(self.size - offset))?;
        let Some(header) = bytes.first_chunk() else { return Ok(None) };
        let flip_bit = |bit_index: usize| {
            let mut corrected: HeaderBytes = *header;
            corrected[bit_index / 8] ^= 1 << (bit_index % 8);
            corrected
        };
        let mut candidates = std::iter::once(*header).chain((0..8 * header.len()).map(flip_bit));
        let fields = candidates.find_map(|candidate| decode_header(offset, &candidate));
        Ok(fields.map(|[length, _]| offset + HEADER_BYTES + u64::from(length)))
    }

    /// Returns the first offset from `first_offset` on with a valid header that `prefix` follows, or the file size.
    /// A payload can contain such a header, so `prefix` must be unknown to whoever chose the payload.
    pub fn find_frame_with_prefix(&self, first_offset: u64, prefix: &[u8]) -> StorageResult<u64> {
        let window_bytes = HEADER_BYTES as usize + prefix.len();
        let is_frame = |(offset, window): &(u64, &[u8])| {
            let header = window.strip_suffix(prefix).and_then(<[u8]>::first_chunk);
            header.is_some_and(|header| decode_header(*offset, header).is_some())
        };
        for start in (first_offset..self.size).step_by(CHUNK_BYTES as usize) {
            let bytes =
                self.read_range(start, (CHUNK_BYTES + window_bytes as u64 - 1).min(self.size - start))?;
            if let Some((offset, _)) = (start..).zip(bytes.windows(window_bytes)).find(is_frame) {
                return Ok(offset);
            }
        }
        Ok(self.size)
    }

    /// Atomically and durably replaces `path` with every byte of this file, valid or not.
    pub fn copy_file(&self, disk: &dyn Disk, path: &str) -> StorageResult<()> {
        let mut writer = FrameWriter::create_empty(disk, &format!("{path}{TEMPORARY_SUFFIX}"))?;
        for start in (0..self.size).step_by(CHUNK_BYTES as usize) {
            writer.append_bytes(&self.read_range(start, CHUNK_BYTES.min(self.size - start))?)?;
        }
        writer.publish_file(disk)
    }

    fn read_header(&self, offset: u64) -> StorageResult<[u32; 2]> {
        let bytes = self.read_range(offset, HEADER_BYTES)?;
        let fields = bytes.first_chunk().and_then(|header| decode_header(offset, header));
        fields.ok_or_else(|| self.build_damage_error(format!("header checksum mismatch at offset {offset}")))
    }

    /// The file size limits the allocation.
    pub fn read_range(&self, offset: u64, length: u64) -> StorageResult<Vec<u8>> {
        if offset.saturating_add(length) > self.size {
            return Err(
                self.build_damage_error(format!("{length} bytes at offset {offset} exceed the file size"))
            );
        }
        let mut bytes = vec![0; length as usize];
        retry_read("read", &self.path, || self.file.read_bytes(offset, &mut bytes))?;
        Ok(bytes)
    }

    pub fn build_decode_error(&self, offset: u64, error: io::Error) -> StorageError {
        self.build_damage_error(format!("the frame at offset {offset} does not decode: {error}"))
    }

    pub fn build_damage_error(&self, reason: String) -> StorageError {
        StorageError::Damaged { path: self.path.clone(), reason }
    }
}

/// Removes `path` if it exists.
pub(crate) fn remove_file(disk: &dyn Disk, path: &str) -> StorageResult<()> {
    match disk.remove_file(path).add_context("remove", path) {
        Err(error) if error.is_missing_file() => Ok(()),
        result => result,
    }
}

/// Creates `directory` unless it exists, removes the temporary files that a crash left in it, and
/// returns the names of the other files.
pub(crate) fn prepare_directory(disk: &dyn Disk, directory: &str) -> StorageResult<Vec<String>> {
    disk.create_directory(directory).add_context("create", directory)?;
    let names = disk.list_files(directory).add_context("list", directory)?;
    let (temporary_names, names): (Vec<_>, _) =
        names.into_iter().partition(|name| name.ends_with(TEMPORARY_SUFFIX));
    temporary_names.iter().try_for_each(|name| remove_file(disk, &format!("{directory}/{name}")))?;
    Ok(names)
}
