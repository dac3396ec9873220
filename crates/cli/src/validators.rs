//! The `validators` commands: one operator proposes a change, each signs it offline, and anyone submits it.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Result, bail, ensure};
use clap::{ArgGroup, Args, Subcommand};
use jonquil_client::changes::describe_change;
use jonquil_node::{load_keyless_home, write_json_file};
use jonquil_storage::{ChangeProofStore, FileSystemDisk, bind_chain};
use jonquil_types::{Committee, PublicKey, ValidatorChange, ValidatorSet};
use serde_json::json;

use crate::approvals::{SignArguments, SubmitArguments, sign_change, submit_change};
use crate::files::read_json_file;
use crate::genesis::read_records;
use crate::output::{build_row, format_table};
use crate::record_checks::{check_new_records, list_common_regions};
use crate::session::{Session, SessionOptions};

pub const EXAMPLE: &str = "Example:\n  jonquil validators propose --add epsilon/validator.json --output change.json\n  \
    jonquil validators sign change.json --key alpha/validator.key --output alpha.approval\n  \
    jonquil validators submit change.json *.approval";

#[derive(Debug, Subcommand)]
pub enum ValidatorsCommand {
    /// Print the verified current set
    #[command(after_help = "Example:\n  jonquil validators list --save-checkpoint checkpoint.json")]
    List {
        /// Also write the set as a trusted checkpoint, for --checkpoint
        #[arg(long, value_name = "FILE")]
        save_checkpoint: Option<PathBuf>,
        #[command(flatten)]
        session: SessionOptions,
    },
    /// Write a change of the current set. To rotate a key, remove the old one and add the new one
    #[command(after_help = "Example:\n  \
        jonquil validators propose --remove delta --add delta-2/validator.json --output change.json")]
    Propose(ProposeArguments),
    /// Approve a change with a validator key. Needs no network
    #[command(after_help = "Example:\n  \
        jonquil validators sign change.json --key alpha/validator.key --output alpha.approval")]
    Sign(SignArguments),
    /// Submit a change that more than 2/3 of the validators have approved, and wait for its proof
    #[command(after_help = "Example:\n  jonquil validators submit change.json *.approval")]
    Submit(SubmitArguments),
    /// Store all change proofs in a stopped node. With --checkpoint, they must lead to that set
    #[command(
        after_help = "Example:\n  jonquil validators import --home epsilon --checkpoint checkpoint.json"
    )]
    Import {
        /// Home directory of the node
        #[arg(long, value_name = "DIR")]
        home: PathBuf,
        #[command(flatten)]
        session: SessionOptions,
    },
}

#[derive(Debug, Args)]
#[command(group = ArgGroup::new("keys").args(["add", "remove"]).multiple(true).required(true))]
pub struct ProposeArguments {
    /// The validator.json of each validator to add
    #[arg(long, value_name = "FILE", num_args = 1..)]
    add: Vec<PathBuf>,
    /// The name or the public key of each validator to remove
    #[arg(long, value_name = "VALIDATOR", num_args = 1..)]
    remove: Vec<String>,
    /// File for the change
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
    #[command(flatten)]
    session: SessionOptions,
}

fn print_committee(session: &Session, committee: &Committee) -> Result<()> {
    let Committee { epoch, epoch_id, first_height, validators, .. } = committee;
    let entries = || validators.iter_indexes().zip(validators.as_slice());
    let rows = entries().map(|(index, it)| {
        build_row![index, it.name.escape_debug(), it.region.escape_debug(), it.public_key]
    });
    let (table, quorum) =
        (format_table(["index", "name", "region", "public key"], rows), validators.get_quorum());
    let list: Vec<_> = entries()
        .map(|(index, it)| json!({"index": index, "name": it.name, "region": it.region, "publicKey": it.public_key}))
        .collect();
    session.print_result(
        &json!({"epoch": epoch, "epochId": epoch_id, "firstHeight": first_height, "quorum": quorum, "validators": list}),
        format!("epoch {epoch} ({epoch_id}) from height {first_height}, quorum {quorum}\n{table}"),
    )
}

fn find_public_key(validators: &ValidatorSet, text: &str) -> Result<PublicKey> {
    let public_key = text.parse().ok();
    let matches: Vec<_> = validators
        .as_slice()
        .iter()
        .filter(|it| public_key.map_or(it.name == text, |key| it.public_key == key))
        .collect();
    match matches[..] {
        [validator] => Ok(validator.public_key),
        [] => bail!("no current validator has the name or key {text:?}"),
        _ => bail!("{} validators have the name {text:?}; pass a public key", matches.len()),
    }
}

async fn propose_change(session: &Session, arguments: &ProposeArguments) -> Result<()> {
    let records = read_records(&arguments.add)?;
    let history = session.client.get_validator_history().await?;
    let committee = history.get_latest();
    let removed = arguments.remove.iter().map(|text| find_public_key(&committee.validators, text));
    let added = records.iter().cloned().map(Into::into).collect();
    let change = ValidatorChange::new(committee, removed.collect::<Result<_>>()?, added);
    let next = change.build_next_set(committee)?;
    let (count, next_quorum) = (next.get_count(), next.get_quorum());
    let remaining_count = count - change.added.len();
    check_new_records(&records, &next.as_slice()[..remaining_count])?;
    if remaining_count < next_quorum {
        eprintln!(
            "warning: {remaining_count} validators remain and the next quorum is {next_quorum}: the chain will wait \
             for the added validators, so sync and start them first"
        );
    }
    let current_regions = list_common_regions(&committee.validators, &next);
    let next_regions = list_common_regions(&next, &committee.validators);
    if current_regions != next_regions {
        eprintln!(
            "warning: the region order of the proposer rotation changes from {current_regions:?} to {next_regions:?}; \
             to restore it, remove and add the validators of the later regions again"
        );
    }
    write_json_file(&arguments.output, &change)?;
    let approval_count = committee.validators.get_quorum();
    session.print_result(
        &json!({"changeHash": change.compute_hash(), "requiredApprovalCount": approval_count, "nextValidatorCount": count}),
        format!("{}needs {approval_count} approvals, and leaves {count} validators", describe_change(&change)?),
    )
}

async fn import_changes(session: &Session, directory: &Path, checkpoint: Option<PathBuf>) -> Result<()> {
    let (home, history) = (load_keyless_home(directory)?, session.client.fetch_validator_changes().await?);
    let chain_id = session.client.get_chain_id();
    ensure!(home.genesis.compute_chain_id() == chain_id, "{} belongs to another chain", directory.display());
    if let Some(path) = checkpoint {
        let trusted: Committee = read_json_file(&path)?;
        let is_reached =
            history.find_committee(trusted.epoch).is_some_and(|found| found.matches_checkpoint(&trusted));
        ensure!(is_reached, "the change proofs of the endpoint do not lead to the set in {}", path.display());
    }
    let disk = Arc::new(FileSystemDisk::open_exclusive(home.get_data_directory())?);
    bind_chain(&*disk, chain_id)?;
    let store = ChangeProofStore::open_store(disk, &home.genesis)?;
    let mut merged = store.get_history();
    for proof in history.get_proofs() {
        Arc::make_mut(&mut merged).add_proof(proof)?;
    }
    store.insert_proofs(merged.get_proofs().iter().map(Arc::as_ref))?;
    print_committee(session, merged.get_latest())
}

pub async fn run_validators(command: ValidatorsCommand) -> Result<()> {
    match command {
        ValidatorsCommand::List { save_checkpoint, session } => {
            let session = Session::new(&session)?;
            let history = session.client.get_validator_history().await?;
            save_checkpoint.map(|path| write_json_file(&path, &**history.get_latest())).transpose()?;
            print_committee(&session, history.get_latest())
        }
        ValidatorsCommand::Propose(arguments) => {
            propose_change(&Session::new(&arguments.session)?, &arguments).await
        }
        ValidatorsCommand::Sign(arguments) => sign_change(&arguments),
        ValidatorsCommand::Submit(arguments) => {
            let (session, committee) = submit_change(&arguments).await?;
            print_committee(&session, &committee)
        }
        ValidatorsCommand::Import { home, mut session } => {
            // A node needs every proof from the genesis on.
            let checkpoint = session.checkpoint.take();
            import_changes(&Session::new(&session)?, &home, checkpoint).await
        }
    }
}
