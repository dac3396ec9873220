//! Finds the mistakes of operators who write their validator records separately.

use anyhow::{Result, bail, ensure};
use jonquil_types::{Validator, ValidatorRecord, ValidatorSet, check_label};

pub(crate) fn is_equal_ignoring_case(left: &str, right: &str) -> bool {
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

/// Requires that the validators of `next` can form a quorum without the `new_records` that lack a vote log, which vote
/// only after such a quorum has committed blocks.
pub fn check_vote_logs<'a>(
    new_records: impl IntoIterator<Item = &'a ValidatorRecord>,
    next: &ValidatorSet,
) -> Result<()> {
    let names = Vec::from_iter(new_records.into_iter().filter(|it| it.lacks_vote_log).map(|it| &it.name));
    let (validator_count, max_count) = (next.get_count(), next.get_fault_tolerance());
    ensure!(
        names.len() <= max_count,
        "the chain would stall: the records of {names:?} state that their keys have no vote log, and a set of \
         {validator_count} tolerates {max_count} such validators. Let `jonquil init` generate the keys, and pass \
         HOME/validator.key to `jonquil keys record`"
    );
    Ok(())
}

/// Requires that `regions` lists each region of `records` exactly once, and no other.
pub fn check_region_list(regions: &[String], records: &[ValidatorRecord]) -> Result<()> {
    for (index, region) in regions.iter().enumerate() {
        check_label("regions", region)?;
        ensure!(!regions[..index].contains(region), "regions lists {region:?} twice");
    }
    if let Some(ValidatorRecord { name, region, .. }) =
        records.iter().find(|it| !regions.contains(&it.region))
    {
        if let Some(other) = regions.iter().find(|it| is_equal_ignoring_case(it, region)) {
            bail!("{other:?} in regions and the region {region:?} of validator {name:?} differ only in case");
        }
        bail!("regions lacks {region:?}, the region of validator {name:?}");
    }
    for region in regions {
        ensure!(
            records.iter().any(|it| it.region == *region),
            "regions lists {region:?}, which no record has"
        );
    }
    Ok(())
}

/// Returns the regions of `validators` that `other` has too, in the order that the proposer rotation uses.
pub fn list_common_regions<'a>(validators: &'a ValidatorSet, other: &ValidatorSet) -> Vec<&'a str> {
    let groups = validators.group_by_region();
    let regions = groups.iter().map(|members| validators.as_slice()[members[0].to_usize()].region.as_str());
    regions.filter(|region| other.as_slice().iter().any(|it| it.region == *region)).collect()
}
