use std::time::Duration;

use jonquil_api::{ErrorKind, RetryHint, SubmissionResult};
use serde_json::json;

#[test]
fn a_list_with_an_error_of_a_later_release_is_decoded() {
    for (hint, retry) in [("never", RetryHint::Never), ("afterUpgrade", RetryHint::Later)] {
        let data = json!({"name": "AccountFrozen", "retry": hint, "retryAfterMs": 5, "account": "a"});
        let known = ErrorKind::MempoolFull.with_message("full");
        let list = json!([{"error": {"code": 1099, "message": "frozen", "data": data}}, {"error": known}]);
        let results: Vec<SubmissionResult> = serde_json::from_str(&list.to_string()).unwrap();
        let [SubmissionResult::Error(first), SubmissionResult::Error(second)] = &results[..] else {
            panic!("{results:?}")
        };
        assert_eq!((first.kind.get_code(), first.kind.get_retry_hint()), (1099, retry));
        assert_eq!(
            (&*first.message, first.retry_after),
            ("AccountFrozen: frozen", Some(Duration::from_millis(5)))
        );
        assert_eq!(*second, known);
    }
}
