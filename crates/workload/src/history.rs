//! The record of what one client was told.
//!
//! File format: a magic string with the format version, the chain ID, then Borsh-encoded events (104 bytes
//! for a confirmed transaction). `None` in place of an event marks a complete file.

use std::fs::File;
use std::io::{BufReader, BufWriter, Read, Write};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use jonquil_types::{BlockId, ChainId, Hash, Height, TransactionId, hash_parts};

const MAGIC: [u8; 16] = *b"jonquil-history1";
const BUFFER_BYTES: usize = 1 << 16;

/// The first 64 bits of the SHA-256 of an encoded receipt.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ReceiptDigest(pub [u8; 8]);

/// Times are microseconds on the client's monotonic clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum HistoryEvent {
    /// The certified block behind a confirmation or a read. Each distinct one is recorded once.
    Block {
        height: Height,
        block_id: BlockId,
        result_hash: Hash,
    },
    Confirmed {
        id: TransactionId,
        account: u32,
        height: Height,
        receipt: ReceiptDigest,
        shown_at_us: u64,
    },
    Expired {
        id: TransactionId,
    },
    /// A refusal does not promise that the transaction stays out of the chain.
    Refused {
        id: TransactionId,
    },
    Read {
        account: u32,
        height: Height,
        started_at_us: u64,
        shown_at_us: u64,
    },
    /// The client has sent a transaction. `sequence` ascends in signing order.
    Signed {
        id: TransactionId,
        sequence: u64,
    },
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct History {
    pub name: String,
    pub events: Vec<HistoryEvent>,
    /// The writer stopped before the end of its run, so the last events may be missing.
    pub is_truncated: bool,
}

pub struct HistoryWriter(BufWriter<File>);

impl ReceiptDigest {
    pub fn new(receipt: &[u8]) -> Self {
        Self(*hash_parts(&[receipt]).0.first_chunk().expect("a hash has 32 bytes"))
    }
}

impl HistoryWriter {
    pub fn create_file(path: &Path, chain_id: ChainId) -> Result<Self> {
        let file = File::create(path).with_context(|| format!("cannot create history {}", path.display()))?;
        let mut output = BufWriter::with_capacity(BUFFER_BYTES, file);
        (MAGIC, chain_id).serialize(&mut output)?;
        Ok(Self(output))
    }

    pub fn write_event(&mut self, event: HistoryEvent) -> Result<()> {
        Some(event).serialize(&mut self.0).context("cannot write the history")
    }

    pub fn finish_file(mut self) -> Result<()> {
        None::<HistoryEvent>
            .serialize(&mut self.0)
            .and_then(|()| self.0.flush())
            .context("cannot write the history")
    }
}

/// Notes the end of the input, which Borsh reports like any other decoding error.
struct EndDetector<R> {
    input: R,
    has_ended: bool,
}

impl<R: Read> Read for EndDetector<R> {
    fn read(&mut self, buffer: &mut [u8]) -> std::io::Result<usize> {
        let byte_count = self.input.read(buffer)?;
        self.has_ended |= byte_count == 0 && !buffer.is_empty();
        Ok(byte_count)
    }
}

impl History {
    /// Reads a history that was recorded on the chain with `chain_id`.
    pub fn read_file(path: &Path, chain_id: ChainId) -> Result<Self> {
        Self::decode_file(path, chain_id).with_context(|| format!("cannot read history {}", path.display()))
    }

    fn decode_file(path: &Path, chain_id: ChainId) -> Result<Self> {
        let input = BufReader::with_capacity(BUFFER_BYTES, File::open(path)?);
        let mut input = EndDetector { input, has_ended: false };
        let header = <([u8; 16], ChainId)>::deserialize_reader(&mut input).ok();
        let (_, file_chain_id) =
            header.filter(|(magic, _)| *magic == MAGIC).context("it is not a history file of version 1")?;
        ensure!(file_chain_id == chain_id, "it was recorded on chain {file_chain_id}, not on {chain_id}");
        let mut history = Self { name: path.display().to_string(), ..Self::default() };
        loop {
            match Option::deserialize_reader(&mut input) {
                Ok(Some(event)) => history.events.push(event),
                Ok(None) => {
                    ensure!(input.read(&mut [0])? == 0, "data follows the end marker");
                    return Ok(history);
                }
                Err(_) if input.has_ended => return Ok(Self { is_truncated: true, ..history }),
                Err(error) => {
                    return Err(error).context(format!("event {} is corrupt", history.events.len()));
                }
            }
        }
    }
}
