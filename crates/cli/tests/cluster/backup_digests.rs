//! Backups that somebody has altered, with their checksums mended.

use std::fs;
use std::path::Path;

use flotilla_backup::{Chain, Place, Settings};
use flotilla_disk::{checked_contents, with_checksum};
use flotilla_types::Epoch;

use crate::backup::{files_named, new_cluster, new_directory, noise};
use crate::harness::{Cluster, read_all, run};

async fn back_up(cluster: &Cluster, directory: &Path, flags: &str) -> String {
    let line = format!("backup {} --incremental --json{flags}", directory.display());
    cluster.run(&line).await.json()["digest"].as_str().unwrap().into()
}

fn manifest(folder: &Path) -> Vec<u8> {
    checked_contents(&fs::read(folder.join("manifest")).unwrap()).unwrap().to_vec()
}

fn set_manifest(folder: &Path, contents: &[u8]) {
    fs::write(folder.join("manifest"), with_checksum(contents)).unwrap();
}

#[tokio::test]
async fn a_base_that_was_swapped_for_one_that_lacks_a_record_is_refused() {
    let (cluster, (parent, directory)) = (new_cluster(1, 1).await, new_directory());
    let (earlier, mut digests) = (parent.path().join("earlier"), Vec::new());
    for (record, place) in [("ordered", &earlier), ("paid", &directory), ("sent", &directory)] {
        cluster.run(&format!("append room messages {record}")).await.text();
        digests.push(back_up(&cluster, place, "").await);
    }
    let [of_another, of_base, digest] = &digests[..] else { panic!() };
    let verify = async |flags: &str| {
        run(&format!("restore {} --verify-only --json{flags}", directory.display())).await
    };
    assert_eq!(
        verify(&format!(" --digest {}", digest.to_uppercase())).await.json()["digest"],
        **digest
    );
    verify(&format!(" --digest {of_base} --increment 0")).await.json();
    for wrong in [of_another, of_base] {
        verify(&format!(" --digest {wrong}")).await.fails(1, "another digest");
    }
    verify(" --digest 1234").await.fails(2, "64 hexadecimal digits");

    // The forged manifest takes the id that the increment follows on from.
    let (file, mut forged) = (files_named(&earlier, "shard").remove(0), manifest(&earlier));
    fs::copy(&file, directory.join(file.file_name().unwrap())).unwrap();
    forged[..9].copy_from_slice(&manifest(&directory)[..9]);
    set_manifest(&directory, &forged);
    let is_refused = async |why| {
        for flags in ["", " --partition room"] {
            verify(&format!(" --digest {digest}{flags}")).await.fails(1, why);
        }
        let restore =
            format!("restore {} --partition room --as copy --digest {digest}", directory.display());
        cluster.run(&restore).await.fails(1, why);
    };
    is_refused("has been altered").await;
    // Its last 32 bytes are the digest of the shard's files. Without those, only the operator's digest tells.
    let increment = directory.join("increment-1");
    let last = manifest(&increment);
    set_manifest(&increment, &last[..last.len() - 32]);
    assert_eq!(verify(" --partition room").await.json()["records"], 2, "the forgery is not sound");
    is_refused("has no digest").await;
    assert_eq!(read_all(&cluster.client().await, "copy").await, []);

    // Nor may a later digest vouch for it.
    let backup = format!("backup {} --incremental --digest {digest}", directory.display());
    cluster.run(&backup).await.fails(1, "has no digest");
    set_manifest(&increment, &last);
    let next = back_up(&cluster, &directory, &format!(" --digest {digest}")).await;
    assert_eq!(verify(&format!(" --partition room --digest {next}")).await.json()["records"], 3);
}

#[tokio::test]
async fn the_last_slice_prints_a_digest_of_them_all() {
    let (cluster, (_parent, directory)) = (new_cluster(1, 4).await, new_directory());
    let (place, mut flags) = (directory.display(), String::new());
    for round in 0..2 {
        for room in 0..8 {
            cluster.run(&format!("append room-{room} messages {round}")).await.text();
        }
        let first =
            cluster.run(&format!("backup {place} --incremental --json --slice 1/2{flags}")).await;
        assert!(first.json()["digest"].is_null());
        flags = format!(
            " --digest {}",
            back_up(&cluster, &directory, &format!(" --slice 2/2{flags}")).await
        );
        run(&format!("restore {place} --verify-only{flags}")).await.text();
    }
    new_cluster(1, 4).await.run(&format!("restore {place}{flags}")).await.text();
}

#[tokio::test]
async fn nothing_of_a_file_that_is_swapped_once_it_has_been_verified_reaches_the_cluster() {
    let ((parent, directory), (old, new)) =
        (new_directory(), tokio::join!(new_cluster(1, 1), new_cluster(1, 1)));
    let (client, forgery, value) = (old.client().await, parent.path().join("forgery"), noise(1000));
    for (value, place) in [(b"forged".to_vec(), &forgery), (value.clone(), &directory)] {
        client.put("room", "key", value).await.unwrap();
        back_up(&old, place, "").await;
    }
    let chain = Chain::open(&Place::new(&directory).unwrap(), None).await.unwrap();
    let archive = chain.verify(flotilla_types::Slice::WHOLE, flotilla::BUILD, &drop).await.unwrap();

    let [file, forged] = [&directory, &forgery].map(|it| files_named(it, "shard").remove(0));
    let (real, mut forged) = (fs::read(&file).unwrap(), fs::read(forged).unwrap());
    forged.resize(real.len(), 0);
    fs::write(&file, forged).unwrap();
    let client =
        flotilla_client::Options { timeout: crate::harness::PATIENCE, ..Default::default() };
    let settings = Settings {
        addrs: &new.addrs(),
        client,
        bytes_per_s: u64::MAX,
        progress: &drop,
        warn: &drop,
    };
    assert!(flotilla_backup::restore(&archive, Epoch(0), &settings).await.is_err());

    // This run goes on from whatever the shard has taken.
    fs::write(&file, real).unwrap();
    new.run(&format!("restore {}", directory.display())).await.text();
    assert_eq!(new.client().await.get("room", "key").await.unwrap().unwrap().value, value);
}

/// The run that completed the next increment was stopped before it printed that one's digest.
#[tokio::test]
async fn a_run_with_an_earlier_digest_rests_on_nothing_that_it_does_not_cover() {
    let (cluster, (_parent, directory)) = (new_cluster(1, 1).await, new_directory());
    cluster.run("append room messages kept").await.text();
    let flags = format!(" --digest {}", back_up(&cluster, &directory, "").await);
    back_up(&cluster, &directory, &flags).await;
    let digest = back_up(&cluster, &directory, &flags).await;
    fs::remove_dir_all(directory.join("increment-1")).unwrap();
    let verify = format!("restore {} --verify-only --partition room", directory.display());
    assert_eq!(run(&format!("{verify} --digest {digest} --json")).await.json()["records"], 1);
    let unknown = format!("backup {} --incremental --digest {:064}", directory.display(), 0);
    cluster.run(&unknown).await.fails(1, "another digest");
}
