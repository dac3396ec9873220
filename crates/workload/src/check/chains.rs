//! Checks on certified headers: certificates, agreement, parent links, equivocation and the replay.

use std::collections::BTreeMap;

use hashbrown::HashSet;
use jonquil_types::{
    CertificateError, CertifiedHeader, Committee, Height, SignedVote, Timestamp, verify_signatures,
};
use rayon::prelude::*;

use super::{Findings, Records, ReferenceChain, Replay};
use crate::ViolationKind;

/// Everything that the honest nodes hold about one height.
#[derive(Default)]
struct HeightRecords<'a> {
    headers: Vec<(&'a str, &'a CertifiedHeader)>,
    evidence_votes: Vec<SignedVote>,
}

impl HeightRecords<'_> {
    /// Returns the distinct votes with valid signatures. The nodes' certificates share most of their
    /// votes, so this verifies about one signature per validator however many nodes there are.
    fn collect_valid_votes(&self, committee: &Committee) -> Vec<SignedVote> {
        let mut seen_votes = HashSet::new();
        let certificate_votes = self.headers.iter().flat_map(|(_, header)| header.certificate.iter_votes());
        let (votes, checks): (Vec<_>, Vec<_>) = certificate_votes
            .chain(self.evidence_votes.iter().copied())
            .filter(|vote| seen_votes.insert(*vote))
            .filter_map(|vote| Some((vote, vote.build_signature_check(committee)?)))
            .unzip();
        let verdicts = votes.into_iter().zip(verify_signatures(&checks));
        verdicts.filter_map(|(vote, is_valid)| is_valid.then_some(vote)).collect()
    }
}

pub(super) fn check_chains<'a>(records: &'a Records, findings: &mut Findings) -> ReferenceChain<'a> {
    let mut heights: BTreeMap<Height, HeightRecords<'_>> = BTreeMap::new();
    for chain in records.iter_honest_chains() {
        for header in &chain.headers {
            heights.entry(header.header.height).or_default().headers.push((&chain.name, header));
        }
        for vote in chain.evidence.iter().flatten().flat_map(|evidence| [evidence.first, evidence.second]) {
            heights.entry(vote.vote.height).or_default().evidence_votes.push(vote);
        }
    }
    let valid_votes: Vec<_> = heights
        .par_iter()
        .map(|(height, held)| held.collect_valid_votes(records.get_committee(*height)))
        .collect();
    let mut reference = ReferenceChain::new();
    for ((height, height_records), votes) in heights.iter().zip(valid_votes) {
        check_equivocation(records, &votes, findings);
        let headers = filter_certified_headers(
            records.get_committee(*height),
            &height_records.headers,
            votes,
            findings,
        );
        check_agreement(&headers, findings);
        reference.extend(headers.first().map(|(_, header)| (*height, *header)));
    }
    check_parent_links(records.get_latest_committee(), &reference, findings);
    describe_coverage(records, &reference, findings);
    reference
}

fn filter_certified_headers<'a>(
    committee: &Committee,
    headers: &[(&'a str, &'a CertifiedHeader)],
    valid_votes: Vec<SignedVote>,
    findings: &mut Findings,
) -> Vec<(&'a str, &'a CertifiedHeader)> {
    let valid_votes: HashSet<_> = valid_votes.into_iter().collect();
    let verify_header = |header: &CertifiedHeader| {
        header.check_subject()?;
        header.certificate.check_signers(committee)?;
        let is_signed = header.certificate.iter_votes().all(|vote| valid_votes.contains(&vote));
        if is_signed { Ok(()) } else { Err(CertificateError::InvalidSignature) }
    };
    let mut certified_headers = headers.to_vec();
    certified_headers.retain(|(name, header)| {
        let Err(error) = verify_header(header) else { return true };
        let detail = format_args!("{name} at height {}: {error}", header.header.height);
        findings.log.add_violation(ViolationKind::InvalidCertificate, detail);
        false
    });
    certified_headers
}

fn check_agreement(headers: &[(&str, &CertifiedHeader)], findings: &mut Findings) {
    let Some(((first_name, first), others)) = headers.split_first() else { return };
    let height = first.header.height;
    for (name, other) in others {
        if other.header != first.header {
            let (first_id, id) = (first.header.compute_id(), other.header.compute_id());
            let detail = format_args!("height {height}: {first_name} has block {first_id}, {name} has {id}");
            findings.log.add_violation(ViolationKind::Fork, detail);
        } else if other.result != first.result {
            let detail = format_args!(
                "height {height}: {first_name} has {:?}, {name} has {:?}",
                first.result, other.result
            );
            findings.log.add_violation(ViolationKind::ResultMismatch, detail);
        }
    }
}

fn check_equivocation(records: &Records, valid_votes: &[SignedVote], findings: &mut Findings) {
    let mut ballots = BTreeMap::new();
    for SignedVote { vote, signer, .. } in valid_votes {
        let first_ballot = *ballots.entry((signer, vote.get_position())).or_insert(vote.ballot);
        let find_latest_index = || {
            let validator = records.get_committee(vote.height).validators.get_validator(*signer)?;
            records.get_latest_committee().validators.find_index(validator.public_key)
        };
        if first_ballot != vote.ballot && records.is_honest(find_latest_index()) {
            let detail = format_args!(
                "validator {signer} signed {first_ballot:?} and {:?} at height {}, round {}",
                vote.ballot, vote.height, vote.round
            );
            findings.log.add_violation(ViolationKind::Equivocation, detail);
        }
    }
}

fn check_parent_links(committee: &Committee, chain: &ReferenceChain<'_>, findings: &mut Findings) {
    for (height, CertifiedHeader { header, .. }) in chain {
        let (parent_id, parent_time) = match chain.get(&(*height - 1)) {
            Some(parent) => (parent.header.compute_id(), parent.header.time),
            None if *height == Height(1) => (committee.chain_id.to_genesis_block_id(), Timestamp(0)),
            None => continue,
        };
        if header.parent_id != parent_id {
            let detail =
                format_args!("height {height} has parent {}, expected {parent_id}", header.parent_id);
            findings.log.add_violation(ViolationKind::BrokenChain, detail);
        } else if header.time <= parent_time {
            let detail = format_args!("the time of height {height} is not after its parent's");
            findings.log.add_violation(ViolationKind::BrokenChain, detail);
        }
    }
}

pub(super) fn get_tip(chain: &ReferenceChain<'_>) -> Height {
    chain.keys().next_back().copied().unwrap_or_default()
}

fn describe_coverage(records: &Records, chain: &ReferenceChain<'_>, findings: &mut Findings) {
    let tip = get_tip(chain);
    let header_counts: Vec<_> = records.iter_honest_chains().map(|chain| chain.headers.len()).collect();
    findings.checked.push(format!(
        "certificates, parent links, equal blocks and equal state roots: {} heights on {} honest nodes (the \
         shortest chain has {})",
        chain.len(),
        header_counts.len(),
        header_counts.iter().min().unwrap_or(&0)
    ));
    let honest_count =
        records.get_latest_committee().validators.get_count().saturating_sub(records.faulty.len());
    let unread_count = honest_count.saturating_sub(records.count_honest_validator_chains());
    if unread_count > 0 {
        findings
            .unchecked
            .push(format!("the chains of {unread_count} honest validators: not given or not read"));
    }
    let missing_count = tip.0.saturating_sub(chain.len() as u64);
    if missing_count > 0 {
        findings.unchecked.push(format!("{missing_count} heights below {tip}: no node has a valid header"));
    }
    let evidence_count = records.iter_honest_chains().filter(|chain| chain.evidence.is_some()).count();
    findings
        .checked
        .push(format!("equivocation: all certificates, and the evidence of {evidence_count} nodes"));
    if evidence_count < header_counts.len() {
        let node_count = header_counts.len() - evidence_count;
        findings
            .unchecked
            .push(format!("the stored evidence of equivocation on {node_count} nodes: not read"));
    }
}

pub(super) fn check_replay(replay: Option<&Replay>, chain: &ReferenceChain<'_>, findings: &mut Findings) {
    let Some(Replay { results, asset_totals }) = replay else {
        let reason = "the replay from genesis, and asset totals: they need a node's home directory";
        return findings.unchecked.push(reason.into());
    };
    let mut compared_count = 0;
    for (height, certified) in chain {
        let Some(result) = results.get(height) else { continue };
        compared_count += 1;
        if *result != certified.result {
            let detail =
                format_args!("height {height}: replayed {result:?}, certified {:?}", certified.result);
            findings.log.add_violation(ViolationKind::ReplayMismatch, detail);
        }
    }
    findings.checked.push(format!("results equal to a replay without speculation: {compared_count} heights"));
    if compared_count < chain.len() {
        findings.unchecked.push(format!("{} heights were not replayed", chain.len() - compared_count));
    }
    let Some(last_totals) = asset_totals.values().next_back().filter(|_| asset_totals.len() > 1) else {
        return findings.unchecked.push("asset totals: no totals to compare with the genesis".into());
    };
    for (height, totals) in asset_totals {
        for (asset, total) in totals.iter().enumerate() {
            if total.balance_sum != total.issued
                || total.certified_supply.is_some_and(|supply| supply != total.issued)
            {
                let detail = format_args!("asset {asset} at height {height}: {total:?}");
                findings.log.add_violation(ViolationKind::AssetTotalChanged, detail);
            }
        }
    }
    findings.checked.push(format!(
        "totals and supplies of {} assets: at {} heights from 0 to {}",
        last_totals.len(),
        asset_totals.len(),
        asset_totals.keys().next_back().copied().unwrap_or_default()
    ));
}
