//! Stateless decoders of peer bytes: frames, transactions and messages.

use std::sync::LazyLock;

use jonquil_engine::{Event, Message, SyncResponse, Verifier};
use jonquil_exchange::{check_payload, classify_payload};
use jonquil_network::{FrameDecoder, MAX_FRAME_BYTES};
use jonquil_types::{Transaction, ValidatorIndex, encode_value, verify_transactions};

use crate::edit::{decode_canonical, encode_records};
use crate::fixture::{GENESIS, RECORDING, TRANSACTIONS};

/// The first byte is the size of each read. The frames must not depend on it.
pub fn run_framing(input: &[u8]) -> bool {
    let Some((read_size, stream)) = input.split_first() else { return false };
    let (mut decoder, mut frames) = (FrameDecoder::default(), Vec::new());
    let is_accepted = stream
        .chunks(usize::from(*read_size) + 1)
        .all(|bytes| decoder.decode_frames(bytes, |frame| frames.push(frame.to_vec())).is_ok());
    let remainder = stream.strip_prefix(encode_records(&frames).as_slice()).expect("frames are a prefix");
    let next_length = remainder.first_chunk().map(|header| u32::from_le_bytes(*header) as usize);
    assert!(next_length.is_none_or(|length| remainder.len() < 4 + length), "a complete frame was withheld");
    assert_eq!(is_accepted, next_length.is_none_or(|length| length <= MAX_FRAME_BYTES));
    is_accepted
}

pub fn build_framing_seeds() -> Vec<Vec<u8>> {
    let stream = encode_records([vec![1u8, 2, 3], vec![], vec![7; 40]]);
    [0, 5, 255].map(|read_size| [&[read_size], stream.as_slice()].concat()).into()
}

pub fn run_transaction(input: &[u8]) -> bool {
    let Ok(transaction) = Transaction::from_bytes(input) else { return false };
    assert_eq!(transaction.as_bytes(), input);
    assert_eq!(decode_canonical(&encode_value(&transaction)).as_ref(), Some(&transaction));
    let _ = (check_payload(transaction.get_payload()), classify_payload(transaction.get_payload()));
    let batch = vec![transaction.clone(), TRANSACTIONS[0].clone()];
    let verdicts = verify_transactions(GENESIS.compute_chain_id(), batch);
    assert!(verdicts[1].is_ok(), "a forgery discredited its batch");
    assert_eq!(verdicts[0].is_ok(), TRANSACTIONS.contains(&transaction));
    verdicts[0].is_ok()
}

pub fn build_transaction_seeds() -> Vec<Vec<u8>> {
    TRANSACTIONS[..7].iter().map(|transaction| transaction.as_bytes().to_vec()).collect()
}

/// What the caching batch verifier accepts must also pass the plain checks.
pub fn run_message(input: &[u8]) -> bool {
    static VERIFIER: LazyLock<Verifier> = LazyLock::new(|| Verifier::new(GENESIS.to_committee()));
    let Some(message) = decode_canonical::<Message>(input) else { return false };
    message.get_channel();
    let events = VERIFIER.verify_messages(vec![(ValidatorIndex(1), message)]);
    let [Event::Message { message, .. }] = events.as_slice() else { return false };
    let committee = GENESIS.to_committee();
    let mut checks = Vec::new();
    match message.as_message() {
        Message::Votes(_) | Message::RelayVote(_) | Message::GroupVotes(_) => checks.extend(
            message.as_message().get_votes().iter().map(|vote| vote.build_signature_check(&committee)),
        ),
        Message::Certificate(certificate) | Message::RelayCertificate(certificate) => {
            certificate.verify_quorum(&committee).unwrap()
        }
        Message::ChallengeAnswer(answer) => {
            answer.certificate.iter().for_each(|certificate| certificate.verify_quorum(&committee).unwrap());
            checks.extend(answer.votes.iter().map(|vote| vote.build_signature_check(&committee)));
            checks.extend(answer.proposals.iter().map(|proposal| proposal.build_signature_check(&committee)));
        }
        Message::SyncResponse(SyncResponse::Block(certified)) => {
            assert_eq!(certified.block, RECORDING.heights[&certified.block.get_height()].contents.0);
        }
        Message::SyncResponse(SyncResponse::Manifest(Some(manifest))) => {
            manifest.checkpoint.verify_commit(&committee).unwrap();
            let first_header = &manifest.history_header;
            assert_eq!(*first_header, RECORDING.heights[&first_header.height].certified.header);
        }
        Message::Propagation(message) => {
            checks.extend(message.get_proposal().map(|proposal| proposal.build_signature_check(&committee)));
        }
        _ => {}
    }
    assert!(checks.into_iter().all(|check| check.is_some_and(|check| check.is_valid())));
    true
}

pub fn build_message_seeds() -> Vec<Vec<u8>> {
    RECORDING.messages.values().map(encode_value).collect()
}
