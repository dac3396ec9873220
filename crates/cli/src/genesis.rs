//! `jonquil genesis`: assembles a genesis from public inputs, and installs it in a home.
//!
//! A genesis directory has `genesis.json`, `genesis.state`, and the records as `validators/INDEX.json`.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use clap::{Args, Subcommand};
use jonquil_client::record_checks::{check_new_records, check_region_list, check_vote_logs};
use jonquil_client::units::Units;
use jonquil_exchange::{ChainParameters, QUOTE_ASSET, compute_asset_totals};
use jonquil_node::{
    CONFIG_FILE_NAME, GENESIS_FILE_NAME, KEY_FILE_NAME, load_config, read_key_file, replace_file,
    replace_json_file, write_genesis,
};
use jonquil_types::testing::parse_network_seed;
use jonquil_types::{ChainId, Genesis, Validator, ValidatorRecord, strip_byte_order_mark};
use jonquil_workers::{read_genesis_state, write_genesis_state};
use serde_json::json;
use toml_edit::{DocumentMut, table, value};

use crate::allocations::read_allocations;
use crate::files::{STATE_FILE_NAME, check_existing_genesis, create_directory};
use crate::genesis_parameters::GenesisParameters;
use crate::output::{build_row, format_table, print_output};
use crate::parameters::format_markets;
use crate::validators::format_governance_key;

pub const ASSEMBLE_EXAMPLE: &str = "Example:\n  \
    jonquil genesis assemble --parameters chain.toml --allocations balances.csv --records records/*.json";
const RECORD_DIRECTORY_NAME: &str = "validators";

#[derive(Debug, Subcommand)]
pub enum GenesisCommand {
    /// Write a genesis directory. The order of the records and of the allocations does not matter
    #[command(after_help = ASSEMBLE_EXAMPLE)]
    Assemble(AssembleArguments),
    /// Verify a genesis directory, copy it into a home, and set the addresses of the peers
    #[command(after_help = "Example:\n  jonquil genesis install --home /var/lib/jonquil --from genesis")]
    Install(InstallArguments),
}

#[derive(Debug, Args)]
pub struct AssembleArguments {
    /// TOML with chain_name, fee, fee_account, and either [[assets]] and [[markets]] or asset_count and market_count.
    /// Optional: block_interval, deposit (by default 100 fees), step_fee (a tenth of the fee),
    /// max_state_entries, max_account_orders, regions
    #[arg(long, value_name = "FILE")]
    parameters: PathBuf,
    /// CSV with the columns address, asset and amount
    #[arg(long, value_name = "FILE")]
    allocations: PathBuf,
    /// The validator.json of every validator
    #[arg(long, value_name = "FILE", num_args = 1.., required = true)]
    records: Vec<PathBuf>,
    /// Directory to write; another genesis is never overwritten
    #[arg(long, value_name = "DIR", default_value = "genesis")]
    output_dir: PathBuf,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

#[derive(Debug, Args)]
pub struct InstallArguments {
    /// Directory that `jonquil init` created
    #[arg(long, value_name = "DIR")]
    home: PathBuf,
    /// Output directory of `genesis assemble`, `testnet` or `localnet`
    #[arg(long, value_name = "DIR")]
    from: PathBuf,
    /// Fail unless the genesis has this chain ID. Pass it if someone else assembled the directory
    #[arg(long, value_name = "HEX")]
    chain_id: Option<ChainId>,
    /// Records of validators that joined later, or whose address has changed
    #[arg(long, value_name = "FILE", num_args = 1..)]
    records: Vec<PathBuf>,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

pub fn read_records(paths: &[PathBuf]) -> Result<Vec<ValidatorRecord>> {
    paths.iter().map(|path| Ok(ValidatorRecord::read_file(path)?)).collect()
}

fn get_record_path(directory: &Path, index: usize) -> PathBuf {
    directory.join(RECORD_DIRECTORY_NAME).join(format!("{index}.json"))
}

fn assemble_genesis(arguments: AssembleArguments) -> Result<()> {
    let chain = GenesisParameters::read_file(&arguments.parameters)?;
    let mut records = read_records(&arguments.records)?;
    records.sort_by(|left, right| (&left.region, &left.name).cmp(&(&right.region, &right.name)));
    if let Some(regions) = &chain.regions {
        check_region_list(regions, &records)?;
        records.sort_by_key(|record| regions.iter().position(|region| *region == record.region));
    }
    let validators = records.iter().map(ValidatorRecord::to_validator).collect::<Vec<_>>().try_into()?;
    check_new_records(&records, &[])?;
    check_vote_logs(&records, &validators)?;
    let allocations = read_allocations(&arguments.allocations, &Units::new(&chain.parameters))?;
    let allocation_count = allocations.len();
    let state = chain.build_state(allocations)?;
    let (chain_name, block_interval) = (chain.chain_name, chain.parameters.block_interval);
    let genesis = Genesis { chain_name, block_interval, state_root: state.get_root(), validators };
    genesis.check_parameters().map_err(anyhow::Error::msg)?;

    let directory = &arguments.output_dir;
    check_existing_genesis(directory, &genesis)?;
    create_directory(&directory.join(RECORD_DIRECTORY_NAME))?;
    write_genesis_state(&directory.join(STATE_FILE_NAME), &state)?;
    for (index, record) in records.iter().enumerate() {
        replace_json_file(&get_record_path(directory, index), record)?;
    }
    write_genesis(directory, &genesis)?;
    print_summary(
        &genesis,
        &records,
        allocation_count,
        &compute_asset_totals(&state)?,
        &chain.parameters,
        arguments.json,
    )
}

fn print_summary(
    genesis: &Genesis,
    records: &[ValidatorRecord],
    allocation_count: usize,
    totals: &[u128],
    parameters: &ChainParameters,
    is_json: bool,
) -> Result<()> {
    let (chain_id, fault_tolerance) = (genesis.compute_chain_id(), genesis.validators.get_fault_tolerance());
    let validator_rows = records.iter().enumerate().map(|(index, record)| {
        build_row![
            index,
            record.public_key,
            record.peer_address,
            record.region,
            record.name,
            format_governance_key(record.governance_key)
        ]
    });
    let (units, deposit) = (Units::new(parameters), parameters.deposit);
    let deposit_text = units.get_asset_unit(QUOTE_ASSET).format_amount(deposit);
    let total_rows = (0..)
        .zip(totals)
        .map(|(asset, total)| build_row![asset, units.get_asset_unit(asset).format_amount(*total)]);
    let mut text = format!(
        "chain {chain_id}\n\n{}The chain tolerates {fault_tolerance} faulty of them.\n\n{}{allocation_count} allocations; deposit per state entry: {deposit_text}",
        format_table(
            ["validator", "public key", "peer address", "region", "name", "governance key"],
            validator_rows
        ),
        format_table(["asset", "total"], total_rows),
    );
    if !units.get_asset_unit(QUOTE_ASSET).symbol.is_empty() {
        text += &format!("\n\n{}", format_markets(&units, &parameters.markets));
    }
    let result = json!({"chainId": chain_id, "faultTolerance": fault_tolerance, "allocationCount": allocation_count,
        "deposit": deposit.to_string(), "stepFee": parameters.step_fee.to_string(),
        "assetTotals": totals.iter().map(u128::to_string).collect::<Vec<_>>()});
    print_output(is_json, &result, text)
}

/// Edits `network.peers` and keeps the rest of the file, comments included. An address that is already
/// set yields only to `overrides`.
fn write_peer_addresses(
    home: &Path,
    defaults: &[ValidatorRecord],
    overrides: &[ValidatorRecord],
) -> Result<()> {
    let (path, configured) = (home.join(CONFIG_FILE_NAME), load_config(home)?.network.peers);
    let mut config: DocumentMut = strip_byte_order_mark(&fs::read_to_string(&path)?).parse()?;
    for record in
        defaults.iter().filter(|record| !configured.contains_key(&record.public_key)).chain(overrides)
    {
        let network = config["network"].or_insert(table());
        let empty = if network.is_table() { table() } else { value(toml_edit::InlineTable::new()) };
        network["peers"].or_insert(empty)[record.public_key.to_string()] = value(&record.peer_address);
    }
    replace_file(&path, &config.to_string())
}

/// The directory of a test network has no records.
fn read_genesis_records(directory: &Path, genesis: &Genesis) -> Result<Vec<ValidatorRecord>> {
    if parse_network_seed(&genesis.chain_name).is_some() {
        return Ok(Vec::new());
    }
    let read_record = |(index, validator): (usize, &Validator)| {
        let path = get_record_path(directory, index);
        let record = ValidatorRecord::read_file(&path)?;
        ensure!(
            record.to_validator() == *validator,
            "{} differs from validator {index} of the genesis",
            path.display()
        );
        Ok(record)
    };
    genesis.validators.as_slice().iter().enumerate().map(read_record).collect()
}

fn install_genesis(arguments: InstallArguments) -> Result<()> {
    let InstallArguments { home, from, .. } = &arguments;
    let state_path = home.join(load_config(home)?.genesis_state_file);
    let genesis = Genesis::read_file(&from.join(GENESIS_FILE_NAME))?;
    let chain_id = genesis.compute_chain_id();
    if let Some(expected) = arguments.chain_id {
        ensure!(chain_id == expected, "{} has the chain ID {chain_id}, not {expected}", from.display());
    }
    check_existing_genesis(home, &genesis)?;
    let records = read_genesis_records(from, &genesis)?;
    let later_records = read_records(&arguments.records)?;
    let key_path = home.join(KEY_FILE_NAME);
    let own_key = key_path.exists().then(|| read_key_file(&key_path)).transpose()?;

    write_genesis_state(&state_path, &read_genesis_state(&from.join(STATE_FILE_NAME), genesis.state_root)?)?;
    write_peer_addresses(home, &records, &later_records)?;
    write_genesis(home, &genesis)?;
    let own_index = own_key.and_then(|key| genesis.validators.find_index(key.get_public_key()));
    let role =
        own_index.map_or("not a validator of the genesis".into(), |index| format!("validator {index}"));
    let text = format!("chain {chain_id}\n{} is {role}", home.display());
    print_output(arguments.json, &json!({"chainId": chain_id, "validatorIndex": own_index}), text)
}

pub fn run_genesis(command: GenesisCommand) -> Result<()> {
    match command {
        GenesisCommand::Assemble(arguments) => assemble_genesis(arguments),
        GenesisCommand::Install(arguments) => install_genesis(arguments),
    }
}
