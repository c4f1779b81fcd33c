use flotilla_multiraft::Membership;
use flotilla_placement::NodeInfo;
use flotilla_types::Incarnation;

use super::discovery::remnant;
use super::*;
use crate::fixtures::map;

fn replica(&(node, last_term, last_index): &(u32, u64, u64)) -> Remnant {
    let founders = (1..=3).map(|node| (NodeId(node), Incarnation(0)));
    let membership = Membership::founding(founders).to_entry().into();
    let report =
        wire::ShardReport { serial: node, membership, last_term, last_index, ..Default::default() };
    remnant(NodeId(node), report).unwrap()
}

/// Judges shard 0 of three nodes. Each replica is its node, and the last term and index of its log.
fn judge(up: &[u32], lost: &[u32], replicas: &[(u32, u64, u64)]) -> Result<Recovery, RecoverError> {
    let survey =
        Survey { reports: up.iter().map(|&id| (NodeId(id), Default::default())).collect() };
    let lost = lost.iter().copied().map(NodeId).collect();
    let mut recovery = Recovery {
        dialer: Dialer::default(),
        map: map(1, 3),
        up: BTreeSet::new(),
        ballot: None,
        lost,
        machines: BTreeMap::new(),
        are_disks_gone: false,
        rescues: vec![],
        lenders: BTreeMap::new(),
        excused: vec![],
        unreadable: BTreeSet::new(),
        may_abandon_loans: false,
        has_gone_back: false,
        directory_version: None,
        must_leap: false,
        has_confirmed_silence: false,
        keeper: None,
        unsaved: Unsaved::new(),
        gaps: Gaps::default(),
        alone_for: None,
        promoted: BTreeSet::new(),
    };
    recovery.judge(ShardId(0), &Remains(replicas.iter().map(replica).collect()), &survey)?;
    Ok(recovery)
}

#[test]
fn a_shard_that_still_has_a_majority_is_left_to_elect() {
    let recovery = judge(&[1, 2], &[3], &[(1, 2, 9), (2, 2, 9)]).unwrap();
    assert!(recovery.rescues.is_empty());
}

#[test]
fn a_majority_that_could_resume_is_fenced_whole_before_its_survivor_is_chosen() {
    let mut recovery = judge(&[1, 2, 3], &[], &[]).unwrap();
    let all = [1, 2, 3].map(NodeId);
    let survey = Survey { reports: all.map(|node| (node, Default::default())).into() };
    let waits = |it| Remnant { rejoining: true, ..replica(&it) };
    let mut remains = Remains([(1, 2, 9), (2, 2, 9), (3, 2, 10)].map(waits).into());
    assert_eq!(recovery.reconsider(ShardId(0), remains.clone(), &survey, &[]).unwrap(), all);

    remains.0[0] = replica(&(1, 3, 30));
    remains.0[1..].iter_mut().for_each(|it| it.quarantined = true);
    assert_eq!(
        recovery.reconsider(ShardId(0), remains.clone(), &survey, &all).unwrap(),
        [NodeId(1)]
    );
    remains.0[0].quarantined = true;
    assert_eq!(recovery.reconsider(ShardId(0), remains, &survey, &all).unwrap(), []);
    let survivor = recovery.rescues.last().unwrap().survivor.unwrap();
    assert_eq!((survivor.node, survivor.quarantined), (NodeId(1), false));
}

#[test]
fn a_node_that_may_return_is_waited_for() {
    let refusal = judge(&[1], &[3], &[(1, 2, 9)]).unwrap_err();
    assert!(matches!(refusal, RecoverError::Waits(nodes) if nodes == [2]));
}

#[test]
fn no_survivor_is_chosen_while_a_node_without_a_vote_is_silent() {
    let mut recovery = judge(&[1, 2, 3], &[], &[]).unwrap();
    let mut delta = recovery.map.next_delta();
    delta.nodes = vec![NodeInfo { id: NodeId(4), ..recovery.map.nodes()[0].clone() }];
    delta.standbys = vec![(ShardId(0), Some(NodeId(4)))];
    recovery.map.apply(&delta).unwrap();
    recovery.lost = [2, 3].map(NodeId).into();
    let survey = Survey { reports: [(NodeId(1), Default::default())].into() };
    let remains = Remains(vec![replica(&(1, 2, 9))]);
    let refusal = recovery.reconsider(ShardId(0), remains, &survey, &[]).unwrap_err();
    assert!(matches!(refusal, RecoverError::Waits(nodes) if nodes == [4]));
}

#[test]
fn a_shard_is_in_the_new_epoch_once_its_leader_has_begun_it_or_all_its_nodes_know_of_it() {
    // Each node is its map's epoch, the shards that it leads, and those of them that are behind.
    let is_behind = |nodes: &[(u32, &[u32], &[u32])]| {
        let report = |&(epoch, led, older): &(u32, &[u32], &[u32])| {
            let (led, in_older_epoch) = (led.to_vec(), older.to_vec());
            wire::NodeReport { epoch, led, in_older_epoch, ..Default::default() }
        };
        let reports = (1..).map(NodeId).zip(nodes.iter().map(report)).collect();
        Survey { reports }.not_in_epoch(&map(1, 3), Epoch(1)).contains(&ShardId(0))
    };
    assert!(!is_behind(&[(1, &[0], &[]), (0, &[], &[])]));
    assert!(is_behind(&[(1, &[0], &[0]), (1, &[], &[]), (1, &[], &[])]));
    assert!(is_behind(&[(0, &[0], &[]), (1, &[], &[]), (1, &[], &[])]));
    assert!(!is_behind(&[(1, &[], &[]), (1, &[], &[]), (1, &[], &[])]));
    assert!(is_behind(&[(1, &[], &[]), (1, &[], &[])]));
}

#[test]
fn an_emptied_disk_counts_as_lost() {
    let [rescue] = judge(&[1, 2], &[3], &[(2, 2, 9)]).unwrap().rescues[..] else {
        panic!("one rescue")
    };
    assert_eq!((rescue.node, rescue.survivor.unwrap().last_index), (NodeId(2), 9));
    assert_eq!(judge(&[1, 2], &[3], &[]).unwrap().rescues[0].survivor, None);
}
