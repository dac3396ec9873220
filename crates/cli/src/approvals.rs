//! The approval of a change of validators or parameters: each operator signs it offline, and anyone submits it.

use std::path::PathBuf;

use anyhow::Result;
use clap::Args;
use jonquil_client::changes::{approve_change, describe_change};
use jonquil_node::{read_key_file, write_json_file};
use jonquil_types::{Committee, ValidatorChange};
use serde_json::json;

use crate::files::read_json_file;
use crate::output::print_output;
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

pub fn sign_change(arguments: &SignArguments) -> Result<()> {
    let (change, key): (ValidatorChange, _) =
        (read_json_file(&arguments.change)?, read_key_file(&arguments.key)?);
    let (change_hash, public_key) = (change.compute_hash(), key.get_public_key());
    write_json_file(&arguments.output, &approve_change(&change, &key))?;
    let text = format!("{}approved by {public_key}", describe_change(&change)?);
    print_output(arguments.json, &json!({"changeHash": change_hash, "publicKey": public_key}), text)
}

/// Returns the session, and the committee of the epoch that the change began.
pub async fn submit_change(arguments: &SubmitArguments) -> Result<(Session, Committee)> {
    let session = Session::new(&arguments.session)?;
    let committee = session.client.submit_change_files(&arguments.change, &arguments.approvals).await?;
    Ok((session, committee))
}
