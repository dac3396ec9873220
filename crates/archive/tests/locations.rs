//! `ObjectLocation` on directories, and on servers on loopback.

use std::fs;
use std::path::Path;

use bytes::Bytes;
use jonquil_archive::*;
use jonquil_types::ChainId;

const CONTENT: Bytes = Bytes::from_static(b"content");

fn open_location(address: &str, base_directory: &Path) -> std::io::Result<ObjectLocation> {
    ObjectLocation::new(address, base_directory, ChainId::default(), LocationRuntime::new()?)
}

#[test]
fn parent_directory_follows_a_symbolic_link() {
    let directory = tempfile::tempdir().unwrap();
    let [home, link, archive, lexical_archive] =
        ["volume/home", "link", "volume/archive", "archive"].map(|name| directory.path().join(name));
    [&home, &archive].into_iter().try_for_each(fs::create_dir_all).unwrap();
    std::os::unix::fs::symlink(&home, &link).unwrap();
    let location = open_location("../archive", &link).unwrap();
    location.write_object("object", CONTENT).unwrap();
    assert!(archive.join(format!("{}/object", ChainId::default())).exists() && !lexical_archive.exists());

    // The layout that earlier versions left.
    fs::rename(&archive, &lexical_archive).unwrap();
    fs::create_dir(&archive).unwrap();
    assert_eq!(location.read_object("object", None).unwrap(), CONTENT);
}
