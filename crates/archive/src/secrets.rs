//! Keeps the credentials in an archive's address out of every message.

const REDACTED: &str = "REDACTED";

/// The credentials of one location, which a server may repeat in its errors.
#[derive(Default)]
pub(crate) struct Secrets(pub Vec<String>);

impl Secrets {
    /// Returns the message of `error`, followed by each cause that it does not include.
    pub fn describe_error(&self, error: impl Into<anyhow::Error>) -> String {
        let append_cause = |text: String, cause: String| {
            if text.contains(&cause) { text } else { format!("{text}: {cause}") }
        };
        let text = error.into().chain().map(ToString::to_string).reduce(append_cause).unwrap_or_default();
        self.0.iter().filter(|it| !it.is_empty()).fold(text, |text, secret| text.replace(secret, REDACTED))
    }
}

/// Returns whether `text`, a part of an address that messages show, may contain a misplaced credential.
pub(crate) fn may_contain_secret(text: &str) -> bool {
    let text = text.to_ascii_lowercase();
    let has_user_information = text.split_once("://").is_some_and(|(scheme, rest)| {
        let authority = rest.split('/').next().unwrap_or_default();
        // A slash or a question mark in a password ends the authority before the `@`.
        authority.contains('@') || authority.contains(':') && (scheme == "s3" || rest.contains('@'))
    });
    has_user_information || ["access_key=", "token=", "key_base64="].iter().any(|name| text.contains(name))
}

/// Removes each word of `text` that may be an archive's address with credentials. It is for errors that quote their input.
pub fn redact_addresses(text: &str) -> String {
    let redact_word = |word: &str| match word.contains("s3://") || may_contain_secret(word) {
        true => format!("{REDACTED}{}", &word[word.trim_end().len()..]),
        false => word.to_owned(),
    };
    text.split_inclusive(char::is_whitespace).map(redact_word).collect()
}
