//! Only an admin chooses positions, or moves a shard's numbers.

use flotilla_client::{Client, Options};
use flotilla_types::{
    Condition, Error, Guard, Mutation, RESTORE_KEY, Record, RecordKind, RequestId, Restoring,
    WallTime, Write,
};
use tonic::Code;

use super::{Secured, code, patiently};
use crate::backup::new_directory;
use crate::harness::{PATIENCE, finish, flotilla};
use crate::restored_positions::check_map;

fn write(guards: Vec<Guard>, mutation: Mutation) -> Write {
    Write {
        id: RequestId::generate(),
        partition: "chat/1".into(),
        guards,
        mutations: [mutation].into(),
    }
}

#[tokio::test]
async fn a_writer_can_neither_choose_positions_nor_move_its_shards_numbers() {
    let secured = Secured::start().await;
    let (cluster, dialer) = (&secured.cluster, secured.token(&secured.writer));
    let options = Options { timeout: PATIENCE, dialer: dialer.clone(), ..Options::default() };
    let writer = Client::connect(&cluster.addrs(), options).await.unwrap();
    let first = writer.append("chat/1", "messages", "first").await.unwrap();
    let counter = first + (1 << 40);
    let record =
        Record { position: 1, time: WallTime(1), kind: RecordKind::Data, value: "forged".into() };
    for step in [
        Restoring::PassCounter { counter, random: 0 },
        Restoring::Begin { trimmed_before: 0, max_age: None, past_shards: "".into() },
        Restoring::Record(record),
    ] {
        let write = write(Vec::new(), Mutation::restore("messages", step));
        assert_eq!(writer.write(write.clone()).await.err(), Some(Error::Denied));
        // Two of these would forward it, under their own certificates.
        for node in cluster.nodes() {
            let reply = secured.stub(&dialer, node).batch_if(patiently(write.clone().into())).await;
            assert_eq!(code(reply), Code::PermissionDenied);
        }
    }
    // In format 6 the shard went past the fourth number of this.
    let claim = Mutation::Put { key: RESTORE_KEY, value: format!("1 0 0 {counter} 9").into() };
    writer
        .write(write(vec![Guard { key: RESTORE_KEY, condition: Condition::Absent }], claim))
        .await
        .unwrap();
    writer.delete("chat/1", RESTORE_KEY).await.unwrap();
    assert!(writer.append("chat/1", "messages", "second").await.unwrap() < counter);

    let (parent, directory) = new_directory();
    cluster.run(&format!("backup {}", directory.display())).await.text();
    let restore = async |flags: &str| {
        let (place, addr) = (directory.display(), cluster.addr(0));
        let mut command = flotilla(&format!(
            "restore {place} --partition chat/1 --as chat/2 --addr {addr} --timeout {PATIENCE:?}{flags}"
        ));
        command
            .env("FLOTILLA_TLS_CA", cluster.certs().join("ca.crt"))
            .env("FLOTILLA_TOKEN", &secured.writer);
        finish(command).await
    };
    restore("").await.fails(1, "needs the admin role");
    let file = parent.path().join("moved.jsonl");
    restore(&format!(" --new-positions {}", file.display())).await.text();
    check_map(&file, &writer, "chat/1", "chat/2").await;
}
