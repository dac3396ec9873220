//! A sorted table in an immutable file: a B-tree that is written in one pass, from the leaves up.
//!
//! Each pointer has the digest of its page. Whoever keeps the pointer to the root can therefore read the table from
//! untrusted storage, and trust both an entry and its absence.

use std::fs::File;
use std::io::{self, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;

use borsh::{BorshDeserialize, BorshSerialize};
use jonquil_types::{encode_value, hash_parts};

const INNER_PAGE_LENGTH: usize = 128;

pub trait Entry: Sized {
    /// The entries of a full leaf.
    const PAGE_LENGTH: usize;

    /// A table has one entry for each sort key, in ascending order.
    fn get_sort_key(&self) -> u128;
    fn encode_page(entries: &[Self]) -> Vec<u8>;
    fn decode_page(bytes: &[u8]) -> Option<Vec<Self>>;
}

pub trait ByteSource {
    /// Fails unless `is_intact` accepts the bytes.
    fn read_range(&self, range: Range<u64>, is_intact: &dyn Fn(&[u8]) -> bool) -> io::Result<Vec<u8>>;
}

/// A key with one of its values.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Pair(pub u64, pub u64);

/// A key with its only value.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Blob(pub u64, pub Vec<u8>);

#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct PagePointer {
    last_sort_key: u128,
    offset: u64,
    byte_count: u32,
    /// The first half of the page's SHA-256.
    digest: [u8; 16],
}

/// Appends the pages of one or more tables to `output`.
pub struct PageWriter<W> {
    pub output: W,
    pub offset: u64,
}

/// Yields the entries of a table in ascending order.
pub struct Cursor<'a, E> {
    source: &'a dyn ByteSource,
    first_sort_key: u128,
    /// The unread pages with their heights above the leaves. The next one is last.
    pages: Vec<(u8, PagePointer)>,
    entries: std::vec::IntoIter<E>,
}

/// The height of the root page above the leaves, and its pointer. An empty table has neither.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct TableRoot(Option<(u8, PagePointer)>);

impl ByteSource for File {
    fn read_range(&self, range: Range<u64>, is_intact: &dyn Fn(&[u8]) -> bool) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; (range.end - range.start) as usize];
        self.read_exact_at(&mut bytes, range.start)?;
        if is_intact(&bytes) {
            Ok(bytes)
        } else {
            Err(io::Error::other(format!("the page at {range:?} does not match its digest")))
        }
    }
}

fn compute_digest(page: &[u8]) -> [u8; 16] {
    hash_parts(&[page]).0.as_chunks().0[0]
}

fn push_varint(bytes: &mut Vec<u8>, mut value: u64) {
    while value >= 0x80 {
        bytes.push(value as u8 | 0x80);
        value >>= 7;
    }
    bytes.push(value as u8);
}

fn take_varint(bytes: &mut &[u8]) -> Option<u64> {
    let mut value = 0;
    for shift in (0..u64::BITS).step_by(7) {
        let byte = *bytes.split_off_first()?;
        value |= u64::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Some(value);
        }
    }
    None
}

impl Entry for Pair {
    const PAGE_LENGTH: usize = 256;

    fn get_sort_key(&self) -> u128 {
        u128::from(self.0) << 64 | u128::from(self.1)
    }

    /// Varints: the lowest value, then two differences per entry. A key is relative to the previous one, and a value to
    /// the previous one of its key or else to the lowest.
    fn encode_page(entries: &[Self]) -> Vec<u8> {
        let lowest_value = entries.iter().map(|entry| entry.1).min().unwrap_or(0);
        let (mut bytes, mut previous) = (Vec::with_capacity(size_of_val(entries)), Self(0, lowest_value));
        push_varint(&mut bytes, lowest_value);
        for &entry in entries {
            push_varint(&mut bytes, entry.0 - previous.0);
            push_varint(&mut bytes, entry.1 - if entry.0 == previous.0 { previous.1 } else { lowest_value });
            previous = entry;
        }
        bytes
    }

    fn decode_page(mut bytes: &[u8]) -> Option<Vec<Self>> {
        let lowest_value = take_varint(&mut bytes)?;
        let (mut entries, mut previous) = (Vec::with_capacity(Self::PAGE_LENGTH), Self(0, lowest_value));
        while !bytes.is_empty() {
            let key = previous.0.checked_add(take_varint(&mut bytes)?)?;
            let base_value = if key == previous.0 { previous.1 } else { lowest_value };
            previous = Self(key, base_value.checked_add(take_varint(&mut bytes)?)?);
            entries.push(previous);
        }
        Some(entries)
    }
}

impl Entry for Blob {
    const PAGE_LENGTH: usize = 1;

    fn get_sort_key(&self) -> u128 {
        self.0.into()
    }

    fn encode_page(entries: &[Self]) -> Vec<u8> {
        encode_value(&entries)
    }

    fn decode_page(bytes: &[u8]) -> Option<Vec<Self>> {
        borsh::from_slice(bytes).ok()
    }
}

impl<W: Write> PageWriter<W> {
    /// Writes the ascending `entries`, without the repetitions of a sort key.
    pub fn write_table<E: Entry>(
        &mut self,
        entries: impl Iterator<Item = io::Result<E>>,
    ) -> io::Result<TableRoot> {
        let (mut leaf, mut levels, mut last_sort_key) = (Vec::new(), Vec::new(), None);
        for entry in entries {
            let entry = entry?;
            if last_sort_key.replace(entry.get_sort_key()) != last_sort_key {
                leaf.push(entry);
            }
            if leaf.len() == E::PAGE_LENGTH {
                self.write_leaf(&mut levels, &mut leaf)?;
            }
        }
        self.write_leaf(&mut levels, &mut leaf)?;
        let mut level = 0;
        while level + 1 < levels.len() || levels.get(level).is_some_and(|pointers| pointers.len() > 1) {
            self.write_inner_page(&mut levels, level)?;
            level += 1;
        }
        Ok(TableRoot(levels.last().map(|pointers| (level as u8, pointers[0]))))
    }

    fn write_leaf<E: Entry>(
        &mut self,
        levels: &mut Vec<Vec<PagePointer>>,
        leaf: &mut Vec<E>,
    ) -> io::Result<()> {
        let Some(last) = leaf.last() else { return Ok(()) };
        self.write_page(levels, 0, last.get_sort_key(), &E::encode_page(leaf))?;
        leaf.clear();
        Ok(())
    }

    fn write_inner_page(&mut self, levels: &mut Vec<Vec<PagePointer>>, child_level: usize) -> io::Result<()> {
        let children = std::mem::take(&mut levels[child_level]);
        let Some(last) = children.last() else { return Ok(()) };
        self.write_page(levels, child_level + 1, last.last_sort_key, &encode_value(&children))
    }

    /// `levels` holds the pages that have no parent yet.
    fn write_page(
        &mut self,
        levels: &mut Vec<Vec<PagePointer>>,
        level: usize,
        last_sort_key: u128,
        page: &[u8],
    ) -> io::Result<()> {
        self.output.write_all(page)?;
        levels.resize_with(levels.len().max(level + 1), Vec::new);
        let (offset, byte_count) = (self.offset, page.len() as u32);
        levels[level].push(PagePointer { last_sort_key, offset, byte_count, digest: compute_digest(page) });
        self.offset += page.len() as u64;
        if levels[level].len() == INNER_PAGE_LENGTH { self.write_inner_page(levels, level) } else { Ok(()) }
    }
}

impl PagePointer {
    fn read_page(self, source: &dyn ByteSource) -> io::Result<Vec<u8>> {
        let range = self.offset..self.offset + u64::from(self.byte_count);
        source.read_range(range, &|page| compute_digest(page) == self.digest)
    }
}

impl TableRoot {
    pub fn iter_entries<E>(self, source: &dyn ByteSource, first_sort_key: u128) -> Cursor<'_, E> {
        Cursor { source, first_sort_key, pages: Vec::from_iter(self.0), entries: Vec::new().into_iter() }
    }

    /// Returns the `count` highest entries of `sort_keys`, in descending order.
    pub fn read_last_entries<E: Entry>(
        self,
        source: &dyn ByteSource,
        sort_keys: Range<u128>,
        count: usize,
    ) -> io::Result<Vec<E>> {
        let (mut pages, mut entries) = (Vec::from_iter(self.0), Vec::new());
        while entries.len() < count
            && let Some((level, pointer)) = pages.pop().filter(|page| page.1.last_sort_key >= sort_keys.start)
        {
            let page = pointer.read_page(source)?;
            if let Some(child_level) = level.checked_sub(1) {
                let mut children = borsh::from_slice::<Vec<PagePointer>>(&page)?;
                children.truncate(children.partition_point(|child| child.last_sort_key < sort_keys.end) + 1);
                pages.extend(children.into_iter().map(|child| (child_level, child)));
            } else {
                let leaf = E::decode_page(&page).ok_or(io::ErrorKind::InvalidData)?.into_iter().rev();
                entries.extend(leaf.filter(|entry| sort_keys.contains(&entry.get_sort_key())));
            }
        }
        entries.truncate(count);
        Ok(entries)
    }
}

impl<E: Entry> Cursor<'_, E> {
    fn read_page(&mut self, level: u8, pointer: PagePointer) -> io::Result<()> {
        let page = pointer.read_page(self.source)?;
        if let Some(child_level) = level.checked_sub(1) {
            let children = borsh::from_slice::<Vec<PagePointer>>(&page)?.into_iter().rev();
            let children = children.take_while(|child| child.last_sort_key >= self.first_sort_key);
            self.pages.extend(children.map(|child| (child_level, child)));
        } else {
            let mut entries = E::decode_page(&page).ok_or(io::ErrorKind::InvalidData)?;
            entries.drain(..entries.partition_point(|entry| entry.get_sort_key() < self.first_sort_key));
            self.entries = entries.into_iter();
        }
        Ok(())
    }
}

impl<E: Entry> Iterator for Cursor<'_, E> {
    type Item = io::Result<E>;

    fn next(&mut self) -> Option<Self::Item> {
        loop {
            if let Some(entry) = self.entries.next() {
                return Some(Ok(entry));
            }
            let (level, pointer) = self.pages.pop()?;
            if let Err(error) = self.read_page(level, pointer) {
                return Some(Err(error));
            }
        }
    }
}
