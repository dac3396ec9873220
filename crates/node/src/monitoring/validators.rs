//! The metrics of `getValidatorActivity`.

use std::fmt;

use jonquil_api::{ActivityReport, ValidatorActivity};
use prometheus_client::encoding::{DescriptorEncoder, EncodeMetric};
use prometheus_client::metrics::MetricType;
use prometheus_client::metrics::gauge::ConstGauge;

/// The library escapes no label value. A validator's name has no control character.
fn escape_label(text: &str) -> String {
    text.replace('\\', "\\\\").replace('"', "\\\"")
}

pub(super) fn encode_validators(encoder: &mut DescriptorEncoder, report: &ActivityReport) -> fmt::Result {
    let totals = [
        ("jonquil_recent_certificates", "Certificates in the recent blocks.", Some(report.certificate_count)),
        (
            "jonquil_failures_to_stall",
            "Further failures of validators that stall the chain.",
            report.failures_to_stall.map(|count| count as u32),
        ),
    ];
    for (name, help, value) in totals {
        let Some(value) = value else { continue };
        ConstGauge::new(value).encode(encoder.encode_descriptor(name, help, None, MetricType::Gauge)?)?;
    }
    type GetValue = fn(&ValidatorActivity) -> Option<u32>;
    let gauges: [(_, _, GetValue); 4] = [
        ("jonquil_validator_up", "1 if the validator votes, or is connected and ready to.", |it| {
            it.state.is_up().map(u32::from)
        }),
        ("jonquil_validator_recent_votes", "Recent certificates with its precommit.", |it| {
            Some(it.vote_count)
        }),
        ("jonquil_validator_recent_proposals", "Recent blocks that it has proposed.", |it| {
            Some(it.proposal_count)
        }),
        ("jonquil_validator_suspended", "1 if the proposer election skips it.", |it| {
            Some(it.is_suspended.into())
        }),
    ];
    for (name, help, get_value) in gauges {
        let mut family = encoder.encode_descriptor(name, help, None, MetricType::Gauge)?;
        for (validator, value) in report.validators.iter().filter_map(|it| Some((it, get_value(it)?))) {
            let labels =
                [("name", escape_label(&validator.name)), ("public_key", validator.public_key.to_string())];
            ConstGauge::new(value).encode(family.encode_family(&labels)?)?;
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    #[test]
    fn name_cannot_end_its_label() {
        assert_eq!(super::escape_label(r#"a\",b=""#), r#"a\\\",b=\""#);
    }
}
