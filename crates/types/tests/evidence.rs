//! The signer of evidence just above the end of an epoch, where two sets may have voted.

use jonquil_api::{Encoded, EvidenceResult};
use jonquil_types::testing::{build_genesis, certify_empty_block, derive_validator_key};
use jonquil_types::*;

#[test]
fn evidence_from_the_lost_branch_of_an_ended_epoch_verifies_and_names_its_key() {
    let genesis = build_genesis(0, 4, Default::default(), Hash::default());
    let (old, signer) = (genesis.to_committee(), ValidatorIndex(0));
    let key = derive_validator_key(0, signer);
    let change = ValidatorChange::new(&old, vec![key.get_public_key()], Vec::new());
    let proof = ChangeProof::from_block(&certify_empty_block(0, &old, Height(10), Some(change))).unwrap();
    let verifier = jonquil_client::Verifier::new(&genesis);
    verifier.add_change_proof(&proof).unwrap();
    let (height, round) = (Height(11), Round(0));
    let [first, second] = [None, Some(BlockId([1; 32]))].map(|block_id| {
        Vote { height, round, ballot: Ballot::Prevote(block_id) }.sign_as(signer, &key, old.epoch_id)
    });
    assert_eq!(verifier.get_history().find_vote_signer(&first), Some((Epoch(0), key.get_public_key())));
    let votes = Encoded::from_value(&Evidence { first, second });
    let result = EvidenceResult { validator: signer, epoch: None, public_key: None, height, round, votes };
    assert_eq!(verifier.verify_evidence(&result), Ok(Evidence { first, second }));
}
