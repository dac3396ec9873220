//! The approval of a change of validators or parameters: each operator signs it offline, and anyone submits it.

use std::collections::BTreeMap;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use clap::Args;
use jonquil_node::{read_key_file, write_json_file};
use jonquil_types::{Committee, Hash, PublicKey, Signature, SignedChange, ValidatorChange};
use serde::{Deserialize, Serialize};
use serde_json::json;

use crate::files::read_json_file;
use crate::output::print_output;
use crate::parameters::describe_parameter_change;
use crate::session::{Session, SessionOptions};

#[derive(Debug, Args)]
pub struct SignArguments {
    /// The file of `propose`
    change: PathBuf,
    /// Key file of a current validator
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
    /// File for the approval
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

#[derive(Debug, Args)]
pub struct SubmitArguments {
    /// The file of `propose`
    change: PathBuf,
    /// The files of `sign`
    #[arg(required = true)]
    approvals: Vec<PathBuf>,
    #[command(flatten)]
    session: SessionOptions,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Approval {
    change_hash: Hash,
    public_key: PublicKey,
    #[serde(with = "hex")]
    signature: [u8; 64],
}

/// The file may come from anyone, so its text is escaped.
pub fn describe_change(change: &ValidatorChange) -> Result<String> {
    let removed = change.removed.iter().map(|key| format!("remove {key}\n"));
    let added = change.added.iter().map(|it| {
        format!("add {} as {:?} in {:?} at {:?}\n", it.public_key, it.name, it.region, it.peer_address)
    });
    let parameters = change.parameters.as_ref().map(describe_parameter_change).transpose()?;
    let lines: String = removed.chain(added).chain(parameters).collect();
    Ok(format!("change {} of epoch {} ({})\n{lines}", change.compute_hash(), change.epoch, change.epoch_id))
}

pub fn sign_change(arguments: &SignArguments) -> Result<()> {
    let (change, key): (ValidatorChange, _) =
        (read_json_file(&arguments.change)?, read_key_file(&arguments.key)?);
    let (change_hash, public_key) = (change.compute_hash(), key.get_public_key());
    let signature = change.sign_approval(&key).0;
    write_json_file(&arguments.output, &Approval { change_hash, public_key, signature })?;
    let text = format!("{}approved by {public_key}", describe_change(&change)?);
    print_output(arguments.json, &json!({"changeHash": change_hash, "publicKey": public_key}), text)
}

fn assemble_change(
    change: ValidatorChange,
    paths: &[PathBuf],
    committee: &Committee,
) -> Result<SignedChange> {
    change.build_next_set(committee)?;
    let mut approvals = BTreeMap::new();
    for path in paths {
        let (Approval { change_hash, public_key, signature }, name) = (read_json_file(path)?, path.display());
        ensure!(change_hash == change.compute_hash(), "{name} approves another change, {change_hash}");
        let signer = committee.validators.find_index(public_key);
        let signer =
            signer.with_context(|| format!("{name} is signed by {public_key}, which is not a validator"))?;
        let check = change.build_approval_check(public_key, Signature(signature));
        ensure!(check.is_valid(), "{name} has an invalid signature");
        approvals.insert(signer, check.signature);
    }
    let signed = SignedChange { change, approvals: approvals.into_iter().collect() };
    signed.verify_approvals(committee)?;
    Ok(signed)
}

/// Returns the session, and the committee of the epoch that the change began.
pub async fn submit_change(arguments: &SubmitArguments) -> Result<(Session, Committee)> {
    let session = Session::new(&arguments.session)?;
    let change: ValidatorChange = read_json_file(&arguments.change)?;
    let history = session.client.get_validator_history().await?;
    let committee = history.find_committee(change.epoch).unwrap_or(history.get_latest());
    let signed = assemble_change(change, &arguments.approvals, committee)?;
    let proof = session.client.submit_validator_change(&signed).await?;
    let (epoch, height) = (committee.epoch, proof.header.height);
    ensure!(
        proof.change == signed.change,
        "another change ended epoch {epoch} at height {height}; propose again"
    );
    Ok((session, proof.change.build_next_committee(committee, height)?))
}
