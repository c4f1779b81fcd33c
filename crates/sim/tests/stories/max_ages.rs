//! Maximum ages that come by way of the map.

use std::time::Duration;

use flotilla_sim::{Fault, Shape, Sim, secs};
use flotilla_types::{MaxAgeRule, ShardId};

use crate::{ROOM, append, cast, each_seed};

fn set_for_all(sim: &mut Sim, max_age: Duration) {
    sim.set_max_ages(vec![MaxAgeRule { prefix: "".into(), log: None, max_age }]);
}

#[test]
fn a_shard_that_was_down_takes_only_the_latest_ages_and_the_directory_none() {
    each_seed(Shape::plain(3, 2), |sim| {
        append(sim, ROOM, "old");
        append(sim, ShardId::DIRECTORY, "map");
        let [leader, follower, _] = cast(sim, ROOM);
        sim.inject(Fault::Kill(leader));
        sim.inject(Fault::Kill(follower));
        sim.run_for(secs(3));
        set_for_all(sim, secs(1));
        sim.run_for(secs(3));
        set_for_all(sim, secs(60));
        sim.run_for(secs(3));

        sim.heal_all();
        sim.run_for(secs(20));
        assert_eq!(sim.read_log(ROOM), ["old"]);
        sim.run_for(secs(120));
        append(sim, ROOM, "new");
        assert_eq!(sim.read_log(ROOM), ["new"]);
        assert_eq!(sim.read_log(ShardId::DIRECTORY), ["map"]);
    });
}
