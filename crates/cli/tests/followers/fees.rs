//! A chain with a fee, through a validator and through a follower.

use crate::cluster::Cluster;

#[test]
fn validators_and_followers_admit_only_what_a_payer_can_pay_for() {
    let mut cluster = Cluster::with_options(4, 1, "--fee 10 --deposit 0");
    cluster.localnet.start_all().unwrap();
    (0..5).for_each(|index| cluster.wait_for_phase(index, "active"));
    for index in [3, 4] {
        let output = cluster.workspace.run_command(&format!("keys generate {index}.key"));
        let address = String::from_utf8(output.stdout).unwrap();
        let build_command = |operation| format!("tx {operation} --key {index}.key --market 0 --order-id 1");
        let (place, cancel) =
            (build_command("place --side buy --price 5 --quantity 1"), build_command("cancel"));
        let assert_refusal = |command| {
            cluster
                .workspace
                .assert_failure(&cluster.add_endpoint(index, command), "less its pending transactions")
        };
        assert_refusal(&place);

        cluster.run_json(0, &format!("tx transfer --account 900 --to {} --amount 15", address.trim()));
        cluster.run_json(index, &place);
        // The order holds the whole balance, so its removal is prepaid.
        cluster.run_json(index, &cancel);
        assert_refusal(&cancel);
    }
}
