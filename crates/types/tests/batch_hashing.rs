//! Batches and single messages use different SHA-256 libraries, which must agree on every processor.

use jonquil_types::{hash_messages, hash_parts};

#[test]
fn batch_hashes_equal_single_hashes() {
    let bytes: Vec<u8> = (0..2_000u32).map(|index| (index * index % 251) as u8).collect();
    // A `length_step` of 0 gives equal lengths, for which the library has a separate code path.
    for length_step in [0, 1, 19] {
        for first_length in 0..=200 {
            for message_count in [0, 1, 7, 8, 13, 16, 17, 32, 45, 70] {
                let get_message = |index: usize| &bytes[index..][..first_length + index * length_step];
                let messages = (0..message_count).map(get_message);
                let mut expected: Vec<_> = messages.clone().map(|message| hash_parts(&[message])).collect();
                assert_eq!(
                    hash_messages(messages.clone()),
                    expected,
                    "{message_count} from length {first_length}"
                );
                expected.reverse();
                assert_eq!(
                    hash_messages(messages.rev()),
                    expected,
                    "{message_count} to length {first_length}"
                );
            }
        }
    }
}
