//! The bytes of maps and deltas, on disk and on the wire. Integers are varints unless sized.
//!
//! ```text
//! map    = format:u8(5) cluster:u64 version moves_version list(epoch) max_neighbours
//!          list(node) list(ids) list(shard ids)     nodes, targets (directory last), previous
//!          list(token)                              splits: the first tokens of the last shards
//!          rules                                    maximum ages: `types/src/max_age.rs`
//!          list(rules)                              those that await confirmation, if any do
//!          time                                     of the last backup
//!          list(name) place list(shard place)       names, that of the last move, that of each shard's last rescue
//!          list(version time disks)                 the hold, if there is one. From format 7
//!          list(prefs)                              unless there are none. From format 7
//!          list(id) list(shard)                     standbys, 0 for none, and those that are behind. From format 7
//!          version list(entry)                      users: `types/src/users.rs`. From format 7
//!          list(id:u64)                             the backup whose restore was last begun. From format 8
//! delta  = format:u8(5) version epoch
//!          list(node) list(shard ids) list(shard)   nodes, targets, settled
//!          list(token) list(rules)                  splits, maximum ages if they change, and then any new proposal
//!          list(time)                               of a backup
//!          list(name list(shard))                   any new name, and the shards that are rescued under it
//!          list(time disks)                         when the hold ends, if that changes. From format 7
//!          list(shard id)                           holders that a recovery adds. From format 7
//!          list(prefs)                              if they change. From format 7
//!          list(shard id) list(shard) list(shard)   standbys, 0 for none; fell behind; caught up. From format 7
//!          list(entry)                              the users that change. From format 7
//!          list(id:u64)                             a backup whose restore begins. From format 8
//! prefs  = list(id hundredths) list(racks) racks     weights, ranks from the best, and the standby region
//! racks  = list(blob)
//! disks  = list(id incarnation:u64)
//! name   = blob
//! epoch  = number offset
//! node   = id addr:blob rack:blob incarnation:u64 state:u8
//! ids    = list(node id)
//! list(x) = count x...
//! ```
//!
//! The first byte is the cluster's format in force, less two: 5 stands for 7. So the delta that finalizes
//! an upgrade is the first of its format. An older map is read as one of the oldest format that this build speaks.
//!
//! In place of names, format 4 has `list(id number)`: the epoch that each node has reached.
//! Format 3 has no epochs of nodes, and no proposal in a delta. Format 2 also has only the number of an epoch, a map only its latest, no rules that await confirmation,
//! and no time of a backup.

use std::collections::{BTreeMap, BTreeSet};

use flotilla_types::codec::{Decoder, Encode, Malformed};
use flotilla_types::{
    ClusterId, Epoch, EpochStart, FormatVersion, Incarnation, MaxAgeRule, MaxAgeRules, NodeId,
    ShardId, Token, TokenMap, Users, WallTime,
};

use crate::{
    ClusterMap, Delta, Hold, Lineage, Naming, NodeInfo, NodeState, Preferences, REPLICAS, Replicas,
    Weight,
};

const OLDEST_FORMAT: u8 = 2;
const BELOW_FORMAT_IN_FORCE: u32 = 2;

/// In the order of their codes.
const STATES: [NodeState; 5] = {
    use NodeState::*;
    [Active, Drained, Leaving, Dead, Removed]
};

impl ClusterMap {
    pub fn encode(&self) -> Vec<u8> {
        let mut out = vec![first_byte(self.format)];
        out.fixed(self.cluster.0);
        out.varint(self.version);
        out.varint(self.moves_version);
        put_list(&mut out, &self.epochs, put_epoch);
        out.varint(self.max_neighbours as u64);
        put_list(&mut out, &self.nodes, put_node);
        put_list(&mut out, &self.targets, |out, target| put_ids(out, target));
        put_list(&mut out, &self.previous, |out, (shard, nodes)| {
            out.varint(shard.0.into());
            put_ids(out, nodes);
        });
        put_tokens(&mut out, self.tokens.splits());
        self.max_ages.encode(&mut out);
        put_rules(&mut out, self.max_ages.version, self.proposed_max_ages.iter());
        out.varint(self.last_backup.0);
        match self.format >= FormatVersion::V7 {
            true => self.lineage.encode(&mut out),
            false => put_reached(&mut out, &self.reached),
        }
        if self.format >= FormatVersion::V7 {
            put_list(&mut out, &self.hold, |out, hold| {
                out.varint(hold.since);
                out.varint(hold.until.0);
                put_disks(out, &hold.disks);
            });
            let preferences = Some(&self.preferences).filter(|&it| *it != Preferences::default());
            put_list(&mut out, preferences, put_preferences);
            put_list(&mut out, &self.standbys, |out, node| {
                out.varint(node.unwrap_or_default().0.into())
            });
            put_list(&mut out, &self.behind, put_shard);
            out.varint(self.users.version);
            put_list(&mut out, &self.users.by_name, |out, (name, user)| {
                Users::encode_entry(out, name, user.as_ref())
            });
        }
        if self.format >= FormatVersion::V8 {
            put_list(&mut out, self.restored_backup, |out, id| out.fixed(id));
        }
        out
    }

    pub fn decode(bytes: &[u8]) -> Result<ClusterMap, Malformed> {
        let (format, input) = &mut begin(bytes)?;
        let cluster = ClusterId(input.fixed()?);
        let (version, moves_version) = (input.varint()?, input.varint()?);
        let mut epochs = match *format {
            OLDEST_FORMAT => vec![epoch(input, OLDEST_FORMAT)?],
            _ => list(input, |input| epoch(input, *format))?,
        };
        epochs.retain(|&start| start != EpochStart::default());
        let max_neighbours = input.varint()? as usize;
        let nodes = list(input, node)?;
        let targets = targets(input)?;
        let previous = list(input, |input| Ok((shard(input)?, list(input, node_id)?)))?;
        let splits: Vec<_> = list(input, token)?;
        let equal_shards = targets.len().saturating_sub(splits.len() + 1) as u32;
        let mut map = ClusterMap {
            format: format_of(bytes),
            cluster,
            version,
            moves_version,
            epochs,
            max_neighbours,
            nodes,
            tokens: TokenMap::new(equal_shards, splits)?,
            targets,
            previous,
            max_ages: MaxAgeRules::decode(input)?,
            proposed_max_ages: if *format == OLDEST_FORMAT { None } else { rules(input)?.next() },
            last_backup: if *format == OLDEST_FORMAT { WallTime(0) } else { time(input)? },
            reached: reached(input, *format)?,
            lineage: match format_of(bytes) >= FormatVersion::V7 {
                true => Lineage::decode(input)?,
                false => Lineage::default(),
            },
            hold: optional_from_7(input, format_of(bytes), hold)?,
            preferences: optional_from_7(input, format_of(bytes), preferences)?.unwrap_or_default(),
            roles: Vec::new(),
            standbys: list_from_7(input, format_of(bytes), standby)?,
            behind: list_from_7(input, format_of(bytes), shard)?.into_iter().collect(),
            users: match format_of(bytes) >= FormatVersion::V7 {
                true => users(input)?.into(),
                false => Default::default(),
            },
            restored_backup: restored_backup(input, format_of(bytes))?,
        };
        map.roles = map.preferences.roles(&map.nodes);
        let highest = map.targets.iter().flat_map(|target| target.0).max();
        let named = highest.iter().chain(map.standbys.iter().flatten());
        let consistent = input.is_empty()
            && [0, map.targets.len()].contains(&map.standbys.len())
            && map.epochs.is_sorted_by(|earlier, later| earlier.epoch() < later.epoch())
            && map.nodes.iter().zip(1..).all(|(node, id)| node.id == NodeId(id))
            && named.chain(map.previous.values().flatten()).all(|&id| map.node(id).is_some());
        consistent.then_some(map).ok_or(Malformed("the map contradicts itself"))
    }
}

impl Delta {
    pub fn encode(&self) -> Vec<u8> {
        let mut out = vec![first_byte(self.format)];
        out.varint(self.version);
        put_epoch(&mut out, &self.epoch);
        put_list(&mut out, &self.nodes, put_node);
        put_list(&mut out, &self.targets, |out, (shard, target)| {
            out.varint(shard.0.into());
            put_ids(out, target);
        });
        put_list(&mut out, &self.settled, put_shard);
        put_tokens(&mut out, &self.splits);
        assert!(self.max_ages.is_some() || self.proposed_max_ages.is_none());
        put_rules(&mut out, self.version, self.max_ages.iter().chain(&self.proposed_max_ages));
        put_list(&mut out, self.backup, |out, time| out.varint(time.0));
        let is_of_6 =
            self.naming.is_none() && self.holders.is_empty() && self.preferences.is_none();
        assert!(self.format >= FormatVersion::V7 || is_of_6 && self.users.is_empty());
        match self.format >= FormatVersion::V7 {
            true => put_list(&mut out, &self.naming, |out, naming| naming.encode(out)),
            false => put_reached(&mut out, &self.reached),
        }
        if self.format >= FormatVersion::V7 {
            put_list(&mut out, self.held_until, |out, time| {
                out.varint(time.0);
                put_disks(out, &self.held_disks);
            });
            put_list(&mut out, &self.holders, |out, (shard, node)| {
                out.varint(shard.0.into());
                out.varint(node.0.into());
            });
            put_list(&mut out, &self.preferences, put_preferences);
            put_list(&mut out, &self.standbys, |out, (shard, node)| {
                put_shard(out, shard);
                out.varint(node.unwrap_or_default().0.into());
            });
            put_list(&mut out, &self.fell_behind, put_shard);
            put_list(&mut out, &self.caught_up, put_shard);
            put_list(&mut out, &self.users, |out, (name, user)| {
                Users::encode_entry(out, name, user.as_ref())
            });
        }
        if self.format >= FormatVersion::V8 {
            put_list(&mut out, self.restored_backup, |out, id| out.fixed(id));
        }
        out
    }

    pub fn decode(bytes: &[u8]) -> Result<Delta, Malformed> {
        let (format, input) = &mut begin(bytes)?;
        let (mut lists, held);
        let delta = Delta {
            format: format_of(bytes),
            version: input.varint()?,
            epoch: epoch(input, *format)?,
            nodes: list(input, node)?,
            targets: list(input, |input| Ok((shard(input)?, replicas(input)?)))?,
            settled: list(input, shard)?,
            splits: list(input, token)?,
            max_ages: {
                lists = rules(input)?;
                lists.next()
            },
            proposed_max_ages: lists.next(),
            backup: if *format == OLDEST_FORMAT {
                None
            } else {
                list::<_, Vec<_>>(input, time)?.pop()
            },
            reached: reached(input, *format)?,
            naming: optional_from_7(input, format_of(bytes), Naming::decode)?,
            held_until: {
                held = optional_from_7(input, format_of(bytes), |it| Ok((time(it)?, disks(it)?)))?;
                held.as_ref().map(|it| it.0)
            },
            held_disks: held.map(|it| it.1).unwrap_or_default(),
            holders: list_from_7(input, format_of(bytes), |it| Ok((shard(it)?, node_id(it)?)))?,
            preferences: optional_from_7(input, format_of(bytes), preferences)?,
            standbys: list_from_7(input, format_of(bytes), |it| Ok((shard(it)?, standby(it)?)))?,
            fell_behind: list_from_7(input, format_of(bytes), shard)?,
            caught_up: list_from_7(input, format_of(bytes), shard)?,
            users: list_from_7(input, format_of(bytes), Users::decode_entry)?,
            restored_backup: restored_backup(input, format_of(bytes))?,
        };
        input.is_empty().then_some(delta).ok_or(Malformed("bytes follow the delta"))
    }
}

pub(crate) fn put_list<T>(
    out: &mut Vec<u8>,
    items: impl IntoIterator<Item = T, IntoIter: ExactSizeIterator>,
    put: impl Fn(&mut Vec<u8>, T),
) {
    let items = items.into_iter();
    out.varint(items.len() as u64);
    items.for_each(|item| put(out, item));
}

fn put_shard(out: &mut Vec<u8>, shard: &ShardId) {
    out.varint(shard.0.into());
}

fn put_ids(out: &mut Vec<u8>, nodes: &[NodeId]) {
    put_list(out, nodes, |out, node| out.varint(node.0.into()));
}

fn put_tokens(out: &mut Vec<u8>, tokens: &[Token]) {
    put_list(out, tokens, |out, token| out.varint(token.0.into()));
}

fn put_epoch(out: &mut Vec<u8>, start: &EpochStart) {
    out.varint(start.epoch().0.into());
    out.varint(start.offset());
}

fn put_rules<'a>(
    out: &mut Vec<u8>,
    version: u64,
    lists: impl Iterator<Item = &'a Vec<MaxAgeRule>>,
) {
    put_list(out, Vec::from_iter(lists), |out, rules| {
        MaxAgeRules { version, rules: rules.clone() }.encode(out)
    });
}

fn put_reached(out: &mut Vec<u8>, reached: &BTreeMap<NodeId, Epoch>) {
    put_list(out, reached, |out, (node, epoch)| {
        out.varint(node.0.into());
        out.varint(epoch.0.into());
    });
}

fn put_disks(out: &mut Vec<u8>, disks: &BTreeMap<NodeId, Incarnation>) {
    put_list(out, disks, |out, (node, incarnation)| {
        out.varint(node.0.into());
        out.fixed(incarnation.0);
    });
}

fn put_preferences(out: &mut Vec<u8>, preferences: &Preferences) {
    put_list(out, &preferences.weights, |out, (node, weight)| {
        out.varint(node.0.into());
        out.varint(weight.hundredths().into());
    });
    put_list(out, &preferences.ranks, put_racks);
    put_racks(out, &preferences.standby);
}

fn put_racks(out: &mut Vec<u8>, racks: &BTreeSet<String>) {
    put_list(out, racks, |out, rack| out.blob(rack.as_bytes()));
}

fn put_node(out: &mut Vec<u8>, node: &NodeInfo) {
    out.varint(node.id.0.into());
    out.blob(node.addr.as_bytes());
    out.blob(node.rack.as_bytes());
    out.fixed(node.incarnation.0);
    out.push(node.state as u8);
}

fn first_byte(format: FormatVersion) -> u8 {
    (format.0 - BELOW_FORMAT_IN_FORCE) as u8
}

/// The format in force under an encoded map or delta, even one that is too new to decode.
pub fn format_of(bytes: &[u8]) -> FormatVersion {
    let first = bytes.first().copied().unwrap_or_default();
    FormatVersion(u32::from(first) + BELOW_FORMAT_IN_FORCE).max(FormatVersion::OLDEST)
}

fn begin(bytes: &[u8]) -> Result<(u8, Decoder<'_>), Malformed> {
    let mut input = Decoder(bytes);
    match input.byte()? {
        format @ OLDEST_FORMAT.. if format_of(bytes).check().is_ok() => Ok((format, input)),
        _ => Err(Malformed("the map's format is unknown")),
    }
}

fn epoch(input: &mut Decoder, format: u8) -> Result<EpochStart, Malformed> {
    let epoch = input.varint32()?.try_into()?;
    EpochStart::from_parts(epoch, if format == OLDEST_FORMAT { 0 } else { input.varint()? })
}

pub(crate) fn list<T, C: FromIterator<T>>(
    input: &mut Decoder,
    item: impl Fn(&mut Decoder) -> Result<T, Malformed>,
) -> Result<C, Malformed> {
    (0..input.varint()?).map(|_| item(input)).collect()
}

fn rules(input: &mut Decoder) -> Result<impl Iterator<Item = Vec<MaxAgeRule>> + use<>, Malformed> {
    Ok(list::<_, Vec<_>>(input, MaxAgeRules::decode)?.into_iter().map(|it| it.rules))
}

fn reached(input: &mut Decoder, format: u8) -> Result<BTreeMap<NodeId, Epoch>, Malformed> {
    if format != first_byte(FormatVersion::V6) {
        return Ok(BTreeMap::new());
    }
    list(input, |input| Ok((node_id(input)?, input.varint32()?.try_into()?)))
}

fn optional_from_7<T>(
    input: &mut Decoder,
    format: FormatVersion,
    item: impl Fn(&mut Decoder) -> Result<T, Malformed>,
) -> Result<Option<T>, Malformed> {
    Ok(list_from_7(input, format, item)?.pop())
}

fn list_from_7<T>(
    input: &mut Decoder,
    format: FormatVersion,
    item: impl Fn(&mut Decoder) -> Result<T, Malformed>,
) -> Result<Vec<T>, Malformed> {
    if format < FormatVersion::V7 { Ok(Vec::new()) } else { list(input, item) }
}

fn restored_backup(input: &mut Decoder, format: FormatVersion) -> Result<Option<u64>, Malformed> {
    if format < FormatVersion::V8 {
        return Ok(None);
    }
    Ok(list::<_, Vec<_>>(input, |input| input.fixed())?.pop())
}

fn disks(input: &mut Decoder) -> Result<BTreeMap<NodeId, Incarnation>, Malformed> {
    list(input, |input| Ok((node_id(input)?, Incarnation(input.fixed()?))))
}

fn preferences(input: &mut Decoder) -> Result<Preferences, Malformed> {
    let weight = |input: &mut Decoder| {
        Weight::from_hundredths(input.varint32()?).or(Err(Malformed("a weight is out of range")))
    };
    Ok(Preferences {
        weights: list(input, |input| Ok((node_id(input)?, weight(input)?)))?,
        ranks: list(input, |input| list(input, text))?,
        standby: list(input, text)?,
    })
}

fn users(input: &mut Decoder) -> Result<Users, Malformed> {
    Ok(Users { version: input.varint()?, by_name: list(input, Users::decode_entry)? })
}

fn hold(input: &mut Decoder) -> Result<Hold, Malformed> {
    Ok(Hold { since: input.varint()?, until: time(input)?, disks: disks(input)? })
}

fn shard(input: &mut Decoder) -> Result<ShardId, Malformed> {
    input.varint32().map(ShardId)
}

fn time(input: &mut Decoder) -> Result<WallTime, Malformed> {
    input.varint().map(WallTime)
}

fn token(input: &mut Decoder) -> Result<Token, Malformed> {
    input.varint32().map(Token)
}

fn standby(input: &mut Decoder) -> Result<Option<NodeId>, Malformed> {
    Ok(Some(NodeId(input.varint32()?)).filter(|node| node.0 != 0))
}

#[inline]
fn node_id(input: &mut Decoder) -> Result<NodeId, Malformed> {
    match input.varint32()? {
        0 => Err(Malformed("a node's id is 0")),
        id => Ok(NodeId(id)),
    }
}

#[inline]
fn replicas(input: &mut Decoder) -> Result<Replicas, Malformed> {
    let count = input.varint()?;
    if !(1..=REPLICAS as u64).contains(&count) {
        return Err(Malformed("a shard has too many replicas, or none"));
    }
    let mut nodes = [NodeId(0); REPLICAS];
    for node in &mut nodes[..count as usize] {
        *node = node_id(input)?;
    }
    Ok(Replicas(nodes))
}

/// Nearly all of a large map, which a node decodes several times as it starts.
fn targets(input: &mut Decoder) -> Result<Vec<Replicas>, Malformed> {
    let count = input.varint()?;
    let mut targets = Vec::with_capacity(input.0.len().min(count as usize));
    for _ in 0..count {
        targets.push(replicas(input)?);
    }
    Ok(targets)
}

fn node(input: &mut Decoder) -> Result<NodeInfo, Malformed> {
    Ok(NodeInfo {
        id: node_id(input)?,
        addr: text(input)?,
        rack: text(input)?,
        incarnation: Incarnation(input.fixed()?),
        state: *STATES.get(input.byte()? as usize).ok_or(Malformed("a node's state is unknown"))?,
    })
}

fn text(input: &mut Decoder) -> Result<String, Malformed> {
    str::from_utf8(input.blob()?).map(String::from).map_err(|_| Malformed("a name is not UTF-8"))
}
