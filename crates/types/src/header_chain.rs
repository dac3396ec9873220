//! Consecutive headers that one certificate proves. They outlive their blocks, and link an old tip to a chain.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Certificate, Header};

/// Limit on `HeaderChain::headers`.
pub const MAX_CHAINED_HEADERS: usize = 512;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct HeaderChain {
    /// The headers are in ascending order of height.
    pub headers: Vec<Header>,
    /// It is claimed to commit the last header.
    pub certificate: Certificate,
}

impl Header {
    pub fn is_child_of(&self, parent: &Self) -> bool {
        self.height - 1 == parent.height && self.parent_id == parent.compute_id()
    }
}

impl HeaderChain {
    /// Returns the last header if the parent IDs lead from it to the first. Does not check the certificate.
    pub fn get_linked_tip(&self) -> Option<&Header> {
        let is_linked = self.headers.len() <= MAX_CHAINED_HEADERS
            && self.headers.array_windows().all(|[parent, child]| child.is_child_of(parent));
        self.headers.last().filter(|_| is_linked)
    }
}
