//! The CSV file of the balances at height 0.

use std::fs::File;
use std::io::{BufRead, BufReader, Read};
use std::path::Path;
use std::str::FromStr;

use anyhow::{Context, Result, anyhow, bail, ensure};
use csv::{ReaderBuilder, StringRecord};
use jonquil_client::units::{Amount, Units};
use jonquil_exchange::{Allocation, QUOTE_ASSET};

const COLUMN_NAMES: [&str; 3] = ["address", "asset", "amount"];
/// Spreadsheets choose one by locale. No column name contains any.
const DELIMITERS: &[u8] = b",;\t";
/// About 40 million rows; the whole state has to fit in memory.
const MAX_FILE_BYTES: u64 = 4 << 30;
const MAX_QUOTED_CHARACTERS: usize = 40;

pub fn read_allocations(path: &Path, units: &Units) -> Result<Vec<Allocation>> {
    let read_file = || {
        let file = File::open(path)?;
        ensure!(file.metadata()?.len() <= MAX_FILE_BYTES, "it is larger than {MAX_FILE_BYTES} bytes");
        parse_allocations(file, units)
    };
    read_file().with_context(|| format!("allocations file {}", path.display()))
}

fn parse_allocations(input: impl Read, units: &Units) -> Result<Vec<Allocation>> {
    let mut input = BufReader::new(input);
    let delimiter = input.fill_buf()?.iter().copied().find(|byte| DELIMITERS.contains(byte)).unwrap_or(b',');
    let mut reader =
        ReaderBuilder::new().delimiter(delimiter).has_headers(false).flexible(true).from_reader(input);
    let (mut row, mut columns, mut allocations) = (StringRecord::new(), None, Vec::new());
    while reader.read_record(&mut row)? {
        if row.iter().all(|cell| cell.trim().is_empty()) {
            continue;
        }
        let result = match &columns {
            None => find_columns(&row).map(|indexes| columns = Some(indexes)),
            Some(indexes) => parse_row(&row, indexes, units).map(|allocation| allocations.push(allocation)),
        };
        result.with_context(|| format!("row {}", reader.position().record()))?;
    }
    ensure!(!allocations.is_empty(), "it has no allocation");
    Ok(allocations)
}

/// Returns the index of each of `COLUMN_NAMES`.
fn find_columns(header: &StringRecord) -> Result<[usize; 3]> {
    let mut indexes = [None; 3];
    for (index, cell) in header.iter().map(str::trim).enumerate().filter(|(_, cell)| !cell.is_empty()) {
        let column = COLUMN_NAMES.iter().position(|name| name.eq_ignore_ascii_case(cell));
        let column = column
            .with_context(|| format!("unknown column {}; expected {COLUMN_NAMES:?}", quote_cell(cell)))?;
        ensure!(indexes[column].replace(index).is_none(), "the column {cell:?} appears twice");
    }
    let [Some(address), Some(asset), Some(amount)] = indexes else {
        bail!("expected a header with the columns {COLUMN_NAMES:?}")
    };
    Ok([address, asset, amount])
}

fn parse_row(row: &StringRecord, indexes: &[usize; 3], units: &Units) -> Result<Allocation> {
    // An unquoted `1,000` must not count as 1.
    let is_stray = |(index, cell): &(usize, &str)| !indexes.contains(index) && !cell.trim().is_empty();
    if let Some((index, cell)) = row.iter().enumerate().find(is_stray) {
        bail!("{} is in column {}, which has no header", quote_cell(cell), index + 1);
    }
    let [address, asset, amount] = indexes.map(|index| row.get(index).unwrap_or_default().trim());
    let (asset, amount) = match units.get_asset_unit(QUOTE_ASSET).symbol {
        "" => (parse_integer("asset", asset)?, parse_integer("amount", amount)?),
        _ => units.convert_amount(Some(asset), amount.parse::<Amount>()?.require_symbol()?)?,
    };
    Ok(Allocation { address: address.parse()?, asset, amount })
}

/// A separator or an exponent is refused: `1.000` is ambiguous, and `1.23E+15` has lost digits.
fn parse_integer<T: FromStr<Err = std::num::ParseIntError>>(column: &str, cell: &str) -> Result<T> {
    cell.parse().map_err(|error| {
        anyhow!("{column} {}: {error}; write a whole number with digits only", quote_cell(cell))
    })
}

fn quote_cell(cell: &str) -> String {
    format!("{:?}", cell.chars().take(MAX_QUOTED_CHARACTERS).collect::<String>())
}

#[cfg(test)]
mod tests {
    use jonquil_types::testing::derive_account_key;

    use super::*;

    fn parse_text(text: &str) -> Result<Vec<Allocation>> {
        let address = derive_account_key(0, 0).get_public_key().to_string();
        parse_allocations(
            text.replace("JQ", &address.to_uppercase()).replace("jq", &address).as_bytes(),
            &Units::default(),
        )
    }

    #[test]
    fn spreadsheet_forms_give_the_same_allocation() {
        let expected =
            Allocation { address: derive_account_key(0, 0).get_public_key(), asset: 1, amount: 500 };
        for text in [
            "address,asset,amount\njq,1,500",
            "\u{feff}Address;Asset;Amount\r\n\r\n;;\r\nJQ; 1 ;\"500\"\r\n;;\r\n",
            "\n\tamount\taddress\tasset\t\n\t500\tjq\t1\t\n",
        ] {
            assert_eq!(parse_text(text).unwrap(), [expected], "{text:?}");
        }
    }

    #[test]
    fn ambiguous_forms_name_the_row_and_the_value() {
        for (text, expected) in [
            ("address,asset,amount\njq,0,1,000", "row 2: \"000\" is in column 4"),
            ("address,asset,amount\r\njq,0,1\r\njq,1,1.23E+15", "row 3: amount \"1.23E+15\""),
            ("address;asset;amount\njq;0;1.000", "amount \"1.000\""),
            ("address,asset,amount\njq,0", "amount \"\""),
            ("address,asset,amount\njq,0,-1", "amount \"-1\""),
            ("address,asset,amount,amount", "appears twice"),
            ("address,asset,balance", "unknown column \"balance\""),
            ("address,amount", "expected a header"),
            ("address,asset,amount", "no allocation"),
        ] {
            let message = format!("{:#}", parse_text(text).unwrap_err());
            assert!(message.contains(expected), "{text:?}: {message}");
        }
    }
}
