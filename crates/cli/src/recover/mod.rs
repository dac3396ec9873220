//! `jonquil recover`: the tools of the runbook in `docs/operations.md`. They need a stopped node.

mod blocks;
mod prune;
mod rebuild;
mod unused_key;
mod vote_export;
mod vote_log;

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::Result;
use clap::Subcommand;
use jonquil_node::{DATA_DIRECTORY_NAME, GENESIS_FILE_NAME};
use jonquil_storage::{ChangeProofStore, Disk, FileSystemDisk, bind_chain};
use jonquil_types::Genesis;

pub use self::vote_log::has_complete_log;

pub const PRUNE_EXAMPLE: &str =
    "Example:\n  jonquil recover prune --home /var/lib/jonquil --keep-blocks 100000";

#[derive(Debug, Subcommand)]
pub enum RecoverCommand {
    /// Delete the old blocks of a stopped node, except those that its next start needs. Works on a full disk
    #[command(after_help = PRUNE_EXAMPLE)]
    Prune {
        /// Home directory of the node
        #[arg(long, value_name = "DIR")]
        home: PathBuf,
        /// Keep at least this many blocks up to the newest checkpoint, like storage.retained_blocks
        #[arg(long, value_name = "COUNT")]
        keep_blocks: u64,
        /// Print JSON
        #[arg(long)]
        json: bool,
    },
    /// Copy the blocks and receipts that a stopped node lacks from another data directory, and verify each
    #[command(
        after_help = "Example:\n  jonquil recover blocks --home /var/lib/jonquil --from /mnt/archive/data"
    )]
    Blocks {
        /// Home directory of the node
        #[arg(long, value_name = "DIR")]
        home: PathBuf,
        /// Data directory of a stopped node, such as an archive follower, or a copy of one. It is not changed
        #[arg(long, value_name = "DIR")]
        from: PathBuf,
        /// Print JSON
        #[arg(long)]
        json: bool,
    },
    /// Accept the vote log of a home that was moved on purpose. Never use it on a backup
    ///
    /// A node treats a copied vote log as rolled back. This command states that the copy was made after the
    /// validator last ran, and that the original will never run again. If that is false, the validator can
    /// sign conflicting votes.
    #[command(after_help = "Example:\n  jonquil recover adopt-vote-log --home /var/lib/jonquil")]
    AdoptVoteLog {
        /// New home directory of the validator
        #[arg(long, value_name = "DIR")]
        home: PathBuf,
        /// Print JSON
        #[arg(long)]
        json: bool,
    },
    /// Print a request for `recover export-votes`, when so many vote logs are lost that the chain has stalled
    #[command(
        after_help = "Example:\n  jonquil recover request-votes --home /var/lib/jonquil > gamma.request"
    )]
    RequestVotes {
        /// Home directory of the validator whose log is lost
        #[arg(long, value_name = "DIR")]
        home: PathBuf,
    },
    /// Print an intact vote log, for `recover vote-log`. It has no secret. Stop every validator first
    #[command(
        after_help = "Example:\n  jonquil recover export-votes --home /var/lib/jonquil --requests *.request > alpha.votes"
    )]
    ExportVotes {
        /// Home directory of the validator
        #[arg(long, value_name = "DIR")]
        home: PathBuf,
        /// The output of `recover request-votes`, from each validator whose log is lost
        #[arg(long, value_name = "FILE", num_args = 1.., required = true)]
        requests: Vec<PathBuf>,
    },
    /// Rebuild a lost vote log from the exports that answer its `recover request-votes`
    #[command(
        after_help = "Example:\n  jonquil recover vote-log --home /var/lib/jonquil --from alpha.votes beta.votes"
    )]
    VoteLog {
        /// Home directory of the validator whose log is lost
        #[arg(long, value_name = "DIR")]
        home: PathBuf,
        /// The exports of the intact validators, each made after every validator had stopped
        #[arg(long, value_name = "FILE", num_args = 1.., required = true)]
        from: Vec<PathBuf>,
        /// State that this key has never voted in the current set, which has stalled since the change that added
        /// it. Fewer exports then suffice. Pass every intact one: each can refute the statement
        #[arg(long)]
        unused_key: bool,
        /// Print JSON
        #[arg(long)]
        json: bool,
    },
}

/// The locked data directory of a home.
struct StoppedNode {
    genesis: Genesis,
    change_proofs: ChangeProofStore,
    disk: Arc<dyn Disk>,
}

impl StoppedNode {
    fn open_home(home: &Path) -> Result<Self> {
        let genesis = Genesis::read_file(&home.join(GENESIS_FILE_NAME))?;
        let disk: Arc<dyn Disk> = Arc::new(FileSystemDisk::open_exclusive(home.join(DATA_DIRECTORY_NAME))?);
        bind_chain(&*disk, genesis.compute_chain_id())?;
        let change_proofs = ChangeProofStore::open_store(disk.clone(), &genesis)?;
        Ok(Self { genesis, change_proofs, disk })
    }
}

pub fn run_recover(command: RecoverCommand) -> Result<()> {
    match command {
        RecoverCommand::Prune { home, keep_blocks, json } => prune::prune_blocks(&home, keep_blocks, json),
        RecoverCommand::Blocks { home, from, json } => blocks::run_import(&home, &from, json),
        RecoverCommand::AdoptVoteLog { home, json } => vote_log::adopt_vote_log(&home, json),
        RecoverCommand::RequestVotes { home } => vote_export::request_votes(&home),
        RecoverCommand::ExportVotes { home, requests } => vote_export::export_votes(&home, &requests),
        RecoverCommand::VoteLog { home, from, unused_key, json } => {
            rebuild::rebuild_vote_log(&home, &from, unused_key, json)
        }
    }
}
