//! Governance keys from the genesis, by adoption and by rotation, on a running chain.

use serde_json::json;

use crate::network::{Network, Operator, VALIDATOR_COUNT, get_text};
use crate::support::Workspace;

/// Proposes `arguments` with `command`, and returns the command that submits it with approvals of the files `KEY.key`.
fn sign_change(workspace: &Workspace, command: &str, arguments: &str, keys: &str) -> String {
    workspace.run_json(&format!("{command} propose {arguments} --output change.json"));
    let sign_as = |key| {
        workspace.run_json(&format!("{command} sign change.json --key {key}.key --output {key}.approval"));
        format!(" {key}.approval")
    };
    format!("{command} submit change.json{}", String::from_iter(keys.split(' ').map(sign_as)))
}

#[test]
fn only_the_governance_key_approves_and_replaces_itself() {
    let workspace = Workspace::new();
    let [first, second, adopted] = ["first", "second", "adopted"]
        .map(|name| get_text(&workspace.run_json(&format!("keys generate {name}.key"))["address"]));
    let mut operators = vec![Operator::new("v0")];
    operators[0]
        .run_init(&workspace, &format!("{} --governance-key {first}", operators[0].format_record_options()));
    operators
        .extend((1..VALIDATOR_COUNT).map(|index| Operator::create_home(&workspace, &format!("v{index}"))));
    let mut network = Network::install_genesis(workspace, operators, "50ms");
    network.start_nodes(0..VALIDATOR_COUNT);
    network.wait_for_readiness("ok");
    let workspace = &network.workspace;

    let change_fee = |fee, keys| sign_change(workspace, "parameters", &format!("--fee {fee}"), keys);
    workspace.assert_failure(
        &change_fee(1, "v0/validator v2/validator v3/validator"),
        "only with its governance key",
    );
    assert_eq!(workspace.run_json(&change_fee(1, "first v2/validator v3/validator"))["fee"], "1");

    let record = workspace.run_command(&format!(
        "keys record alice.key --name V0 --region local --peer-address localhost:1 --governance-key {second}"
    ));
    std::fs::write(workspace.get_path("rotated.json"), record.stdout).unwrap();
    let rotation = sign_change(
        workspace,
        "validators",
        "--remove v0 --add rotated.json",
        "first v2/validator v3/validator",
    );
    workspace.assert_failure(&rotation, "proof of possession");

    let arguments = format!("--governance-key v0={second} v1={adopted}");
    let assign_keys =
        |keys| sign_change(workspace, "validators", &arguments, &format!("v1/validator v2/validator {keys}"));
    workspace.assert_failure(&assign_keys("v3/validator second adopted"), "so that key must approve it");
    workspace.assert_failure(&assign_keys("first second"), "proof of possession");
    workspace.run_json("validators list --save-checkpoint checkpoint.json");
    let review = "validators describe change.json --checkpoint checkpoint.json";
    let description = get_text(&workspace.run_json(review)["description"]);
    assert!(description.contains(&format!("(\"v0\") to {second}")), "{description}");
    workspace.assert_failure(
        "validators sign change.json --checkpoint checkpoint.json --key v0/validator.key --output refused.approval",
        "only with its governance key",
    );
    assert!(!workspace.get_path("refused.approval").exists());
    let set = workspace.run_json(&assign_keys("first second adopted"));
    let keys = Vec::from_iter(set["validators"].as_array().unwrap().iter().map(|it| &it["governanceKey"]));
    assert_eq!(json!(keys), json!([second, adopted, null, null]));
    workspace.assert_failure(
        "validators sign change.json --checkpoint change.json --key first.key --output a",
        "cannot read",
    );

    network.operators.iter_mut().for_each(Operator::stop_node);
    network.start_nodes(0..VALIDATOR_COUNT);
    network.wait_for_readiness("ok");
    let workspace = &network.workspace;
    let remove_fee = |keys| sign_change(workspace, "parameters", "--fee 0", keys);
    workspace.assert_failure(&remove_fee("first adopted v2/validator"), "not a validator");
    assert_eq!(workspace.run_json(&remove_fee("second adopted v2/validator"))["fee"], "0");
    workspace.assert_failure(review, "the change is for epoch 2");
    network.send_payment();
}
