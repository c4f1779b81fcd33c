//! Acknowledgements and turns that a run would have to time to the millisecond.

use std::time::Duration;

use flotilla_placement::{ClusterMap, DEFAULT_NEIGHBOURS, Delta, NodeInfo, NodeState, found};
use flotilla_shard::{Command, Engine, MemEngine, RestoreStep, Shard, Slot};
use flotilla_types::{
    Answer, Awake, BatchNo, ClusterId, Epoch, Incarnation, LogRange, MaxAgeRule, Moment, Mutation,
    NodeId, Now, Query, RequestId, ShardId, Steady, Unpaused, WallTime, Write,
};

use super::replication::fast_path::Sent;
use super::serve::requests::MAX_UNAPPLIED;
use super::time::WallBounds;
use super::{Event, Outcome, Replica, Step};
use crate::format::frame::{LiveHeader, SnapshotHeader};
use crate::format::log_only::LogOnly;
use crate::format::message::{Ballot, Body, Message, RejoinMessage};
use crate::format::multi_append::{Address, Append};
use crate::format::run::{Entry, EntryKind, Run};
use crate::peers::Peers;
use crate::raft_types::entries::EntryId;
use crate::raft_types::numbers::{LogIndex, Term};
use crate::replica::env::Env;
use crate::replica::outbox::Outbox;
use crate::{
    Channel, Config, Host, Identity, Input, Membership, OneCore, Operation, Recovery, Report,
    Request, StopReason, Ticket,
};

pub fn empty_host() -> Host {
    let (me, view) =
        (Identity { node: NodeId(1), incarnation: Incarnation(0) }, MemEngine::default().view());
    let now = Now::unslewed(Moment(0), WallTime(0));
    let recovery = Recovery::begin(Config::default(), me, 0, view).unwrap();
    recovery.finish(BatchNo(0), now, &OneCore).unwrap()
}

pub fn three_voters() -> Membership {
    Membership::founding((1..=3).map(|node| (NodeId(node), Incarnation(0))))
}

/// Node 1 leads term 2, and has applied its log, which all hold. Then it syncs one entry more.
fn leader_of(membership: Membership, env: &Env) -> Replica {
    let out = &mut Outbox::default();
    let mut leader = Replica::found(ShardId(0), membership, Shard::new(Slot(0)), env, out);
    let hear_from_all = |leader: &mut Replica, body: Body| {
        for member in &leader.membership.members[1..] {
            let (from, to, body) = (member.id, leader.id, body.clone());
            leader.consensus.step(Message { from, to, term: Term(2), body });
        }
    };
    let start = leader.consensus.last();
    leader.consensus.campaign();
    for ballot in [Ballot::PreVote, Ballot::Election] {
        hear_from_all(&mut leader, Body::Voted { ballot, granted: true, commit: start });
    }
    leader.track_leadership(env, out);
    let index = leader.consensus.last().index;
    hear_from_all(&mut leader, Body::Appended { index, commit: start.index });
    leader.consensus.on_durable(leader.consensus.last());
    leader.apply_committed(env, out);
    assert!(leader.consensus.is_established_leader());
    leader.consensus.propose(EntryKind::Command, &[b""]);
    leader.consensus.on_durable(leader.consensus.last());
    leader
}

/// Whether the fast path commits the last entry when node 2 acknowledges its index in `term`.
fn commits(mut leader: Replica, term: Term, env: &Env) -> bool {
    let (follower, last_index) = (leader.membership.members[1].id, leader.consensus.last().index);
    let (leader_serial, follower_serial) = (leader.id.serial, follower.serial);
    let address = Address { shard: ShardId(0), leader_serial, follower_serial, term };
    let step = Step::Acknowledged(follower.node, Sent { address, last_index, commit: LogIndex(1) });
    let _: Outcome = leader.step(step, env, &mut Outbox::default());
    leader.consensus.commit() == last_index
}

/// It was for whatever entry had that index then.
#[test]
fn an_acknowledgement_from_an_earlier_term_commits_nothing() {
    let host = empty_host();
    let env = &host.supervisor.env();
    let commits = |term| commits(leader_of(three_voters(), env), term, env);
    assert_eq!([Term(1), Term(2)].map(commits), [false, true]);
}

#[test]
fn an_outgoing_voter_and_the_leader_are_no_majority_of_a_joint_group() {
    let (host, grown) = (empty_host(), three_voters().with_learner(NodeId(4), Incarnation(0)));
    let joint = grown.entering_joint(Some(grown.members[3].id), Some(grown.members[1].id));
    assert!(!commits(leader_of(joint, &host.supervisor.env()), Term(2), &host.supervisor.env()));
}

/// The leader may have committed what follows it, on the strength of this follower's acknowledgement.
#[test]
fn a_follower_does_not_cut_its_log_to_fit_a_late_append() {
    let (host, out) = (empty_host(), &mut Outbox::default());
    let (env, shard, term) = (&host.supervisor.env(), ShardId(0), Term(2));
    let mut follower = Replica::found(shard, three_voters(), Shard::new(Slot(0)), env, out);
    let [to, from] = [0, 1].map(|member| follower.membership.members[member].id);
    let (commit, replicated, start) = (LogIndex::FIRST, LogIndex::ZERO, follower.consensus.last());
    follower.consensus.step(Message { from, to, term, body: Body::Ping { commit, replicated } });
    follower.record_changes(env, out);

    let address = Address { shard, leader_serial: from.serial, follower_serial: to.serial, term };
    let run = Run::from_iter([Entry { term, kind: EntryKind::Command, data: &[] }]);
    let accept = |previous| {
        let append = Append {
            address,
            previous,
            commit,
            replicated,
            marked: false,
            entries: run.as_slice(),
        };
        follower.accept(from.node, &append, Channel::Bulk, env, out)
    };
    assert_eq!(
        [start, EntryId { term, index: LogIndex(2) }, start].map(accept),
        [true, true, false]
    );
    assert_eq!(follower.consensus.last().index, LogIndex(3));
}

/// A log that ends in a later term may have replaced the end of ours.
#[test]
fn a_vote_is_acknowledged_only_as_far_as_the_candidate_must_hold_our_log() {
    let (host, far) = (empty_host(), NodeId(2));
    let peers = distant(far);
    let env = &Env { peers: &peers, ..host.supervisor.env() };
    let acknowledged = |(term, index)| {
        let out = &mut Outbox::default();
        let mut voter = Replica::found(ShardId(0), three_voters(), Shard::new(Slot(0)), env, out);
        let [to, from] = [0, 1].map(|member| voter.membership.members[member].id);
        let (commit, last) =
            (voter.consensus.last(), EntryId { term: Term(term), index: LogIndex(index) });
        let body = Body::Vote { ballot: Ballot::Election, last, commit };
        voter.handle(
            Event::Message(Message { from, to, term: Term(3), body }, Channel::Live),
            env,
            out,
        );
        (0..=5).map(LogIndex).find(|&index| {
            let (body, mut expected) = (Body::Appended { index, commit: commit.index }, Vec::new());
            voter.group().message(from, body).encode(ShardId(0), None, &mut expected);
            out.messages
                .get(&far)
                .is_some_and(|it| it.now.ends_with(&expected) || it.after_sync.ends_with(&expected))
        })
    };
    let ours = Some(LogIndex::FIRST);
    assert_eq!([(1, 1), (1, 5), (2, 1), (2, 5)].map(acknowledged), [ours, ours, None, None]);
}

#[test]
fn a_distant_leader_that_is_heard_again_during_the_pre_vote_is_kept() {
    let (host, [far, other], out) = (empty_host(), [2, 3].map(NodeId), &mut Outbox::default());
    let (config, heartbeat) =
        (Config::default(), LiveHeader { hears_you: true, ..Default::default() });
    let mut peers = distant(far);
    let env = &Env { peers: &peers, ..host.supervisor.env() };
    let mut follower = Replica::found(ShardId(0), three_voters(), Shard::new(Slot(0)), env, out);
    let [to, from] = [0, 1].map(|member| follower.membership.members[member].id);
    let body = Body::Ping { commit: LogIndex::FIRST, replicated: LogIndex::ZERO };
    let ping = Message { from, to, term: Term(2), body };
    follower.handle(Event::Message(ping, Channel::Live), env, out);
    peers.on_heartbeat(far, &heartbeat, Moment(0), Awake(0));
    peers.on_link_up(other, Incarnation(0), Awake(0));

    let later = Awake(0) + config.suspect_after;
    let leader_once_heard = |node| {
        peers.on_heartbeat(node, &heartbeat, Moment(later.0), later);
        peers.suspect(later, config.suspect_after, &[far, other]);
        assert!(peers.up(far).is_some());
        follower.advance(&Env { peers: &peers, ..host.supervisor.env() }, out);
        follower.consensus.leader()
    };
    assert_eq!([other, far].map(leader_once_heard), [None, Some(from)]);
}

#[test]
fn a_new_link_keeps_the_silences_of_the_last_and_adds_the_time_between_them() {
    let (peer, config, at) = (NodeId(2), Config::default(), |ms: u64| Awake(1000 * ms));
    let unpaused = |ms: u64| Unpaused(1000 * ms);
    let mut peers = Peers::default();
    peers.on_link_up(peer, Incarnation(0), at(0));
    for ms in [0, 400] {
        peers.end_silence(peer, at(ms), unpaused(ms), &config);
        peers.on_heartbeat(
            peer,
            &LiveHeader { hears_you: true, ..Default::default() },
            Moment(1000 * ms),
            at(ms),
        );
    }
    peers.on_link_down(peer);
    peers.end_silence(peer, at(900), unpaused(900), &config);
    peers.on_link_up(peer, Incarnation(0), at(900));
    assert_eq!(
        Vec::from_iter(peers.silences(peer, unpaused(0))),
        [unpaused(400)..unpaused(900), unpaused(0)..unpaused(400)]
    );
}

fn distant(far: NodeId) -> Peers {
    let mut peers = Peers::default();
    peers.on_link_up(far, Incarnation(0), Awake(0));
    peers.on_heartbeat(
        far,
        &LiveHeader { hears_you: true, ..Default::default() },
        Moment(0),
        Awake(0),
    );
    peers.judge_progress(Awake(0) + Config::default().suspect_after, &Config::default());
    peers
}

/// Node 2 may lead by now, with other entries than it had when it asked. It would commit those.
#[test]
fn an_old_request_for_a_vote_is_not_acknowledged_because_another_was_just_granted() {
    let (host, far) = (empty_host(), NodeId(2));
    let peers = distant(far);
    let env = &Env { peers: &peers, ..host.supervisor.env() };
    let is_acknowledged = |term| {
        let out = &mut Outbox::default();
        let mut voter = Replica::found(ShardId(0), three_voters(), Shard::new(Slot(0)), env, out);
        let [to, old, new] = [0, 1, 2].map(|member| voter.membership.members[member].id);
        let last = voter.consensus.last();
        let mut hear = |voter: &mut Replica, from, term, ballot| {
            let body = Body::Vote { ballot, last, commit: last };
            let message = Message { from, to, term, body };
            voter.handle(Event::Message(message, Channel::Live), env, out);
        };
        // It has learned of term 4, but not who leads it.
        voter.consensus.enter_term_without_vote(Term(4));
        hear(&mut voter, new, Term(5), Ballot::PreVote);
        hear(&mut voter, old, term, Ballot::Election);
        let mut expected = Vec::new();
        let body = Body::Appended { index: last.index, commit: last.index };
        voter.group().message(old, body).encode(ShardId(0), None, &mut expected);
        out.messages
            .get(&far)
            .is_some_and(|it| it.now.ends_with(&expected) || it.after_sync.ends_with(&expected))
    };
    assert_eq!([Term(2), Term(5)].map(is_acknowledged), [false, true]);
}

/// Whether a replica that has yet to be confirmed by its peers answers its leader's `question` with `answer`.
fn unconfirmed_replica_answers(question: Body, answer: Body) -> bool {
    let (host, out) = (empty_host(), &mut Outbox::default());
    let env = &host.supervisor.env();
    let mut it = Replica::found(ShardId(0), three_voters(), Shard::new(Slot(0)), env, out);
    it.rejoin_strictly(0);
    let [to, from] = [0, 1].map(|member| it.membership.members[member].id);
    let message = Message { from, to, term: Term::FIRST, body: question };
    it.handle(Event::Message(message, Channel::Live), env, out);
    let mut expected = Vec::new();
    it.group().message(from, answer).encode(ShardId(0), None, &mut expected);
    out.messages.get(&from.node).is_some_and(|it| it.now == expected || it.after_sync == expected)
}

/// Its leader steps down once it misses the third voter, so a run seldom gets to ask.
#[test]
fn an_unconfirmed_replica_confirms_no_read() {
    assert!(!unconfirmed_replica_answers(
        Body::ReadIndex { round: 1 },
        Body::ReadIndexReply { round: 1 }
    ));
}

/// The leader may have removed, since it reported, a voter that the replica waits for.
#[test]
fn an_unconfirmed_replica_asks_its_leader_again_at_each_ping() {
    let ping = Body::Ping { commit: LogIndex::FIRST, replicated: LogIndex::ZERO };
    assert!(unconfirmed_replica_answers(ping, Body::Rejoin(RejoinMessage::Enquire { round: 0 })));
}

/// The entries past it may have been acknowledged. A damaged replica takes such a snapshot all the same.
#[test]
fn a_snapshot_that_the_log_has_overtaken_does_not_shorten_it() {
    let (host, shard, out) = (empty_host(), ShardId(0), &mut Outbox::default());
    let (env, membership, term) = (&host.supervisor.env(), three_voters(), Term(2));
    let mut follower = Replica::found(shard, membership.clone(), Shard::new(Slot(0)), env, out);
    let [to, from] = [0, 1].map(|member| membership.members[member].id);
    let entry = Entry { term, kind: EntryKind::Command, data: &[] };
    let (previous, entries) = (follower.consensus.last(), std::iter::repeat_n(entry, 4).collect());
    let body =
        Body::Append { previous, commit: previous.index, replicated: LogIndex::ZERO, entries };
    follower.consensus.step(Message { from, to, term, body });

    let applied = EntryId { term, index: LogIndex(3) };
    let header = SnapshotHeader {
        shard,
        from,
        to,
        term,
        applied,
        membership,
        seals: 0,
        caught_up: Default::default(),
    };
    assert!(!follower.is_superseded_by(&header));
    let refilled = Replica::from_snapshot(&header, Shard::new(Slot(1)), Some(&follower), env, out);
    assert_eq!(refilled.consensus.last(), EntryId { term, index: LogIndex(5) });
}

fn map_with_long_ages() -> ClusterMap {
    let (incarnation, state) = (Incarnation(0), NodeState::Active);
    let seat =
        |id| NodeInfo { id: NodeId(id), addr: id.to_string(), rack: "".into(), incarnation, state };
    let mut map = found(ClusterId(1), [1, 2, 3].map(seat).into(), 1, DEFAULT_NEIGHBOURS).unwrap();
    let max_age = Duration::from_secs(60);
    let rules = vec![MaxAgeRule { prefix: vec![0; 1000].into(), log: None, max_age }];
    map.apply(&Delta { max_ages: Some(rules), ..map.next_delta() }).unwrap();
    map
}

/// On a node with many leaders.
fn env_at<'a>(seconds: u64, host: &'a Host, map: &'a ClusterMap) -> Env<'a> {
    let now = Moment(0) + Duration::from_secs(seconds);
    let mut env = Env { map: Some(map), ..host.supervisor.env() };
    (env.facts.now, env.facts.unpaused, env.facts.even_share) = (now, Unpaused(now.0), 40_000.0);
    env
}

fn apply_all(leader: &mut Replica, env: &Env) {
    let (from, to, last) = (leader.membership.members[1].id, leader.id, leader.consensus.last());
    let body = Body::Appended { index: last.index, commit: leader.consensus.commit() };
    leader.consensus.step(Message { from, to, term: Term(2), body });
    leader.consensus.on_durable(last);
    leader.apply_committed(env, &mut Outbox::default());
}

/// Returns the shard's time after it, in milliseconds.
fn tick(leader: &mut Replica, env: &Env) -> u64 {
    let wall = WallBounds::of(leader.group(), env);
    leader.as_leader(|it, lead| it.chores(lead).propose([Command::tick()], wall, env));
    apply_all(leader, env);
    leader.state.time().0
}

/// The milliseconds that its log counts against the rules that `map`'s replace.
fn counted_by_old_rules(leader: &Replica, map: &ClusterMap) -> u32 {
    let (list, entries) = (map.max_ages(), leader.consensus.entries());
    let ends = [Command::stop_max_ages(list.version), Command::set_max_ages(list)];
    let mut counted = 0;
    for entry in entries.from(entries.first_cached()).iter().filter(|it| it.data.len() > 4) {
        counted += u32::from_le_bytes(entry.data[1..5].try_into().unwrap());
        if ends.iter().any(|end| end.repeats(entry.data)) {
            break;
        }
    }
    counted
}

#[test]
fn a_shards_time_does_not_gain_while_the_clock_is_slewed_forward() {
    let mut host = empty_host();
    let mut leader = leader_of(three_voters(), &host.supervisor.env());
    leader.uncounted.resume(&host.supervisor.env());
    for real_ms in (0..=48_000).step_by(120) {
        let (steady, slewed_ms) = (Steady(1000 * real_ms), real_ms + real_ms / 12);
        let now = Now { moment: Moment(1000 * slewed_ms), steady, wall: WallTime(slewed_ms) };
        host.handle(now, Input::LinkDown { peer: NodeId(4) });
    }
    assert_eq!(tick(&mut leader, &host.supervisor.env()), 48_000);
}

#[test]
fn a_turn_takes_few_long_lists_of_ages_and_the_wait_of_the_rest_ages_nothing() {
    let (host, map, out) = (empty_host(), map_with_long_ages(), &mut Outbox::default());
    let at = |seconds| env_at(seconds, &host, &map);
    let mut leaders = [(); 20].map(|()| leader_of(three_voters(), &host.supervisor.env()));
    let mut turn = |leaders: &mut [Replica], seconds| {
        out.spent.list_bytes = 0;
        for leader in &mut *leaders {
            leader.uncounted.resume(&at(0));
            leader.as_leader(|it, lead| it.chores(lead).follow_max_ages(&at(seconds), out));
            apply_all(leader, &at(seconds));
        }
        leaders.iter().filter(|it| it.state.max_ages() == map.max_ages()).count()
    };
    assert_eq!([0, 5].map(|seconds| turn(&mut leaders, seconds)), [0, 17]);

    let [.., idle, busy] = &mut leaders;
    let (ticket, operation) = (Ticket { caller: 0, tag: 0 }, Operation::Write(Command::tick()));
    let write = Request { ticket, shard: ShardId(0), deadline: Moment::NEVER, operation };
    busy.record_changes(&at(50), &mut Outbox::default());
    let outcome = busy.propose_fast([write].into_iter(), &at(50), &mut Outbox::default(), |_| {});
    assert!(matches!(outcome, Outcome::Ordinary(_)), "the fast path would count the wait");
    assert_eq!([50, 70].map(|seconds| tick(busy, &at(seconds))), [50_000, 70_000]);
    assert_eq!(counted_by_old_rules(busy, &map), 5000);

    assert_eq!(turn(std::slice::from_mut(idle), 100), 1);
    assert_eq!([idle.state.time().0, tick(idle, &at(101))], [100_000, 101_000]);
    assert_eq!(counted_by_old_rules(idle, &map), 5000);
}

#[test]
fn a_record_under_an_unchanged_rule_is_late_only_until_a_queued_list_of_ages_is_taken() {
    let mut map = map_with_long_ages();
    let (host, out, old) = (empty_host(), &mut Outbox::default(), map.max_ages().clone());
    let rule = old.rules[0].clone();
    let rules = vec![rule.clone(), MaxAgeRule { prefix: "other".into(), ..rule.clone() }];
    map.apply(&Delta { max_ages: Some(rules), ..map.next_delta() }).unwrap();
    let at = |seconds| env_at(seconds, &host, &map);
    let mut leader = leader_of(three_voters(), &host.supervisor.env());
    leader.uncounted.resume(&at(0));
    let mutations = [Mutation::Append { log: "log".into(), record: "".into() }].into();
    let append = Write { id: RequestId::NONE, partition: rule.prefix, guards: vec![], mutations };
    let commands = [Command::set_max_ages(&old), Command::write(&append)];
    let wall = WallBounds::of(leader.group(), &at(0));
    leader.as_leader(|it, lead| it.chores(lead).propose(commands, wall, &at(0)));
    apply_all(&mut leader, &at(0));

    out.spent.list_bytes = usize::MAX;
    for seconds in [0, 5] {
        leader.as_leader(|it, lead| it.chores(lead).follow_max_ages(&at(seconds), out));
    }
    tick(&mut leader, &at(100));
    let (partition, range) = (append.partition, LogRange::LATEST);
    let query = Query::Read { partition, log: "log".into(), range, limit: 1 };
    let is_there = |leader: &mut Replica| {
        let answer = match leader.state.read(query.clone(), at(100).view).unwrap() {
            flotilla_shard::Read::Ready(answer) => answer,
            flotilla_shard::Read::Deferred(lookup) => lookup.run().unwrap(),
        };
        let Answer::Log(page) = answer else { panic!("{answer:?}") };
        !page.records.is_empty()
    };
    assert!(is_there(&mut leader), "the list might have raised its age");

    out.spent.list_bytes = 0;
    leader.as_leader(|it, lead| it.chores(lead).follow_max_ages(&at(100), out));
    apply_all(&mut leader, &at(100));
    assert!(!is_there(&mut leader), "the record has outlived its age");
}

#[test]
fn a_write_in_the_queue_is_answered_and_an_age_that_is_being_raised_expires_nothing() {
    let mut map = map_with_long_ages();
    let (host, out, old) = (empty_host(), &mut Outbox::default(), map.max_ages().clone());
    let raised = vec![MaxAgeRule { max_age: Duration::from_secs(3600), ..old.rules[0].clone() }];
    map.apply(&Delta { max_ages: Some(raised), ..map.next_delta() }).unwrap();
    let at = |seconds| env_at(seconds, &host, &map);
    let mut leader = leader_of(three_voters(), &host.supervisor.env());
    leader.uncounted.resume(&at(0));
    let (wall, set) = (WallBounds::of(leader.group(), &at(0)), Command::set_max_ages(&old));
    leader.as_leader(|it, lead| it.chores(lead).propose([set], wall, &at(0)));
    apply_all(&mut leader, &at(0));
    let mut follow = |leader: &mut Replica, seconds, spent| {
        out.spent.list_bytes = spent;
        leader.as_leader(|it, lead| it.chores(lead).follow_max_ages(&at(seconds), out));
        apply_all(leader, &at(seconds));
    };
    [0, 5].into_iter().for_each(|seconds| follow(&mut leader, seconds, usize::MAX));

    let (ticket, operation) = (Ticket { caller: 0, tag: 0 }, Operation::Write(Command::tick()));
    let write = Request { ticket, shard: ShardId(0), deadline: Moment::NEVER, operation };
    leader.waiting.push(write, at(70).now, &mut Outbox::default());
    leader.as_leader(|it, lead| it.propose_waiting(lead, &at(70), &mut Outbox::default()));
    let proposal = leader.role.leader().unwrap().proposals.unanswered()[0].index;
    assert_eq!(proposal, leader.consensus.last().index);

    follow(&mut leader, 80, usize::MAX);
    follow(&mut leader, 100, 0);
    assert_eq!((leader.state.max_ages(), leader.state.time().0), (map.max_ages(), 100_000));
    // A rule that had expired anything would be kept.
    assert_eq!(leader.state.max_age_history().bytes_with(&Default::default(), |_| true), 0);
}

#[test]
fn a_key_expires_on_time_while_a_list_of_ages_is_queued() {
    let (host, map, out) = (empty_host(), map_with_long_ages(), &mut Outbox::default());
    let at = |seconds| env_at(seconds, &host, &map);
    let mut leader = leader_of(three_voters(), &host.supervisor.env());
    leader.uncounted.resume(&at(0));
    let ttl = Duration::from_secs(30);
    let mutations = [Mutation::PutWithTtl { key: "key".into(), value: "".into(), ttl }].into();
    let put = Write { id: RequestId::NONE, partition: "room".into(), guards: vec![], mutations };
    let wall = WallBounds::of(leader.group(), &at(0));
    leader.as_leader(|it, lead| it.chores(lead).propose([Command::write(&put)], wall, &at(0)));
    apply_all(&mut leader, &at(0));
    assert!(leader.state.count_interval().is_some(), "the key was not put");

    // Other shards have had each turn's share.
    out.spent.list_bytes = usize::MAX;
    for seconds in [0, 5] {
        leader.as_leader(|it, lead| it.chores(lead).follow_max_ages(&at(seconds), out));
    }
    tick(&mut leader, &at(60));
    assert!(leader.state.count_interval().is_none(), "the key has outlived its TTL");
}

#[test]
fn a_new_leader_does_not_count_the_time_for_which_a_list_of_ages_may_have_been_queued() {
    let (host, map) = (empty_host(), map_with_long_ages());
    let counted = |env: &Env| {
        let mut leader = leader_of(three_voters(), &host.supervisor.env());
        leader.uncounted.resume(&host.supervisor.env());
        leader.as_leader(|it, lead| it.chores(lead).inherit_time(env));
        tick(&mut leader, env)
    };
    let env = env_at(100, &host, &map);
    assert_eq!([counted(&env), counted(&Env { map: None, ..env })], [0, 100_000]);
}

/// Or each change of leader in a long queue would give the old age up to 5 s more.
#[test]
fn a_new_leader_does_not_count_its_own_wait_to_propose_a_list_of_ages() {
    let (host, map) = (empty_host(), map_with_long_ages());
    let at = |seconds| env_at(seconds, &host, &map);
    let mut leader = leader_of(three_voters(), &host.supervisor.env());
    leader.uncounted.resume(&at(0));
    leader.as_leader(|it, lead| it.chores(lead).inherit_time(&at(100)));
    for seconds in [100, 105] {
        leader.as_leader(|it, lead| {
            it.chores(lead).follow_max_ages(&at(seconds), &mut Outbox::default())
        });
    }
    apply_all(&mut leader, &at(105));
    assert_eq!(leader.state.max_ages(), map.max_ages());
    assert_eq!([leader.state.time().0, tick(&mut leader, &at(106))], [5000, 6000]);
    assert_eq!(counted_by_old_rules(&leader, &map), 0);
}

/// Or a raise would be acknowledged, and a leader that had missed it would then give the shard the old age.
#[test]
fn a_shard_that_is_being_restored_is_not_said_to_go_by_the_latest_ages() {
    let (host, map) = (empty_host(), map_with_long_ages());
    let (env, mut leader) =
        (&env_at(0, &host, &map), leader_of(three_voters(), &host.supervisor.env()));
    let is_behind_after = |command| {
        let (wall, mut report) = (WallBounds::of(leader.group(), env), Report::default());
        leader.as_leader(|it, lead| it.chores(lead).propose([command], wall, env));
        apply_all(&mut leader, env);
        leader.add_to_report(env, &mut report);
        !report.stale_max_ages.is_empty()
    };
    let list = Command::set_max_ages(map.max_ages());
    let [claim, finish] = [RestoreStep::Claim(Epoch(0)), RestoreStep::Finish { chunks: 0 }]
        .map(|step| Command::restore(1, step));
    let commands = [list.clone(), claim, finish, list];
    assert_eq!(commands.map(is_behind_after), [false, true, true, false]);
}

#[test]
fn a_rescued_replica_takes_the_rules_of_the_recovery_before_any_time_passes() {
    let (host, mut map, out) = (empty_host(), map_with_long_ages(), &mut Outbox::default());
    let (mut survivor, env) =
        (leader_of(three_voters(), &host.supervisor.env()), &host.supervisor.env());
    let (list, wall) =
        (Command::set_max_ages(map.max_ages()), WallBounds::of(survivor.group(), env));
    survivor.as_leader(|it, lead| it.chores(lead).propose([list], wall, env));
    apply_all(&mut survivor, env);

    map.leap(100, Default::default());
    let env = &env_at(100, &host, &map);
    survivor.rescue(crate::HighWater { term: 2, serial: 3, committed: (0, 0) }, env, out);
    survivor.consensus.on_durable(survivor.consensus.last());
    survivor.apply_committed(env, out);
    assert_eq!((survivor.state.max_ages(), survivor.state.time().0), (map.max_ages(), 0));
}

/// That commit may be the end of a joint step, after which it no longer needs the one that refuses.
#[test]
fn a_refusal_from_an_earlier_term_still_says_what_is_committed() {
    let (host, out) = (empty_host(), &mut Outbox::default());
    let env = &host.supervisor.env();
    let mut voter = Replica::found(ShardId(0), three_voters(), Shard::new(Slot(0)), env, out);
    let [to, leader, other] = [0, 1, 2].map(|member| voter.membership.members[member].id);
    let (previous, term) = (voter.consensus.last(), Term(2));
    let entries = [Entry { term, kind: EntryKind::Command, data: &[] }].into_iter().collect();
    let (commit, replicated) = (previous.index, LogIndex::ZERO);
    let body = Body::Append { previous, commit, replicated, entries };
    voter.consensus.step(Message { from: leader, to, term, body });
    voter.consensus.enter_term_without_vote(Term(3));
    voter.consensus.campaign();

    let commit = voter.consensus.last();
    let body = Body::Voted { ballot: Ballot::PreVote, granted: false, commit };
    voter.handle(Event::Message(Message { from: other, to, term, body }, Channel::Live), env, out);
    assert_eq!(voter.consensus.commit(), previous.index.next());
}

/// It answers each append that it is absent, so the two would keep every such exchange going.
#[test]
fn a_log_only_leader_does_not_keep_asking_a_follower_that_is_absent() {
    let (host, gone, out) = (empty_host(), NodeId(2), &mut Outbox::default());
    let peers = distant(gone);
    let env = &Env { peers: &peers, ..host.supervisor.env() };
    let mut it = Replica::found(ShardId(0), three_voters(), Shard::new(Slot(0)), env, out);
    let [to, from] = [0, 1].map(|member| it.membership.members[member].id);
    let (base, message) = (it.consensus.last(), |body| Message { from, to, term: Term(2), body });
    it.stop_as(LogOnly::new(StopReason::Damaged, base, Slot(0)), vec![]);
    it.consensus.campaign();
    for ballot in [Ballot::PreVote, Ballot::Election] {
        it.consensus.step(message(Body::Voted { ballot, granted: true, commit: base }));
    }
    it.track_leadership(env, out);
    it.consensus.step(message(Body::Pong { commit: base.index }));
    assert!(it.role.leads() && it.consensus.follower(from).commit == base.index);

    let is_asked = |_| {
        let out = &mut Outbox::default();
        it.handle(Event::Message(message(Body::Absent), Channel::Live), env, out);
        out.messages.contains_key(&gone)
    };
    assert_eq!([1, 2, 3].map(is_asked)[1..], [false, false]);
}

/// Gives a leader so many puts in one firing. Returns the entries in each append, and how many of
/// the puts are left to the ordinary path. Node 3 is down, so each append calls for a visit too.
fn propose_puts(count: usize, value_bytes: usize) -> (Vec<usize>, usize) {
    let (host, peers, out) = (empty_host(), distant(NodeId(2)), &mut Outbox::default());
    let env = &Env { peers: &peers, ..host.supervisor.env() };
    let mut leader = leader_of(three_voters(), env);
    apply_all(&mut leader, env);
    leader.record_changes(env, out);
    let put = Mutation::Put { key: "key".into(), value: vec![7; value_bytes].into() };
    let (id, partition, mutations) = (RequestId::NONE, "room".into(), [put].into());
    let write = Write { id, partition, guards: Vec::new(), mutations };
    let mut requests = (0..count).map(|tag| Request {
        ticket: Ticket { caller: 0, tag: tag as u64 },
        shard: ShardId(0),
        deadline: Moment::NEVER,
        operation: Operation::Write(Command::write(&write)),
    });
    let (mut appends, mut ordinary) = (Vec::new(), 0);
    while requests.len() > 0 {
        let outcome =
            leader.propose_fast(&mut requests, env, out, |it| appends.push(it.entries.len()));
        assert!(!matches!(outcome, Outcome::Done), "node 3 has been sent nothing");
        ordinary += usize::from(matches!(outcome, Outcome::Ordinary(_)));
    }
    (appends, ordinary)
}

#[test]
fn writes_that_overflow_a_shards_backlog_within_one_firing_go_to_the_ordinary_path() {
    let most = MAX_UNAPPLIED as usize;
    assert_eq!(propose_puts(most + 9, 1), (vec![most], 9));
}

#[test]
fn an_append_ends_with_the_write_that_takes_it_past_a_chunk() {
    assert_eq!(propose_puts(7, Config::default().chunk_bytes() / 3), (vec![3, 3, 1], 0));
}

#[test]
fn a_backlog_of_old_ids_is_searched_only_so_long_in_one_turn() {
    let (host, peers, out) = (empty_host(), distant(NodeId(2)), &mut Outbox::default());
    let mut facts = host.supervisor.env().facts;
    facts.wall = WallTime(1000);
    let mut leader = leader_of(three_voters(), &host.supervisor.env());
    apply_all(&mut leader, &host.supervisor.env());
    leader.record_changes(&host.supervisor.env(), out);
    let put = Mutation::Put { key: "key".into(), value: "".into() };
    for tag in 1..=2000 {
        facts.now = Moment(1000 * tag);
        let env = &Env { peers: &peers, facts, ..host.supervisor.env() };
        let (id, partition) = (RequestId(u128::from(tag).to_be_bytes()), "room".into());
        let write = Write { id, partition, guards: Vec::new(), mutations: [put.clone()].into() };
        let request = Request {
            ticket: Ticket { caller: 0, tag },
            shard: ShardId(0),
            deadline: Moment::NEVER,
            operation: Operation::Write(Command::write(&write)),
        };
        _ = leader.propose_fast([request].into_iter(), env, out, |_| {});
    }
    assert_eq!(out.counters.fast_writes, 2000);
    assert!((1..20_000).contains(&out.spent.vain_comparisons));
}

/// After a rollback the group gives out the same ids, terms and indexes again, for other entries.
#[test]
fn a_snapshot_keeps_no_entry_of_an_earlier_incarnations_replica_with_the_same_id() {
    let (host, out) = (empty_host(), &mut Outbox::default());
    let env = &host.supervisor.env();
    let mut left_over = leader_of(three_voters(), env);
    left_over.check_incarnation(Incarnation(1));
    let applied = left_over.consensus.entries().applied_id();
    let header = SnapshotHeader {
        shard: ShardId(0),
        from: left_over.membership.members[1].id,
        to: left_over.id,
        term: applied.term,
        applied,
        membership: Membership::founding((1..=3).map(|node| (NodeId(node), Incarnation(1)))),
        seals: 0,
        caught_up: Default::default(),
    };
    let refilled = Replica::from_snapshot(&header, Shard::new(Slot(1)), Some(&left_over), env, out);
    assert_eq!(refilled.consensus.last(), applied);
}
