//! Pins the bytes that peers, clients and disks share. A failure means that the format has changed:
//! raise its version (`WIRE_VERSION`, or that of the transaction or the file) before updating a fixture.

use jonquil_engine::Message;
use jonquil_exchange::{Operation, Payload};
use jonquil_storage::{SimulatedDisk, VOTE_LOG_PATH, VoteLog, VoteLogContent};
use jonquil_types::*;

const CHAIN_ID: ChainId = ChainId([0xc1; 32]);

fn build_key() -> SigningKey {
    SigningKey::from_bytes([1; 32])
}

/// `expected` lists hexadecimal fields, separated by whitespace.
#[track_caller]
fn assert_bytes(actual: &[u8], expected: &str) {
    assert_eq!(hex::encode(actual), expected.split_whitespace().collect::<String>());
}

fn build_transaction() -> Transaction {
    let operation = Operation::Transfer { to: PublicKey([0xaa; 32]), asset: 2, amount: 3 };
    let payload = Payload { sponsor: None, delegation: None, operation, memo: b"memo".to_vec() }.to_bytes();
    let window = ValidityWindow { valid_from: Timestamp(5), expires_at: Timestamp(6) };
    Transaction::sign_payload(&build_key(), CHAIN_ID, 4, window, &payload).unwrap()
}

fn build_vote() -> SignedVote {
    let decision = Decision { block_id: BlockId([0xbb; 32]), result_hash: Hash([0xcc; 32]) };
    let vote = Vote { height: Height(7), round: Round(2), ballot: Ballot::Precommit(Some(decision)) };
    vote.sign_as(ValidatorIndex(3), &build_key(), CHAIN_ID)
}

#[test]
fn transaction_encoding_and_id_are_stable() {
    assert_bytes(
        build_transaction().as_bytes(),
        "01 8a88e3dd7409f195fd52db2d3cba5d72ca6709bf1d94121bf3748801b40f6f5c 0400000000000000
         0500000000000000 0600000000000000 00
         aaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaa 0200 0300000000000000
         04000000 6d656d6f f9784bb0575607657c520cea0225c200af74873bc9fe8c5223516233aa5a8510
         aed5b0bbb3e2ec65277f4c2b1930ba0e3dda075c05d0b9271df640e84104b30f",
    );
    assert_bytes(
        &build_transaction().get_id().0,
        "111f51ade9c6a0a75985bde131c651c3b73481db643a66e9c5e9708b3f8c6f9b",
    );
}

#[test]
fn session_transaction_encoding_is_stable() {
    let window = ValidityWindow { valid_from: Timestamp(5), expires_at: Timestamp(6) };
    let position = SessionPosition { session_id: 4, after: Some(Timestamp(2)) };
    let transaction =
        Transaction::sign_in_session(&build_key(), CHAIN_ID, position, window, &[0xaa]).unwrap();
    assert_bytes(
        &transaction.as_bytes()[..transaction.get_size() - 64],
        "02 8a88e3dd7409f195fd52db2d3cba5d72ca6709bf1d94121bf3748801b40f6f5c 0400000000000000
         0500000000000000 0600000000000000 03000000 aa",
    );
}

#[test]
fn vote_message_encoding_is_stable() {
    assert_bytes(
        &encode_value(&Message::Votes(vec![build_vote()])),
        "00 01000000 0700000000000000 02000000 01 01
         bbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbb
         cccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccc 0300
         e2d3f8901f732e871f50b39173a99cafca07109b23519f4bff3f1a878d329d0f
         c956d53934d96f5f00dc0850a41c900f96d93457ec79cf8e7a7fc5aac540010e",
    );
}

#[test]
fn proposal_encoding_is_stable() {
    let proposal = Proposal {
        height: Height(7),
        round: Round(2),
        parent_id: BlockId([0xaa; 32]),
        block_id: BlockId([0xbb; 32]),
        valid_round: Some(Round(1)),
        announcement: AnnouncementCommitment {
            payload_hash: Hash([0xcc; 32]),
            payload_bytes: 9,
            shards_root: Hash([0xdd; 32]),
        },
    };
    assert_bytes(
        &encode_value(&proposal.sign_as(ValidatorIndex(3), &build_key(), CHAIN_ID)),
        "0700000000000000 02000000
         aaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaa
         bbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbb 01 01000000
         cccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccc 09000000
         dddddddddddddddddddddddddddddddddddddddddddddddddddddddddddddddd 0300
         7f475e648fdbc91670126053c2cea68b8658a6422172533b164ea9a1e748e55d
         b2a2bd16ebb31521f2555386b43d4f48c3095b69833722fadfe736d2a355a50d",
    );
}

#[test]
fn header_encoding_and_block_id_are_stable() {
    let position = BlockPosition {
        height: Height(7),
        round: Round(2),
        proposer: ValidatorIndex(3),
        parent_id: BlockId([0xaa; 32]),
        time: Timestamp(5),
    };
    let metadata = BlockMetadata { rules_version: RulesVersion::V1, ..Default::default() };
    let block = Block::new(position, metadata, vec![build_transaction()]);
    assert_bytes(
        &encode_value(block.get_header()),
        "0700000000000000 02000000 0300
         aaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaa 0500000000000000
         01000000 ac000000 e65bb6e933b626b9933961881601510d46dfc9d1f0deba23e88302686acfca10
         34c09f93c6da9d2aeebd6d0f5c3de356cb1ca07e4926427d35d1e8fef6e99aa8",
    );
    assert_bytes(&block.get_id().0, "1366e863c82f5e2e3c1d64690165dade30019d6ca243f18809a0c0b3a064af32");
}

#[test]
fn rules_version_below_5_is_encoded_and_hashed_as_a_reputation_entry() {
    let encodings = [
        (1, "00 01000000 0300 0000 00 0000000000000000 00 00"),
        (2, "00 02000000 0300 0000 00 0000000000000000 00 ffff 0200 00 0000000000000000 00 00"),
        (4, "00 02000000 0300 0000 00 0000000000000000 00 ffff 0400 00 0000000000000000 00 00"),
    ];
    for (version, expected) in encodings {
        let reputation = vec![ReputationEntry { validator: ValidatorIndex(3), ..Default::default() }];
        let metadata =
            BlockMetadata { rules_version: RulesVersion(version), reputation, ..Default::default() };
        let bytes = encode_value(&metadata);
        assert_bytes(&bytes, expected);
        assert_eq!(borsh::from_slice::<BlockMetadata>(&bytes).unwrap(), metadata);
        // This is how a client that knows no rules version verifies the metadata.
        let (certificate, entries, _): (Option<Certificate>, Vec<ReputationEntry>, Option<SignedChange>) =
            borsh::from_slice(&bytes).unwrap();
        assert_eq!(metadata.compute_hash(), hash_value("metadata", &(certificate, entries)));
    }
}

#[test]
fn rules_version_from_5_has_its_own_field() {
    let metadata = BlockMetadata { rules_version: RulesVersion::V5, ..Default::default() };
    let mut bytes = encode_value(&metadata);
    assert_bytes(&bytes, "02 0500 00 00000000 00");
    assert_eq!(borsh::from_slice::<BlockMetadata>(&bytes).unwrap(), metadata);
    assert_eq!(metadata.compute_hash(), hash_value("metadata", bytes.first_chunk::<8>().unwrap()));
    bytes[1] = 4;
    assert!(borsh::from_slice::<BlockMetadata>(&bytes).is_err());
}

#[test]
fn vote_log_encoding_is_stable() {
    let (vote_bound, proposal_bound) = (Height(4), Height(5));
    let state = SigningState { votes: vec![build_vote()], vote_bound, proposal_bound, ..Default::default() };
    let disk = SimulatedDisk::new();
    VoteLog::open_log(disk.to_shared()).unwrap().0.append_state(&state).unwrap();
    let encoded_votes = "01000000 0700000000000000
         02000000 01 01 bbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbb
         cccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccc 0300
         e2d3f8901f732e871f50b39173a99cafca07109b23519f4bff3f1a878d329d0f
         c956d53934d96f5f00dc0850a41c900f96d93457ec79cf8e7a7fc5aac540010e";
    let encoded_bounds = "00 0400000000000000 0500000000000000 00000000";
    // Room for another frame of 222 bytes, and three times the 234 bytes before it.
    let padding = "a5".repeat(222 + 3 * 234);
    let expected = format!(
        "4a51564c 03000000 3f862584 d2000000 d915b6c1 6c85ec10 01 0100000000000000 00
         0100000000000000 00000000 0000000000000000 {encoded_votes} 00000000 00000000 {encoded_bounds} 00 00 00
         {padding}"
    );
    disk.edit_file(VOTE_LOG_PATH, |bytes| assert_bytes(bytes, &expected)).unwrap();
    let read_content = |disk: &SimulatedDisk| VoteLog::open_log(disk.to_shared()).unwrap().1;
    assert_eq!(read_content(&disk), VoteLogContent::Intact(state.clone()));

    let full_state = SigningState {
        public_key: Some(PublicKey([0xdd; 32])),
        bounds_before_copy: Some(RollbackBounds { vote_bound, proposal_bound, bound_epoch: Epoch(6) }),
        proposal_round_bound: Some(ProposalRoundBound {
            last_height: Height(7),
            epoch: Epoch(8),
            last_round: Round(9),
        }),
        ..state.clone()
    };
    let expected = format!(
        "0000000000000000 {encoded_votes} 00000000 00000000 {encoded_bounds} 01 {}
         01 0400000000000000 0500000000000000 06000000 01 0700000000000000 08000000 09000000",
        "dd".repeat(32)
    );
    assert_bytes(&encode_value(&full_state), &expected);

    let version_2_log = format!(
        "4a51564c 02000000 5ae1993c cf000000 b92b56fc f22197e4 01 0100000000000000 00 0100000000000000
         00000000 0000000000000000 {encoded_votes} 00000000 00000000 {encoded_bounds} {padding}"
    );
    let decode_text = |text: &str| hex::decode(String::from_iter(text.split_whitespace())).unwrap();
    let disk = SimulatedDisk::new();
    disk.to_shared().create_file("votes.marker/1").unwrap();
    disk.to_shared().create_file(VOTE_LOG_PATH).unwrap().append_bytes(&decode_text(&version_2_log)).unwrap();
    assert_eq!(read_content(&disk), VoteLogContent::Intact(state.clone()));

    // A log of version 1 is adopted, and from then on its copies are detected.
    let version_1_log = format!(
        "4a51564c 01000000 b44e2c2e af000000 7b7f6d8b 0f2a5e71 {encoded_votes} 00000000 00 00 {encoded_bounds}"
    );
    let state = SigningState { committed_height: Height(6), ..state };
    let bytes = decode_text(&version_1_log);
    let disk = SimulatedDisk::new();
    disk.to_shared().create_file(VOTE_LOG_PATH).unwrap().append_bytes(&bytes).unwrap();
    assert_eq!(read_content(&disk), VoteLogContent::Intact(state.clone()));
    assert_eq!(read_content(&disk.copy_files()), VoteLogContent::Copied(state));
}
