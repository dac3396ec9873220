//! The `validators` commands: one operator proposes a change, each signs it offline, and anyone submits it.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use clap::{ArgGroup, Args, Subcommand};
use futures_util::future::join;
use jonquil_client::ActivityReport;
use jonquil_client::changes::describe_change_offline;
use jonquil_client::set_proposals::{SetProposal, list_warnings};
use jonquil_node::{is_key_file, load_keyless_home, overwrite_file, replace_file, write_json_file};
use jonquil_storage::{ChangeProofStore, FileSystemDisk, bind_chain};
use jonquil_types::{Committee, PublicKey, ValidatorHistory};
use serde_json::{Value, json};

use crate::approvals::{
    ReviewArguments, SignArguments, SubmitArguments, print_change, sign_change, submit_change,
};
use crate::files::read_json_file;
use crate::genesis::read_records;
use crate::output::{build_row, format_table};
use crate::session::{Session, SessionOptions};

pub const EXAMPLE: &str = "Example:\n  jonquil validators propose --add epsilon/validator.json --output change.json\n  \
    jonquil validators sign change.json --key alpha/validator.key --output alpha.approval\n  \
    jonquil validators submit change.json *.approval";

#[derive(Debug, Subcommand)]
pub enum ValidatorsCommand {
    /// Print the verified current set, and who votes, proposes and is down
    #[command(after_help = "Example:\n  jonquil validators list --save-checkpoint checkpoint.json")]
    List {
        /// Also write the set as a trusted checkpoint, for --checkpoint. Fails unless an endpoint has a recent block
        #[arg(long, value_name = "FILE")]
        save_checkpoint: Option<PathBuf>,
        #[command(flatten)]
        session: SessionOptions,
    },
    /// Write a change of the current set or of its governance keys. To rotate a voting key, remove the old one and add the new one
    #[command(after_help = "Example:\n  \
        jonquil validators propose --remove delta --add delta-2/validator.json --output change.json")]
    Propose(ProposeArguments),
    /// Print a change of validators or parameters without signing it. Needs no network
    #[command(
        after_help = "Example:\n  jonquil validators describe change.json --checkpoint checkpoint.json"
    )]
    Describe(ReviewArguments),
    /// Print a change and approve it. Needs no network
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
#[command(group = ArgGroup::new("keys").args(["add", "remove", "governance_key"]).multiple(true).required(true))]
pub struct ProposeArguments {
    /// The validator.json of each validator to add
    #[arg(long, value_name = "FILE", num_args = 1..)]
    add: Vec<PathBuf>,
    /// The name or the public key of each validator to remove
    #[arg(long, value_name = "VALIDATOR", num_args = 1..)]
    remove: Vec<String>,
    /// Give a current validator a new governance key. Its current approval key and the new key must both sign
    #[arg(long, value_name = "VALIDATOR=ADDRESS", num_args = 1.., value_parser = parse_assignment)]
    governance_key: Vec<(String, PublicKey)>,
    /// File for the change
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
    #[command(flatten)]
    session: SessionOptions,
}

fn format_activity(report: &ActivityReport) -> String {
    let rows = report.validators.iter().enumerate().map(|(index, it)| {
        let suspension = match (it.is_suspended, it.suspended_until) {
            (false, _) => "no".to_owned(),
            (true, None) => "yes".to_owned(),
            (true, Some(height)) => format!("until {height}"),
        };
        let last_vote = it.last_vote_height.map_or("none".to_owned(), |height| height.to_string());
        let votes = format!("{}/{}", it.vote_count, report.certificate_count);
        build_row![index, it.name.escape_debug(), it.state, votes, last_vote, it.proposal_count, suspension]
    });
    let table =
        format_table(["index", "name", "state", "votes", "last vote", "proposals", "suspended"], rows);
    let margin =
        report.failures_to_stall.map_or("unknown to a follower".to_owned(), |count| count.to_string());
    format!("last {} blocks, as one node sees them\n{table}failures to a stall: {margin}", report.block_count)
}

/// Returns the sets that the endpoints prove, and whether they lack a block that shows the age of the last. A node that
/// has started in a stall serves no block, but has the proofs.
async fn read_history(session: &Session) -> Result<(Arc<ValidatorHistory>, bool)> {
    match session.client.get_validator_history().await {
        Err(error) if error.get_rpc_error().is_some() => {
            let history = session.client.fetch_validator_changes().await?;
            eprintln!("warning: the set may be outdated: {error}");
            Ok((history, true))
        }
        result => Ok((result?, false)),
    }
}

/// Replaces an existing checkpoint atomically, because a client that loses it must trust the genesis again. If a reader
/// could lose its access that way, or has a hard link, the file is overwritten.
fn save_checkpoint(path: &Path, committee: &Committee) -> Result<()> {
    let open_file = || File::options().write(true).open(path).ok();
    let Some(file) = (path.is_file() && !is_key_file(path)).then(open_file).flatten() else {
        return write_json_file(path, committee);
    };
    let text = serde_json::to_string_pretty(committee)? + "\n";
    if file.metadata()?.nlink() > 1 {
        return overwrite_file(path, &text);
    }
    replace_file(path, &text).or_else(|error| match error.downcast_ref().map(io::Error::kind) {
        // The directory is read-only or cannot be read for its fsync, or the file is a mount point.
        Some(ErrorKind::PermissionDenied | ErrorKind::ReadOnlyFilesystem | ErrorKind::ResourceBusy) => {
            overwrite_file(path, &text)
        }
        _ => Err(error),
    })
}

async fn list_validators(session: &Session, checkpoint_path: Option<&Path>) -> Result<()> {
    let read_committee = async {
        let Some(path) = checkpoint_path else {
            let (history, lacks_block) = read_history(session).await?;
            return anyhow::Ok((history.get_latest().clone(), lacks_block));
        };
        let committee = session.client.fetch_checkpoint().await?;
        save_checkpoint(path, &committee)?;
        Ok((committee, false))
    };
    let (result, report) = join(read_committee, session.client.get_validator_activity()).await;
    let (committee, lacks_block) = result?;
    let (mut value, mut text) = format_committee(&committee, lacks_block);
    let report =
        report.inspect_err(|error| eprintln!("warning: cannot read the validators' activity: {error}")).ok();
    value["activity"] = json!(report);
    text.extend(report.map(|report| format!("\n{}", format_activity(&report))));
    session.print_result(&value, text)
}

fn print_committee(session: &Session, committee: &Committee, is_outdated: bool) -> Result<()> {
    let (value, text) = format_committee(committee, is_outdated);
    session.print_result(&value, text)
}

fn format_committee(committee: &Committee, is_outdated: bool) -> (Value, String) {
    let Committee { epoch, epoch_id, first_height, validators, .. } = committee;
    let entries = || validators.iter_indexes().zip(validators.as_slice());
    let rows = entries().map(|(index, it)| {
        build_row![
            index,
            it.name.escape_debug(),
            it.region.escape_debug(),
            it.public_key,
            format_governance_key(it.governance_key)
        ]
    });
    let (table, quorum) = (
        format_table(["index", "name", "region", "public key", "governance key"], rows),
        validators.get_quorum(),
    );
    let list: Vec<_> = entries()
        .map(|(index, it)| {
            json!({"index": index, "name": it.name, "region": it.region, "publicKey": it.public_key,
            "governanceKey": it.governance_key})
        })
        .collect();
    let mut value = json!({"epoch": epoch, "epochId": epoch_id, "firstHeight": first_height, "quorum": quorum, "validators": list});
    if is_outdated {
        value["outdated"] = json!(true);
    }
    (value, format!("epoch {epoch} ({epoch_id}) from height {first_height}, quorum {quorum}\n{table}"))
}

pub fn format_governance_key(key: Option<PublicKey>) -> String {
    key.map_or("none".to_owned(), |key| key.to_string())
}

fn parse_assignment(text: &str) -> Result<(String, PublicKey)> {
    let (validator, key) = text.rsplit_once('=').context("expected VALIDATOR=ADDRESS")?;
    Ok((validator.trim().to_owned(), key.trim().parse()?))
}

async fn propose_change(session: &Session, arguments: &ProposeArguments) -> Result<()> {
    let proposal = SetProposal {
        added: read_records(&arguments.add)?,
        removed: arguments.remove.clone(),
        governance_keys: arguments.governance_key.clone(),
    };
    let (change, committee) = session.client.propose_validator_change(&proposal).await?;
    list_warnings(&change, &committee)?.iter().for_each(|warning| eprintln!("warning: {warning}"));
    let count = change.build_next_set(&committee)?.get_count();
    let description = describe_change_offline(&change, Some(&committee))?;
    write_json_file(&arguments.output, &change)?;
    let approval_count = committee.validators.get_quorum();
    session.print_result(
        &json!({"changeHash": change.compute_hash(), "requiredApprovalCount": approval_count, "nextValidatorCount": count}),
        format!("{description}needs {approval_count} approvals, and leaves {count} validators"),
    )
}

async fn import_changes(session: &Session, directory: &Path, checkpoint: Option<PathBuf>) -> Result<()> {
    let (home, (_, lacks_block)) = (load_keyless_home(directory)?, read_history(session).await?);
    // A block that is not yet outdated may still precede a change that another endpoint has.
    let history = session.client.fetch_validator_changes().await?;
    let chain_id = session.client.get_chain_id();
    ensure!(home.genesis.compute_chain_id() == chain_id, "{} belongs to another chain", directory.display());
    if let Some(path) = checkpoint {
        let trusted: Committee = read_json_file(&path)?;
        let is_reached =
            history.find_committee(trusted.epoch).is_some_and(|found| found.matches_checkpoint(&trusted));
        ensure!(
            is_reached,
            "the change proofs of the endpoints do not lead to the set in {}",
            path.display()
        );
    }
    let disk = Arc::new(FileSystemDisk::open_exclusive(home.get_data_directory())?);
    bind_chain(&*disk, chain_id)?;
    let store = ChangeProofStore::open_store(disk, &home.genesis)?;
    let mut merged = store.get_history();
    for proof in history.get_proofs() {
        Arc::make_mut(&mut merged).add_proof(proof)?;
    }
    store.insert_proofs(merged.get_proofs().iter().map(Arc::as_ref))?;
    print_committee(session, merged.get_latest(), lacks_block)
}

pub async fn run_validators(command: ValidatorsCommand) -> Result<()> {
    match command {
        ValidatorsCommand::List { save_checkpoint, session } => {
            list_validators(&Session::new(&session)?, save_checkpoint.as_deref()).await
        }
        ValidatorsCommand::Propose(arguments) => {
            propose_change(&Session::new(&arguments.session)?, &arguments).await
        }
        ValidatorsCommand::Describe(arguments) => print_change(&arguments),
        ValidatorsCommand::Sign(arguments) => sign_change(&arguments),
        ValidatorsCommand::Submit(arguments) => {
            let (session, committee) = submit_change(&arguments).await?;
            print_committee(&session, &committee, false)
        }
        ValidatorsCommand::Import { home, mut session } => {
            // A node needs every proof from the genesis on.
            let checkpoint = session.checkpoint.take();
            import_changes(&Session::new(&session)?, &home, checkpoint).await
        }
    }
}
