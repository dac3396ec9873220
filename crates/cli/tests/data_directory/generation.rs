//! Writes the fixture with real validator processes.

use std::fs;
use std::sync::Arc;

use jonquil_node::{Home, load_home, write_json_file};
use jonquil_storage::{FileSystemDisk, VoteLog};
use jonquil_types::Height;
use serde_json::Value;

use crate::support::{Workspace, wait_until};
use crate::{
    CURRENT_FIXTURE_NAME, EXPECTED_FILE_NAME, ExpectedContent, GENESIS_FILE_NAMES, create_homes,
    get_fixture_directory, read_index_tables, replace_directory, run_query, wait_for_height,
};

const STATE_QUERIES: [&str; 7] = [
    "query account 0",
    "query account 5",
    "query account 6",
    "query book 0",
    "query orders 0",
    "query history 5",
    "validators list",
];

fn remove_second_validator(workspace: &Workspace) {
    workspace.run_json("validators propose --remove validator-1 --output change.json");
    for index in 0..2 {
        workspace.run_json(&format!(
            "validators sign change.json --key net/validator-{index}/validator.key --output {index}.approval"
        ));
    }
    workspace.run_json("validators submit change.json 0.approval 1.approval");
}

fn get_height(answer: &Value) -> Height {
    Height(answer["height"].as_u64().unwrap())
}

#[test]
#[ignore = "rewrites the fixture, in about a minute"]
fn regenerate_fixture() {
    let (fixture, mut workspace) = (get_fixture_directory(CURRENT_FIXTURE_NAME), Workspace::new());
    let mut localnet = create_homes(&mut workspace);
    let (home, data) = (localnet.get_home(0), localnet.get_home(0).join("data"));
    localnet.start_all().unwrap();
    wait_for_height(&workspace, Height(1));
    let mut confirmations = vec![
        workspace.run_json("tx transfer --account 5 --to 6 --amount 70 --memo before-the-checkpoint"),
        workspace
            .run_json("tx place --account 0 --market 0 --order-id 1 --side sell --price 10 --quantity 5"),
    ];
    remove_second_validator(&workspace);
    localnet.kill_node(1).unwrap();
    let Home { config, genesis, .. } = load_home(&home).unwrap();
    let checkpoint_height = Height(config.storage.get_checkpoint_interval(genesis.block_interval).get());
    assert!(get_height(&workspace.run_json("query block")) < checkpoint_height, "the machine is too slow");
    wait_until("a checkpoint is complete", || {
        let mut paths =
            fs::read_dir(data.join("checkpoints")).into_iter().flatten().map(|it| it.unwrap().path());
        paths.any(|path| path.extension().unwrap() == "checkpoint")
    });

    // A restart seals the first segment.
    localnet.restart_node(0).unwrap();
    wait_for_height(&workspace, checkpoint_height);
    confirmations.extend([
        workspace.run_json("tx transfer --account 5 --to 6 --amount 4 --memo after-the-checkpoint"),
        workspace.run_json("tx place --account 6 --market 0 --order-id 1 --side buy --price 10 --quantity 2"),
    ]);
    let queries = confirmations.iter().map(|it| format!("query transaction {}", it["id"].as_str().unwrap()));
    let queries = queries.chain(STATE_QUERIES.map(String::from));
    let answers = queries.map(|query| (query.clone(), run_query(&workspace, &query))).collect();
    let min_height = get_height(confirmations.last().unwrap());
    // The index reaches the disk only every 2,000 blocks, and is used only if the block log has its last one.
    wait_for_height(&workspace, Height(1000));
    wait_for_height(&workspace, Height(2100));
    wait_until("the index is on the disk", || !read_index_tables(&data).is_empty());
    // A restart shortens the vote log. Between a commit and the next vote, it has no vote.
    wait_until("the vote log of the stopped node has a vote", || {
        localnet.restart_node(0).unwrap();
        wait_for_height(&workspace, Height(1));
        wait_for_height(&workspace, get_height(&workspace.run_json("query block")) + 5);
        localnet.kill_node(0).unwrap();
        let (_, content) = VoteLog::read_log(Arc::new(FileSystemDisk::new(&data))).unwrap();
        !content.into_signing_state().unwrap().votes.is_empty()
    });
    replace_directory(&data, &fixture.join("data"));
    for name in GENESIS_FILE_NAMES {
        fs::copy(home.join(name), fixture.join(name)).unwrap();
    }
    let expected = ExpectedContent { checkpoint_height, min_height, answers };
    write_json_file(&fixture.join(EXPECTED_FILE_NAME), &expected).unwrap();
}
