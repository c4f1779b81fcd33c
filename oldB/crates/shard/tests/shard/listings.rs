//! A page of a listing ends after bounded work.

use bytes::Bytes;
use flotilla_types::{Answer, Mutation, Query, Write};

use crate::replica::*;

#[test]
fn a_listing_does_bounded_work_for_a_page_amid_any_garbage_and_its_cursors_name_no_other_partition()
{
    let mut replica = Replica::in_memory();
    let mut write = |partition: String, mutations: Vec<Mutation>| {
        let blank = replica.new_write(replica.now, append(0));
        let write = Write { partition: partition.into(), mutations: mutations.into(), ..blank };
        replica.send(&write).unwrap();
    };
    for thousand in 0..100 {
        let names = || (0..1000).map(|it| format!("{thousand}-{it}"));
        write("mine/keys".into(), names().map(|it| put(it, 0)).collect());
        let logs =
            names().take(100).map(|it| Mutation::Append { log: it.into(), record: Bytes::new() });
        write("mine/logs".into(), logs.collect());
        names().for_each(|it| write(format!("theirs/{it}"), vec![append(0)]));
    }
    write("mine/keys".into(), vec![Mutation::DropPartition, put("z", 0)]);
    write("mine/logs".into(), vec![Mutation::DropPartition]);

    let pages = list_partitions(&replica.shard, &replica.view, &["mine/".into()], 0);
    assert_eq!(Vec::from_iter(pages.iter().flat_map(|(_, page)| &page.names)), ["mine/keys"]);
    let cursors = Vec::from_iter(pages.iter().filter_map(|(_, page)| page.next.as_ref()));
    let within =
        |name: &str| cursors.iter().filter(|it| it.get(5..14) == Some(name.as_bytes())).count();
    let bare = cursors.iter().filter(|it| it.len() == 4 && it[3] == 0).count();
    assert!(within("mine/keys") >= 1 && within("mine/logs") >= 2 && bare >= 1, "{cursors:?}");
    assert_eq!(within("mine/keys") + within("mine/logs") + bare, cursors.len(), "{cursors:?}");

    let logs = Query::ListLogs { partition: "mine/logs".into(), after: None, limit: 0 };
    let Answer::Names(page) = replica.read(logs) else { panic!() };
    assert!(page.names.is_empty() && page.next.is_some());
}
