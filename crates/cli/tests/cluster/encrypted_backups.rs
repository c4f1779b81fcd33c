//! A backup under a key shows nothing without it, and restores as any other with it.

use std::fs;

use crate::backup::{files_named, new_cluster, new_directory, noise};
use crate::harness::{read_all, run};

#[tokio::test]
async fn an_encrypted_backup_shows_no_text_and_restores_only_with_one_of_its_keys() {
    let (parent, directory) = new_directory();
    let (old, new) = tokio::join!(new_cluster(1, 4), new_cluster(1, 4));
    let [first, second, wrong, both] =
        ["first", "second", "wrong", "both"].map(|it| parent.path().join(it));
    for file in [&first, &second, &wrong] {
        fs::write(file, run("cert backup-key").await.text()).unwrap();
    }
    fs::write(&both, [&first, &second].map(|it| fs::read(it).unwrap()).concat()).unwrap();
    let with = |command: &str, key: &std::path::Path| {
        format!("{command} {} --key-file {}", directory.display(), key.display())
    };
    let without = |command: &str| format!("{command} {}", directory.display());

    // Compression would leave these as they are.
    let (client, secret) = (old.client().await, noise(3000));
    old.run("max-age --prefix mergers/ 30days").await.text();
    client.append("room", "messages", secret.clone()).await.unwrap();
    old.run(&with("backup --slice 1/2", &both)).await.text();
    old.run(&without("backup --slice 2/2")).await.fails(1, "is encrypted");
    old.run(&with("backup --slice 2/2", &wrong)).await.fails(1, "another key");
    old.run(&with("backup --slice 2/2", &first)).await.fails(1, "more or fewer keys");
    old.run(&with("backup --slice 2/2", &both)).await.text();
    client.append("room", "messages", secret.clone()).await.unwrap();
    old.run(&without("backup --incremental")).await.fails(1, "is encrypted");
    let digest =
        old.run(&with("backup --incremental --json", &both)).await.json()["digest"].clone();
    for file in
        [directory.clone(), directory.join("increment-1")].iter().flat_map(|it| files_named(it, ""))
    {
        let bytes = if file.is_dir() { continue } else { fs::read(&file).unwrap() };
        let shows = |text: &[u8]| bytes.windows(text.len()).any(|it| it == text);
        assert!(!shows(&secret[100..116]) && !shows(b"mergers/"), "{file:?}");
    }

    new.run(&without("restore")).await.fails(1, "--key-file");
    new.run(&with("restore", &wrong)).await.fails(1, "another key");
    new.run(&with("restore", &parent.path().join("absent"))).await.fails(1, "absent");
    let restore = format!("restore --digest {}", digest.as_str().unwrap());
    new.run(&with(&restore, &second)).await.text();
    assert_eq!(read_all(&new.client().await, "room").await, read_all(&client, "room").await);
    let room = old.run(&with("restore --partition room --as copy --json", &first)).await.json();
    assert_eq!(room["records"], 2);

    let largest = files_named(&directory, "shard")
        .into_iter()
        .max_by_key(|it| it.metadata().unwrap().len())
        .unwrap();
    let mut bytes = fs::read(&largest).unwrap();
    *bytes.iter_mut().nth_back(100).unwrap() ^= 1;
    fs::write(&largest, bytes).unwrap();
    run(&with("restore --verify-only", &first)).await.fails(1, "cannot be decrypted");
}

#[tokio::test]
async fn a_key_takes_no_plain_backup_for_an_encrypted_one() {
    let ((parent, directory), cluster) = (new_directory(), new_cluster(1, 1).await);
    let key = parent.path().join("key");
    fs::write(&key, run("cert backup-key").await.text()).unwrap();
    cluster.run(&format!("backup {}", directory.display())).await.text();
    for command in ["backup --incremental", "restore --verify-only"] {
        let line = format!("{command} {} --key-file {}", directory.display(), key.display());
        cluster.run(&line).await.fails(1, "is not encrypted");
    }
}

#[tokio::test]
async fn an_increment_is_refused_unless_each_of_the_backups_keys_opens_it() {
    let ((parent, directory), cluster) = (new_directory(), new_cluster(1, 1).await);
    let [daily, spare, both] = ["daily", "spare", "both"].map(|it| parent.path().join(it));
    for file in [&daily, &spare] {
        fs::write(file, run("cert backup-key").await.text()).unwrap();
    }
    fs::write(&both, [&daily, &spare].map(|it| fs::read(it).unwrap()).concat()).unwrap();
    let with = |command: &str, key: &std::path::Path| {
        format!("{command} {} --key-file {}", directory.display(), key.display())
    };
    cluster.run(&with("backup", &both)).await.text();
    cluster.run("append room messages later").await.text();
    cluster.run(&with("backup --incremental", &daily)).await.fails(1, "more or fewer keys");
    let opened = run(&with("restore --verify-only", &spare)).await;
    assert!(opened.status == Some(0), "the spare key does not open it: {}", opened.stderr);
}

#[tokio::test]
async fn an_increment_copies_everything_if_an_earlier_manifests_header_is_damaged() {
    let ((parent, directory), cluster) = (new_directory(), new_cluster(1, 1).await);
    let key = parent.path().join("key");
    fs::write(&key, run("cert backup-key").await.text()).unwrap();
    let with = |command| format!("{command} {} --key-file {}", directory.display(), key.display());
    for _ in 0..2 {
        cluster.run(&with("backup --incremental")).await.text();
    }
    // It stays base64, so the header parses and its stanza is for no key.
    let mut bytes = fs::read(directory.join("manifest")).unwrap();
    bytes[100] = if bytes[100] == b'A' { b'B' } else { b'A' };
    fs::write(directory.join("manifest"), bytes).unwrap();
    run(&with("restore --verify-only")).await.fails(1, "another key");
    cluster.run(&with("backup --incremental")).await.text();
    run(&with("restore --verify-only")).await.text();
}
