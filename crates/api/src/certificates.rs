//! Certified headers that travel apart from the messages that need them, on a connection with `certificatesOnce`.

use jonquil_types::{CertifiedHeader, Height};
use serde::{Deserialize, Serialize};

use crate::{
    ActivityReport, BlockProofResult, BlockResult, ConfirmationBatch, Encoded, HeightAtTimeResult,
    HistoryResult, LookupResult, NodeStatus, OptionalHeader, StateResult, TransactionResult,
    ValidatorChangesResult,
};

/// A node does not repeat the certificates of the last this many heights that it has sent on a connection.
pub const SENT_CERTIFICATE_COUNT: usize = 64;
/// The text of a `certificate` notification before its parameters.
const CERTIFICATE_PREFIX: &str = r#"{"jsonrpc":"2.0","method":"certificate","params":"#;

/// The parameters of a `certificate` notification.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct DetachedHeader {
    pub height: Height,
    pub certified_header: Encoded<CertifiedHeader>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct WatchCertificatesParameters {
    /// The connection gets no `certificate` notification during this watch, because the client has other sources.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub light: bool,
}

/// A result or notification. By default, it has no header that a node detaches.
pub trait Provable {
    /// Returns the height of the detachable header, and the member that holds it.
    fn get_header_member(&mut self) -> Option<(Height, &mut OptionalHeader)> {
        None
    }

    fn detach_header(&mut self) -> Option<DetachedHeader> {
        let (height, member) = self.get_header_member()?;
        Some(DetachedHeader { height, certified_header: member.take()? })
    }
}

impl<T> Provable for StateResult<T> {
    fn get_header_member(&mut self) -> Option<(Height, &mut OptionalHeader)> {
        Some((self.height, &mut self.certified_header))
    }
}

impl Provable for ConfirmationBatch {
    fn get_header_member(&mut self) -> Option<(Height, &mut OptionalHeader)> {
        self.unproven.is_none().then_some((self.height, &mut self.certified_header))
    }
}

impl Provable for LookupResult {
    fn get_header_member(&mut self) -> Option<(Height, &mut OptionalHeader)> {
        self.result.get_header_member()
    }
}

impl Provable for TransactionResult {
    fn get_header_member(&mut self) -> Option<(Height, &mut OptionalHeader)> {
        self.confirmation.as_mut()?.get_header_member()
    }
}

impl Provable for ActivityReport {}
impl Provable for BlockProofResult {}
impl Provable for BlockResult {}
impl Provable for HeightAtTimeResult {}
impl<B> Provable for HistoryResult<B> {}
impl Provable for NodeStatus {}
impl Provable for ValidatorChangesResult {}
impl<T> Provable for Vec<T> {}

impl DetachedHeader {
    /// Returns `None` for any other message, of which it examines only the start.
    pub fn from_notification(message: &[u8]) -> Option<Self> {
        const METHOD: &[u8] = br#""certificate""#;
        #[derive(Deserialize)]
        struct Envelope {
            params: DetachedHeader,
        }
        message.get(..CERTIFICATE_PREFIX.len())?.windows(METHOD.len()).find(|text| *text == METHOD)?;
        serde_json::from_slice::<Envelope>(message).ok().map(|envelope| envelope.params)
    }

    pub fn encode_notification(&self) -> String {
        let parameters = serde_json::to_string(self).expect("the parameters have only string keys");
        [CERTIFICATE_PREFIX, &parameters, "}"].concat()
    }
}
