//! Standard output: text, or one line of JSON with `--json`.

use std::fmt::Display;
use std::io::{ErrorKind, Write};

use anyhow::{Context, Result};
use serde::Serialize;

pub fn print_output(is_json: bool, value: &impl Serialize, text: impl Display) -> Result<()> {
    let text = if is_json { serde_json::to_string(value)? } else { text.to_string() };
    writeln!(std::io::stdout(), "{}", text.trim_end()).context("cannot write to standard output")
}

/// Makes a command that prints without end succeed when the reader of its output exits, as `head` does.
pub fn ignore_closed_output(result: Result<()>) -> Result<()> {
    match result {
        Err(error) if error.downcast_ref().map(std::io::Error::kind) == Some(ErrorKind::BrokenPipe) => Ok(()),
        result => result,
    }
}

pub fn warn_about_test_keys() {
    eprintln!("warning: for a test network only; anyone can derive these keys from the public seed");
}

/// Formats `rows` under `header` in left-aligned columns, with a line feed after each row.
pub fn format_table<const COLUMN_COUNT: usize>(
    header: [&str; COLUMN_COUNT],
    rows: impl IntoIterator<Item = [String; COLUMN_COUNT]>,
) -> String {
    let rows: Vec<_> = std::iter::once(header.map(String::from)).chain(rows).collect();
    let widths: [usize; COLUMN_COUNT] =
        std::array::from_fn(|column| rows.iter().map(|row| row[column].len()).max().unwrap_or(0));
    let format_row = |row: &[String; COLUMN_COUNT]| {
        let line: String = row.iter().zip(widths).map(|(cell, width)| format!("{cell:width$}  ")).collect();
        format!("{}\n", line.trim_end())
    };
    rows.iter().map(format_row).collect()
}

/// Converts each cell of a table row to a string.
macro_rules! build_row {
    ($($cell:expr),* $(,)?) => { [$($cell.to_string()),*] };
}
pub(crate) use build_row;
