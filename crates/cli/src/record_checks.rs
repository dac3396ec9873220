//! Finds the mistakes of operators who write their validator records separately.

use anyhow::{Result, bail};
use jonquil_types::{Validator, ValidatorRecord};

fn is_equal_ignoring_case(left: &str, right: &str) -> bool {
    left.to_lowercase() == right.to_lowercase()
}

/// Compares `records` with each other, and with the `validators` that they join.
pub fn check_new_records(records: &[ValidatorRecord], validators: &[Validator]) -> Result<()> {
    let mut validators = validators.to_vec();
    for (index, record @ ValidatorRecord { name, public_key, region, peer_address, .. }) in
        records.iter().enumerate()
    {
        if let Some(other) = validators.iter().find(|it| is_equal_ignoring_case(&it.name, name)) {
            bail!("{} and {public_key} both have the name {name:?}", other.public_key);
        }
        if let Some(other) =
            records[..index].iter().find(|it| is_equal_ignoring_case(&it.peer_address, peer_address))
        {
            bail!("{} and {public_key} both have the peer_address {peer_address:?}", other.public_key);
        }
        // The protocol compares regions exactly, so a second spelling would form its own relay group.
        if validators.iter().all(|it| it.region != *region)
            && let Some(other) = validators.iter().find(|it| is_equal_ignoring_case(&it.region, region))
        {
            bail!("the regions {:?} and {region:?} differ only in case", other.region);
        }
        validators.push(record.to_validator());
    }
    Ok(())
}
