//! Checks the certified links between the entries of an account, which show that none is missing.

use jonquil_exchange::{Link, Position};
use jonquil_types::Height;

use crate::VerificationError;

/// Checks that `entries`, oldest first, are consecutive. Returns the link of the oldest and the newest entry.
pub(crate) fn check_consecutive(
    entries: impl IntoIterator<Item = (Position, Link)>,
) -> Result<(Link, (Position, Link)), VerificationError> {
    let mut entries = entries.into_iter();
    let oldest = entries.next().ok_or(VerificationError::MissingMember("entries"))?;
    let newest = entries.try_fold(oldest, |(position, _), next| {
        if next.1.previous == position {
            Ok(next)
        } else {
            Err(VerificationError::OmittedEntry(next.1.previous))
        }
    })?;
    Ok((oldest.1, newest))
}

/// Checks that `entries`, which are of one block, are all from `next_height` up to and including that block.
pub(crate) fn check_block_entries(
    next_height: Height,
    entries: impl IntoIterator<Item = (Position, Link)>,
) -> Result<(), VerificationError> {
    let (oldest_link, (position, newest_link)) = check_consecutive(entries)?;
    check_idle(next_height, oldest_link.previous)?;
    if newest_link.is_last { Ok(()) } else { Err(VerificationError::OmittedSuccessor(position)) }
}

/// Checks that `previous`, the newest entry that the stream does not deliver now, precedes `next_height`.
pub(crate) fn check_idle(next_height: Height, previous: Position) -> Result<(), VerificationError> {
    if previous.height < next_height { Ok(()) } else { Err(VerificationError::OmittedEntry(previous)) }
}
