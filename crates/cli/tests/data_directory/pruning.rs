//! `recover prune` with an archive. It uses a fixture, because no checkpoint needs blocks that are that old.

use std::fs;

use jonquil_node::{load_config, write_config};
use jonquil_types::read_json_file;

use crate::support::{Workspace, wait_until};
use crate::*;

#[test]
fn prune_deletes_only_blocks_that_the_archive_returns_intact() {
    let (mut workspace, fixture) = (Workspace::new(), get_fixture_directory("fixture"));
    let expected: ExpectedContent = read_json_file(&fixture.join(EXPECTED_FILE_NAME)).unwrap();
    let mut localnet = create_fixture_homes(&mut workspace, &fixture);
    let (home, archive) = (localnet.get_home(0), workspace.get_path("archive"));
    replace_directory(&fixture.join("data"), &home.join("data"));
    fs::create_dir(&archive).unwrap();
    let mut config = load_config(&home).unwrap();
    config.storage.archives = vec![archive.display().to_string()];
    config.storage.checkpoint_interval = 16.try_into().ok();
    write_config(&home, &config).unwrap();
    localnet.start_node(0).unwrap();
    (expected.min_height.0..=256).step_by(32).for_each(|height| wait_for_height(&workspace, Height(height)));
    wait_until("a bundle is recorded, and both checkpoints are far above the fixture", || {
        let list_numbers = |directory, extension: &str| -> Vec<u64> {
            let paths = list_files(&home.join(directory));
            paths.iter().filter_map(|path| path.to_str()?.strip_suffix(extension)?.parse().ok()).collect()
        };
        !list_numbers("data/archived", ".bundles").is_empty()
            && list_numbers("data/checkpoints", ".checkpoint").into_iter().min() > Some(200)
    });
    localnet.kill_node(0).unwrap();

    let prune_blocks = || {
        workspace.run_json("recover prune --home net/validator-0 --keep-blocks 0")["deletedSegmentCount"]
            .clone()
    };
    let data_paths = list_files(&archive).into_iter().filter(|path| path.extension().unwrap() == "data");
    let object_path = archive.join(data_paths.min().unwrap());
    let object = fs::read(&object_path).unwrap();
    fs::remove_file(&object_path).unwrap();
    assert_eq!(prune_blocks(), 0, "the object is missing");
    fs::write(&object_path, [&[!object[0]], &object[1..]].concat()).unwrap();
    assert_eq!(prune_blocks(), 0, "the object is damaged");
    fs::write(&object_path, object).unwrap();
    assert_eq!(prune_blocks(), 1);

    localnet.start_node(0).unwrap();
    wait_for_height(&workspace, expected.min_height);
    for (arguments, answer) in &expected.answers {
        wait_for_index(&workspace, arguments);
        assert_eq!(&run_query(&workspace, arguments), answer, "{arguments}");
    }
}

#[test]
fn prune_fails_without_room_for_the_blocks_until_the_next_checkpoint() {
    let (mut workspace, fixture) = (Workspace::new(), get_fixture_directory("fixture"));
    let home = create_fixture_homes(&mut workspace, &fixture).get_home(0);
    replace_directory(&fixture.join("data"), &home.join("data"));
    let command = "recover prune --home net/validator-0 --keep-blocks 0";
    workspace.run_json(command);
    let mut config = load_config(&home).unwrap();
    config.storage.checkpoint_interval = (1 << 50).try_into().ok();
    write_config(&home, &config).unwrap();
    workspace.assert_failure(command, "to reach its next checkpoint");
}
