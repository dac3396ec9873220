//! What the commands that call a node share: the client, the stored height and the naming of accounts.

use std::borrow::Cow;
use std::cell::Cell;
use std::fmt::Display;
use std::path::PathBuf;
use std::str::FromStr;
use std::sync::Arc;

use anyhow::{Context, Result, bail};
use clap::Args;
use futures_util::future::join_all;
use jonquil_client::units::{UnitError, Units};
use jonquil_client::{
    BlockDetail, Client, ClientConfig, ClientError, DEFAULT_LIFETIME, ErrorKind, HistoryRange,
    TransactionSigner, VerifiedHeader,
};
use jonquil_exchange::MarketId;
use jonquil_types::testing::{derive_account_key, parse_network_seed};
use jonquil_types::{Address, Epoch, Genesis, Height, SigningKey, Timestamp, ValidityWindow};
use jonquil_workload::TlsOptions;
use serde_json::Value;

use crate::change_store::{load_changes, remove_orphaned_changes, store_changes};
use crate::files::read_json_file;
use crate::launcher::DEFAULT_ENDPOINT;
use crate::number_store::update_number;
use crate::output::print_output;

#[derive(Debug, Args)]
#[command(next_help_heading = "Client")]
pub struct SessionOptions {
    /// Genesis file, against which every answer is verified
    #[arg(long, value_name = "FILE", env = "JONQUIL_GENESIS")]
    genesis: PathBuf,
    /// Trusted validator set from `validators list --save-checkpoint`, instead of that of the genesis
    #[arg(long, value_name = "FILE", env = "JONQUIL_CHECKPOINT")]
    pub checkpoint: Option<PathBuf>,
    /// RPC endpoints in order of preference, separated by commas
    #[arg(long, alias = "endpoint", value_name = "URL", env = "JONQUIL_ENDPOINTS")]
    #[arg(value_delimiter = ',', default_value = DEFAULT_ENDPOINT)]
    pub endpoints: Vec<String>,
    #[command(flatten)]
    tls: TlsOptions,
    /// Directory of each chain's verified height, validator changes and last valid_from [default: ~/.local/state/jonquil]
    #[arg(long, value_name = "DIR", env = "JONQUIL_STATE_DIR")]
    state_dir: Option<PathBuf>,
    /// Print JSON
    #[arg(long)]
    pub json: bool,
}

/// An address, or the index of an account of a test network.
#[derive(Clone, Copy, Debug)]
pub enum AccountName {
    Address(Address),
    Index(u64),
}

impl FromStr for AccountName {
    type Err = jonquil_types::AddressError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        text.parse().map(Self::Index).or_else(|_| text.parse().map(Self::Address))
    }
}

pub struct Session {
    pub client: Client,
    endpoint_count: usize,
    genesis: Genesis,
    height_path: PathBuf,
    changes_path: PathBuf,
    /// The files hold at least this height and this epoch, so a stream does not open them for each line.
    stored_progress: Cell<(Height, Epoch)>,
    is_json: bool,
}

fn get_progress(client: &Client) -> (Height, Epoch) {
    (client.get_highest_height(), client.get_verifier().get_epoch())
}

pub fn warn_outdated_block(header: &VerifiedHeader) {
    let (height, age) =
        (header.get_height(), (Timestamp::read_system_clock() - header.header.time).as_secs());
    eprintln!("warning: block {height} is {age} s old; the chain has stalled, or no endpoint is up to date");
}

/// An error, such as an unknown market, may also come from an outdated read.
impl Drop for Session {
    fn drop(&mut self) {
        self.report_outdated_read();
    }
}

impl Session {
    pub fn new(options: &SessionOptions) -> Result<Self> {
        let genesis = Genesis::read_file(&options.genesis)?;
        let trusted_checkpoint = options.checkpoint.as_deref().map(read_json_file).transpose()?;
        let config = ClientConfig { trusted_checkpoint, ..options.tls.build_config() };
        let client = Client::new(&genesis, &options.endpoints, config)?.with_read_tracking();
        let get_default_directory = || Some(dirs::state_dir().or_else(dirs::data_local_dir)?.join("jonquil"));
        let directory = options.state_dir.clone().or_else(get_default_directory);
        let directory = directory.context("the user has no home directory; pass --state-dir")?;
        let height_path = directory.join(format!("{}.height", client.get_chain_id()));
        if parse_network_seed(&genesis.chain_name).is_some() {
            remove_orphaned_changes(&height_path)?;
        }
        client.raise_highest_height(Height(update_number(&height_path, |stored| stored)?));
        let trusted_id = client.get_verifier().get_history().get_committees()[0].epoch_id;
        let changes_path = directory.join(format!("{trusted_id}.changes"));
        load_changes(&changes_path, client.get_verifier())?;
        let stored_progress = Cell::new(get_progress(&client));
        Ok(Self {
            endpoint_count: options.endpoints.len(),
            changes_path,
            stored_progress,
            client,
            genesis,
            height_path,
            is_json: options.json,
        })
    }

    /// Returns the result of `convert` and the units that it received. Only a symbol needs the network: input
    /// without one converts with empty units.
    pub async fn convert_input<T>(&self, convert: impl Fn(&Units) -> Result<T>) -> Result<(T, Units)> {
        match convert(&Units::default()) {
            Err(error) if error.downcast_ref().is_some_and(UnitError::is_lookup_failure) => {
                let units = self.explain_result(self.client.get_units().await).await?;
                Ok((convert(&units)?, units))
            }
            result => Ok((result?, Units::default())),
        }
    }

    pub async fn resolve_market(&self, name: &str) -> Result<MarketId> {
        Ok(self.convert_input(|units| Ok(units.find_market(name)?)).await?.0)
    }

    /// JSON has only integers, so it needs no read.
    pub async fn get_output_units(&self) -> Result<Units> {
        Ok(if self.is_json { Units::default() } else { self.client.get_units().await? })
    }

    pub fn derive_key(&self, account_index: u64) -> Result<SigningKey> {
        let seed = parse_network_seed(&self.genesis.chain_name)
            .context("an account index needs a test network; pass an address or a key file")?;
        Ok(derive_account_key(seed, account_index))
    }

    pub fn resolve_address(&self, name: AccountName) -> Result<Address> {
        match name {
            AccountName::Address(address) => Ok(address),
            AccountName::Index(index) => Ok(self.derive_key(index)?.get_public_key()),
        }
    }

    /// Returns a window that starts after that of every earlier command with this state directory.
    pub fn reserve_window(&self, signer: &TransactionSigner) -> Result<ValidityWindow> {
        let mut result = None;
        // The clock is read under the lock, so that a long wait for it does not look like a step back.
        update_number(&self.height_path.with_extension("valid_from"), |last_valid_from| {
            signer.raise_last_valid_from(Timestamp(last_valid_from));
            let window = result.insert(signer.reserve_window(DEFAULT_LIFETIME));
            let Ok(ValidityWindow { valid_from, .. }) = window else { return last_valid_from };
            if valid_from.0 < last_valid_from {
                eprintln!(
                    "Warning: the stored valid_from {} is after the system clock, so transactions that were signed with \
                     that clock count as later than this one",
                    Timestamp(last_valid_from).to_rfc3339()
                );
            } else if signer.get_time().is_ok_and(|time| *valid_from > time) {
                eprintln!(
                    "Warning: this transaction is valid only from {}, because it must follow one that --sign-only has \
                     signed with a fast system clock",
                    valid_from.to_rfc3339()
                );
            }
            valid_from.0
        })?;
        Ok(result.expect("the update has run")?)
    }

    fn store_progress(&self) -> Result<()> {
        let ((height, epoch), (stored_height, stored_epoch)) =
            (get_progress(&self.client), self.stored_progress.get());
        if height > stored_height {
            update_number(&self.height_path, |stored| stored.max(height.0))?;
        }
        if epoch > stored_epoch {
            store_changes(&self.changes_path, self.client.get_verifier())?;
        }
        self.stored_progress.set((height, epoch));
        Ok(())
    }

    /// Stores the highest verified height before it prints, so that no later call shows an older state.
    /// If a read since the previous result was outdated, it warns, and sets the member `outdated`.
    pub fn print_result(&self, value: &Value, text: impl Display) -> Result<()> {
        let stored = self.store_progress();
        let mut value = Cow::Borrowed(value);
        if self.report_outdated_read() && value.is_object() {
            value.to_mut()["outdated"] = true.into();
        }
        // A confirmation is printed even if the file cannot be written: the payment has happened.
        print_output(self.is_json, &*value, text)?;
        stored
    }

    /// Warns and returns `true` if a read since the previous call was outdated.
    fn report_outdated_read(&self) -> bool {
        self.client.take_outdated_header().inspect(|header| warn_outdated_block(header)).is_some()
    }

    /// Returns the latest header, or the highest of all endpoints if `range` ends after that. No later read is below it.
    pub async fn fetch_range_header(&self, range: HistoryRange) -> Result<Arc<VerifiedHeader>> {
        // An outdated header says nothing about the history that is read after it.
        let client = self.client.with_read_tracking();
        let header = client.get_block(None, BlockDetail::Header).await?.header;
        if range.is_complete_at(&header.header) {
            return Ok(header);
        }
        let newest = client.fetch_newest_header(|header| range.is_complete_at(&header.header)).await?;
        Ok(newest.filter(|newest| newest.get_height() > header.get_height()).unwrap_or(header))
    }

    /// Names the state files if the stored height may be the cause of an error: every node that answers is below it.
    pub async fn explain_result<T>(&self, result: Result<T, impl Into<anyhow::Error>>) -> Result<T> {
        let error = match result {
            Ok(value) => return Ok(value),
            Err(error) => error.into(),
        };
        let rpc_error = error.downcast_ref().and_then(ClientError::get_rpc_error);
        if rpc_error.is_none_or(|rpc_error| rpc_error.kind != ErrorKind::NodeBehind) {
            return Err(error);
        }
        let fetch_status = async |index| self.client.with_endpoint_order(&[index]).get_status().await;
        let statuses = join_all((0..self.endpoint_count).map(fetch_status)).await;
        let node_height = statuses.into_iter().flatten().map(|status| status.engine.height).max();
        let highest_height = self.client.get_highest_height();
        if node_height.is_none_or(|height| height >= highest_height) {
            return Err(error);
        }
        bail!(
            "{error}. The highest verified height is {highest_height}; if the chain was recreated, delete {} and {}",
            self.height_path.display(),
            self.changes_path.display()
        )
    }
}
