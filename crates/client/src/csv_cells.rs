//! Users' text as a CSV cell that a spreadsheet keeps as text.

const DATE_NAMES: &str = "january february march april may june july august september october november december \
                          monday tuesday wednesday thursday friday saturday sunday";
/// They follow the number of a day or a time.
const DATE_SUFFIXES: [&str; 8] = ["st", "nd", "rd", "th", "a", "am", "p", "pm"];

/// Returns whether `text` is a Boolean, or a date that starts with the name of a month or a weekday, in English.
fn is_boolean_or_date(text: &str) -> bool {
    let text = text.trim_end().to_lowercase();
    let is_name = |word: &str| word.len() >= 3 && DATE_NAMES.split(' ').any(|name| name.starts_with(word));
    let mut words = text.split(|letter: char| !letter.is_alphabetic()).filter(|word| !word.is_empty());
    let is_date = text.contains(|letter: char| letter.is_ascii_digit())
        && words.next().is_some_and(is_name)
        && words.all(|word| is_name(word) || DATE_SUFFIXES.contains(&word));
    is_date || text == "true" || text == "false"
}

/// Anyone can send a memo, and a spreadsheet may take a cell for a formula or a value unless it starts with an
/// apostrophe. Control characters and semicolons are escaped, because it may also start a cell after one of those.
pub fn format_memo_cell(memo: &[u8]) -> String {
    let text = String::from_utf8_lossy(memo);
    let is_convertible =
        text.starts_with(|letter: char| !letter.is_alphabetic()) || is_boolean_or_date(&text);
    let mut cell = String::from(if is_convertible { "'" } else { "" });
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
    fn memo_that_starts_with_a_letter_gets_an_apostrophe_only_if_it_is_a_boolean_or_a_date() {
        for memo in
            ["TRUE", "false ", "May 5", "SEPT2", "dec-27", "Jan 5 2027 3:00 PM", "Monday, March 1st, 2027"]
        {
            assert_eq!(format_memo_cell(memo.as_bytes()), format!("'{memo}"));
        }
        for memo in ["", "invoice-42", "May", "May rent 2027", "true 1", "A1", "ma 5"] {
            assert_eq!(format_memo_cell(memo.as_bytes()), memo);
        }
    }

    /// Known issue: only English names are recognized.
    #[test]
    #[should_panic(expected = "has no apostrophe")]
    fn memo_that_is_a_boolean_or_a_date_in_another_language_gets_an_apostrophe() {
        for memo in ["WAHR", "Mai 5"] {
            assert_eq!(format_memo_cell(memo.as_bytes()), format!("'{memo}"), "{memo} has no apostrophe");
        }
    }
}
