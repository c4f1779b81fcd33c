use std::time::Duration;

use flotilla_types::ShardId;

use super::Choice::{Stay, StepDown, Transfer};
use super::Reason::*;
use super::*;

/// A well group, led by its preferred voter. Its shard is in the tenth sixteenth.
struct Case {
    group: Group,
    me: Voter,
    others: [Voter; 2],
}

impl Case {
    fn new() -> Case {
        let group = Group {
            shard: ShardId(1),
            load: 10,
            trouble: None,
            refuses_writes: false,
            is_held_up: false,
            may_go_round: false,
            cut_for: SlowCommits,
            is_steady: true,
            others_can_commit: true,
            others_can_elect: true,
        };
        let [me, b, c] = [0, 1, 2].map(|place| Voter {
            place: Some(place),
            capacity: Capacity::FULL,
            takes_writes: true,
            is_fit: true,
            is_willing: true,
            is_steady: true,
            wait: Duration::from_millis(100),
            commit: Duration::from_millis(20),
            load: 10_000,
            leaders: 100,
            even_share: 100.0,
            ..Voter::default()
        });
        Case { group, me, others: [b, c] }
    }

    fn away(&mut self) -> &mut Case {
        std::mem::swap(&mut self.me.place, &mut self.others[0].place);
        self
    }

    fn cut(&mut self) -> &mut Case {
        self.me.capacity = Capacity(9);
        self
    }

    fn hot(&mut self) -> &mut Case {
        (self.group.load, self.me.load) = (3000, 30_000);
        self
    }

    fn with(&mut self, trouble: Reason) -> &mut Case {
        self.group.trouble = Some(trouble);
        self
    }

    fn refusing(&mut self, trouble: Reason) -> &mut Case {
        (self.group.refuses_writes, self.me.takes_writes) = (true, false);
        self.with(trouble)
    }

    fn ailing(&mut self, trouble: Reason) -> &mut Case {
        (self.group.is_held_up, self.me.is_ailing) = (true, true);
        self.with(trouble).both(|it| (it.is_fit, it.is_willing) = (false, false))
    }

    fn both(&mut self, change: fn(&mut Voter)) -> &mut Case {
        self.others.iter_mut().for_each(change);
        self
    }
}

#[test]
fn each_case_has_one_leader_and_one_reason() {
    type Row = (&'static str, fn(&mut Case), Choice);
    #[rustfmt::skip]
    let table: &[Row] = &[
        ("all is well", |_| {}, Stay),
        ("away", |it| _ = it.away(), Transfer(0, Preferred)),
        ("away, just elected", |it| it.away().group.is_steady = false, Stay),
        ("the preferred node is just back", |it| it.away().others[0].is_steady = false, Stay),
        ("it is catching up", |it| it.away().others[0].is_willing = false, Stay),
        ("it does not cover the shard", |it| it.away().others[0].capacity = Capacity(9), Stay),
        ("it just does", |it| it.away().others[0].capacity = Capacity(10), Transfer(0, Preferred)),
        ("cut", |it| _ = it.cut(), Transfer(0, SlowCommits)),
        ("the next is cut too", |it| it.cut().others[0].capacity = Capacity(3), Transfer(1, SlowCommits)),
        ("all are cut", |it| _ = it.cut().both(|it| it.capacity = Capacity(3)), Stay),
        ("the others lead too many", |it| _ = it.cut().both(|it| it.leaders = 175), Stay),
        ("they are slower still", |it| _ = it.cut().both(|it| it.commit *= 3), Stay),
        ("the shard is the slowness", |it| it.cut().group.load = 9000, Stay),
        ("hot", |it| _ = it.hot(), Transfer(0, HotShard)),
        ("hot, among busy nodes", |it| _ = it.hot().both(|it| it.load = 25_000), Stay),
        ("hot, on a node that leads few", |it| it.hot().me.leaders = 90, Stay),
        ("hot, among nodes that lead many", |it| _ = it.hot().both(|it| it.leaders = 110), Stay),
        ("a shed shard stays away", |it| it.away().group.load = 3000, Stay),
        ("unless the count is off", |it| { it.away().group.load = 3000; it.me.leaders = 111 }, Transfer(0, Preferred)),
        ("hot, beside a node of thrice the weight", |it| _ = it.hot().both(|it| (it.load, it.leaders, it.even_share) = (60_000, 300, 300.0)), Transfer(0, HotShard)),
        ("cut, beside worse ranks", |it| _ = it.cut().both(|it| it.rank = 1), Stay),
        ("cut, beside one", |it| it.cut().others[0].rank = 1, Transfer(1, SlowCommits)),
        ("hot, beside worse ranks", |it| _ = it.hot().both(|it| it.rank = 1), Stay),
        ("in trouble beside them", |it| _ = it.with(DiskFull).both(|it| it.rank = 1), Transfer(0, DiskFull)),
        ("the better rank first, though it is cut", |it| { it.with(Retiring).others[0].rank = 1; it.others[1].capacity = Capacity(1) }, Transfer(1, Retiring)),
        ("back to a better rank, however busy", |it| { it.me.rank = 1; it.hot().both(|it| (it.load, it.capacity) = (90_000, Capacity(1))); }, Transfer(0, Preferred)),
        ("but not to one in trouble", |it| { it.me.rank = 1; it.both(|it| it.capacity = Capacity::NONE); }, Stay),
        ("retiring", |it| _ = it.with(Retiring).both(|it| it.is_willing = false), Transfer(0, Retiring)),
        ("to the willing first", |it| it.with(Retiring).others[0].is_willing = false, Transfer(1, Retiring)),
        ("not to one that would return it", |it| _ = it.with(DiskFull).both(|it| it.place = None), Stay),
        ("every disk is full", |it| _ = it.with(DiskFull).both(|it| it.is_fit = false), Stay),
        ("a hung disk", |it| _ = it.with(SyncsStalled), Transfer(0, SyncsStalled)),
        ("with no successor", |it| _ = it.with(SyncsStalled).both(|it| it.is_fit = false), StepDown(SyncsStalled)),
        ("every disk hangs", |it| it.with(SyncsStalled).both(|it| it.is_fit = false).group.others_can_elect = false, Stay),
        ("any majority needs this disk", |it| it.with(SyncsStalled).group.others_can_commit = false, Stay),
        ("but not for reads", |it| it.with(ReadsStalled).group.others_can_commit = false, Transfer(0, ReadsStalled)),
        ("a crawling link", |it| _ = it.with(LinksStalled), StepDown(LinksStalled)),
        ("every link crawls", |it| it.with(LinksStalled).group.others_can_elect = false, Stay),
        ("stopped", |it| _ = it.with(Stopped).both(|it| it.is_fit = false), Transfer(0, Stopped)),
        ("behind", |it| _ = it.with(ApplyBacklog), Transfer(0, ApplyBacklog)),
        ("behind, as the last was", |it| it.with(ApplyBacklog).group.may_go_round = true, Stay),
        ("but one is far quicker", |it| { it.with(ApplyBacklog).group.may_go_round = true; it.others[1].wait /= 10 }, Transfer(1, ApplyBacklog)),
        ("all are behind", |it| _ = it.with(ApplyBacklog).both(|it| it.is_willing = false), Stay),
        ("held up beside the drained or slow", |it| _ = it.ailing(ApplyBacklog), Transfer(0, ApplyBacklog)),
        ("or stalled beside them", |it| it.ailing(ReadsStalled).others[0].is_ailing = true, Transfer(1, ReadsStalled)),
        ("all ail", |it| _ = it.ailing(ApplyBacklog).both(|it| it.is_ailing = true), Stay),
        ("a move does not give it back", |it| _ = it.both(|it| (it.ends_move, it.is_ailing) = (true, true)), Stay),
        ("in the way of a move", |it| it.others[1].ends_move = true, Transfer(1, Moved)),
        ("but its successor takes no writes", |it| it.both(|it| it.takes_writes = false).others[1].ends_move = true, Stay),
        ("backlogged", |it| _ = it.refusing(StoragePressure), Transfer(0, StoragePressure)),
        ("to the fit first", |it| it.refusing(StoragePressure).others[0].is_fit = false, Transfer(1, StoragePressure)),
        ("or else to the drained or slow", |it| _ = it.refusing(DiskFull).both(|it| it.is_fit = false), Transfer(0, DiskFull)),
        ("or to one on its way out", |it| _ = it.refusing(DiskFull).both(|it| it.is_leaving = true), Transfer(0, DiskFull)),
        ("nobody takes writes", |it| _ = it.refusing(DiskFull).both(|it| (it.is_fit, it.takes_writes) = (false, false)), Stay),
    ];
    for (name, arrange, expected) in table {
        let mut case = Case::new();
        arrange(&mut case);
        assert_eq!(choose(&case.group, &case.me, &case.others), *expected, "{name}");
    }
}

/// One step for each letter. Returns the capacity after each, in hexadecimal, with `F` for full.
fn capacities(script: &str, neighbours: Neighbours) -> String {
    let mut controller = Controller::default();
    let step = |letter| {
        let (writes, millis) = match letter {
            's' => (1000, 13),
            'S' => (1000, 100),
            'f' => (3, 50),
            'w' => (1000, 11),
            _ => (1000, 8),
        };
        let stall = (letter == 'X').then_some(SyncsStalled);
        let commit = Duration::from_millis(millis);
        controller.step(
            Signs { writes, commit, strain: (letter == 'p').then_some(StoragePressure), stall },
            neighbours,
        );
        char::from_digit(controller.capacity.0.into(), 16).unwrap_or('F')
    };
    script.chars().map(step).collect()
}

#[test]
fn capacity_is_cut_quickly_and_restored_slowly() {
    let commit = Some(Duration::from_millis(8));
    let well = Neighbours { commit, utilisation: 0.4, are_prompt: true, are_busy: true };
    let quiet = Neighbours { are_busy: false, ..well };
    let slow = Neighbours { commit: Some(Duration::from_millis(60)), are_prompt: false, ..well };
    // Signs: `.` well, `w` a little slow, `s` slow, `S` very, `f` a few late writes, `p` pressure, `X` a stall.
    #[rustfmt::skip]
    let table = [
        ("one slow second moves nothing", well, "S.S.", "FFFF"),
        ("nor do a few late writes", well, "ffff", "FFFF"),
        ("slow", well, "sss....", "Fc889ab"),
        ("very slow, down to the last", well, "SSSS...", "F811123"),
        ("between the two limits it stays", well, "sswwww", "Fccccc"),
        ("pressure needs no writes to measure by", well, "ppp..", "F8001"),
        ("one slow second only delays a recovery", well, "ss..S..", "Fccddef"),
        ("a relapse is held for longer", well, "ss..ss.............", "Fccdd99999999999999"),
        ("one stall is forgiven", well, "XXX.", "FFFF"),
        ("not a second", well, "X.X.............", "FF00000000000000"),
        ("nor one that was coming", well, "SX..", "F001"),
        ("tried sooner if few would notice", quiet, "X.X.............", "FF00000000000012"),
        ("neighbours near their limit take little", Neighbours { utilisation: 0.8, ..well }, "SSS", "Ffe"),
        ("and full ones nothing", Neighbours { utilisation: 0.9, ..well }, "SSSppp", "FFFFFF"),
        ("all are in trouble", slow, "SSSX.X", "FFFFFF"),
        ("nobody to compare with", Neighbours { commit: None, ..well }, "SSS", "FFF"),
    ];
    for (name, neighbours, script, expected) in table {
        assert_eq!(capacities(script, neighbours), expected, "{name}");
    }
}
