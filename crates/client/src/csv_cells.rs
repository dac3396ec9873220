//! Users' text as a CSV cell that a spreadsheet keeps as text.

/// Anyone can send a memo, and a spreadsheet may take a cell for a formula, or a word of its language for a value,
/// unless it starts with an apostrophe. Control characters and semicolons are escaped, because it may also start a
/// cell after one of those.
pub fn format_memo_cell(memo: &[u8]) -> String {
    let text = String::from_utf8_lossy(memo);
    let mut cell = String::from(if text.is_empty() { "" } else { "'" });
    for letter in text.chars() {
        match letter {
            ';' => cell.extend(letter.escape_unicode()),
            _ if letter.is_control() => cell.extend(letter.escape_debug()),
            _ => cell.push(letter),
        }
    }
    cell
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_memo_gets_an_apostrophe() {
        for memo in ["=1+1", "TRUE", "May 5", "WAHR", "Mai 5", "invoice-42", "'"] {
            assert_eq!(format_memo_cell(memo.as_bytes()), format!("'{memo}"));
        }
        assert_eq!(format_memo_cell(b""), "");
    }
}
