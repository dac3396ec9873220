//! The approval of a change of validators or parameters: each operator signs it offline, and anyone submits it.

use std::path::PathBuf;

use anyhow::Result;
use clap::Args;
use jonquil_client::changes::{describe_change_offline, review_and_approve_change};
use jonquil_node::{read_key_file, write_json_file};
use jonquil_types::{Committee, ValidatorChange};
use serde_json::json;

use crate::files::read_json_file;
use crate::output::print_output;
use crate::session::{Session, SessionOptions};

#[derive(Debug, Args)]
pub struct ReviewArguments {
    /// The file of `propose`
    change: PathBuf,
    /// The current set, from `validators list --save-checkpoint`. The change must apply to it, and its names are shown
    #[arg(long, value_name = "FILE")]
    checkpoint: Option<PathBuf>,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

#[derive(Debug, Args)]
pub struct SignArguments {
    /// Key file: the governance key of a current validator, or its voting key if it has none
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
    /// File for the approval
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
    #[command(flatten)]
    review: ReviewArguments,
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

impl ReviewArguments {
    fn read_files(&self) -> Result<(ValidatorChange, Option<Committee>)> {
        Ok((read_json_file(&self.change)?, self.checkpoint.as_deref().map(read_json_file).transpose()?))
    }
}

pub fn print_change(arguments: &ReviewArguments) -> Result<()> {
    let (change, checkpoint) = arguments.read_files()?;
    let text = describe_change_offline(&change, checkpoint.as_ref())?;
    print_output(arguments.json, &json!({"changeHash": change.compute_hash(), "description": text}), &text)
}

pub fn sign_change(arguments: &SignArguments) -> Result<()> {
    let ((change, checkpoint), key) = (arguments.review.read_files()?, read_key_file(&arguments.key)?);
    let (description, approval) = review_and_approve_change(&change, &key, checkpoint.as_ref())?;
    write_json_file(&arguments.output, &approval)?;
    let public_key = key.get_public_key();
    let value =
        json!({"changeHash": change.compute_hash(), "publicKey": public_key, "description": description});
    print_output(arguments.review.json, &value, format!("{description}approved by {public_key}"))
}

/// Returns the session, and the committee of the epoch that the change began.
pub async fn submit_change(arguments: &SubmitArguments) -> Result<(Session, Committee)> {
    let session = Session::new(&arguments.session)?;
    let committee = session.client.submit_change_files(&arguments.change, &arguments.approvals).await?;
    Ok((session, committee))
}
