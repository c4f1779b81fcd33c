//! A crash leaves a whole checkpoint, and damage is reported rather than served.

use std::io::{BufRead, BufReader};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::{self, Stdio};
use std::time::Duration;
use std::{env, fs, thread};

use flotilla_shard::{Applied, Command, Damage, Engine, EngineError, load};
use flotilla_types::{Answer, LogRange, Query};

use crate::replica::*;
use crate::space::eventually;

/// Opens the engine and reads everything in it, in each of the ways that it can be read.
fn read_everything(directory: &Path) -> Result<(Vec<Answer>, u128), EngineError> {
    let engine = open_on_disk(directory)?;
    let view = engine.view();
    let mut shard = load(&view)?.shards.pop().expect("the shard vanished silently");
    let gets = (0..60).map(|key: u32| Query::Get { partition: ROOM, key: key.to_string().into() });
    let queries = gets.chain([read_log(LogRange::LATEST, 0), read_log(LogRange::From(0), 0)]);
    let answers =
        queries.map(|query| finish(shard.read(query, &view))).collect::<Result<_, _>>()?;
    Ok((answers, shard.snapshot(&view).digest()?))
}

/// The engine must be closed, or a file may vanish before it is read.
fn files(directory: &Path) -> Vec<(PathBuf, Vec<u8>)> {
    let paths = fs::read_dir(directory.join("state")).unwrap().map(|entry| entry.unwrap().path());
    paths.map(|path| (path.file_name().unwrap().into(), fs::read(&path).unwrap())).collect()
}

/// Does each of the `harms` to each file in turn. `None` removes the file.
fn check_harms(harms: impl Fn(&[u8]) -> Vec<Option<Vec<u8>>>) {
    let directory = tempfile::tempdir().unwrap();
    let mut replica = Replica::new(open_on_disk(directory.path()).unwrap());
    for key in 0..60 {
        replica.write(put(key, 100));
        replica.write(append(100));
        if key % 20 == 19 {
            replica.checkpoint();
        }
    }
    drop(replica);
    let sound = files(directory.path());
    let truth = read_everything(directory.path()).unwrap();

    for (victim, content) in &sound {
        let name = victim.to_str().unwrap();
        for (number, harmed) in harms(content).iter().enumerate() {
            let copy = tempfile::tempdir().unwrap();
            let state = copy.path().join("state");
            fs::create_dir(&state).unwrap();
            for (name, content) in &sound {
                let content = if name == victim { harmed.as_ref() } else { Some(content) };
                content.inspect(|content| fs::write(state.join(name), content).unwrap());
            }
            match read_everything(copy.path()) {
                Ok(found) => assert!(found == truth, "harm {number} to {name} changed an answer"),
                Err(EngineError::Damaged(_)) => {}
                Err(other) => panic!("harm {number} to {name} was not called damage: {other}"),
            }
        }
    }
}

/// Spread over a file, and closer together at its end, where the metadata are.
fn offsets(length: usize) -> impl Iterator<Item = usize> {
    let count: usize = env::var("DAMAGE_POINTS").map_or(12, |count| count.parse().unwrap());
    let from_the_end = (0..count).map(move |step| length * step * step / (count * count));
    let mut offsets: Vec<_> =
        from_the_end.filter_map(|back| length.checked_sub(back + 1)).collect();
    offsets.dedup();
    offsets.into_iter()
}

#[test]
fn a_flipped_bit_in_any_file_never_changes_an_answer() {
    check_harms(|content| {
        let flip = |at: usize| {
            let mut content = content.to_vec();
            content[at] ^= 1 << (at % 8);
            Some(content)
        };
        offsets(content.len()).map(flip).collect()
    });
}

/// A node gives up an engine that does not load, with every shard in it.
#[test]
fn a_bad_block_of_request_ids_does_not_keep_the_engine_from_loading() {
    let directory = tempfile::tempdir().unwrap();
    let mut replica = Replica::new(open_on_disk(directory.path()).unwrap());
    let early = replica.new_write(START + Duration::from_secs(30), append(1));
    let retry = replica.stamp(Command::write(&early));
    let outcome = replica.apply(&retry);
    replica.checkpoint();
    drop(replica);

    let (path, mut refusals) = (directory.path().join("state/00000.heap"), 0);
    let sound = fs::read(&path).unwrap();
    let heap = fs::File::options().write(true).open(&path).unwrap();
    for at in (0..sound.len()).step_by(4096).filter(|&at| sound[at..][..16] != [0; 16]) {
        heap.write_all_at(&[sound[at] ^ 1], at as u64).unwrap();
        let mut replica = Replica::new(open_on_disk(directory.path()).unwrap());
        match replica.shard.apply(&retry, &replica.view, &mut |_| {}) {
            Applied::Done(repeated) => assert_eq!(repeated, outcome),
            Applied::Needs(fetch) => {
                assert!(matches!(fetch.run(), Err(EngineError::Damaged(_))));
                refusals += 1;
            }
            Applied::Malformed(error) => panic!("{error}"),
        }
        heap.write_all_at(&sound[at..=at], at as u64).unwrap();
    }
    assert!(refusals > 0, "no flip struck the request id");
}

#[test]
fn a_file_cut_short_or_removed_never_takes_the_engine_back_in_time() {
    check_harms(|content| {
        let cuts = offsets(content.len()).chain([0]).map(|at| Some(content[..at].to_vec()));
        cuts.chain([None]).collect()
    });
}

#[test]
fn damage_that_only_a_compaction_meets_is_reported_and_neither_fails_nor_stalls_a_commit() {
    let directory = tempfile::tempdir().unwrap();
    let mut replica = Replica::new(open_on_disk(directory.path()).unwrap());
    replica.checkpoint();
    (0..100).for_each(|_| _ = replica.write(append(4000)));
    replica.checkpoint();
    // These records are all that is large, and their run is too young to have been compacted.
    let heap = directory.path().join("state/00000.heap");
    let heap = fs::File::options().read(true).write(true).open(heap).unwrap();
    let mut byte = [0];
    heap.read_exact_at(&mut byte, 200_000).unwrap();
    heap.write_all_at(&[byte[0] ^ 1], 200_000).unwrap();

    let commit_often =
        || (0..100).for_each(|_| _ = replica.engine.commit(Default::default()).unwrap());
    replica.engine.purge(Duration::ZERO);
    commit_often();
    let is_ours = |damage: &Damage| damage.touches(replica.shard.slot_range());
    eventually("it is reported", || replica.engine.damage().iter().any(is_ours));
    commit_often();
}

/// Runs itself as a child process that commits until it is killed.
#[test]
fn a_crash_during_a_commit_leaves_the_old_checkpoint_or_the_new() {
    const NAME: &str = "damage::a_crash_during_a_commit_leaves_the_old_checkpoint_or_the_new";
    if let Some(directory) = env::var_os("COMMIT_FOREVER_IN") {
        commit_forever(directory.as_ref());
    }
    let directory = tempfile::tempdir().unwrap();
    for round in 0..20 {
        let mut command = process::Command::new(env::current_exe().unwrap());
        command.args([NAME, "--exact", "--nocapture"]).env("COMMIT_FOREVER_IN", directory.path());
        let mut child = command.stdout(Stdio::piped()).spawn().unwrap();
        let lines = BufReader::new(child.stdout.take().unwrap()).lines().map(Result::unwrap);
        let mut committed = lines.filter_map(|line| line.strip_prefix("committed ")?.parse().ok());
        let first: u64 = committed.next().unwrap();
        thread::sleep(Duration::from_micros(round * round * 37));
        child.kill().unwrap();
        child.wait().unwrap();
        let confirmed = committed.last().unwrap_or(first);

        let replica = Replica::new(open_on_disk(directory.path()).unwrap());
        let Answer::Log(log) = replica.read(read_log(LogRange::LATEST, 1)) else { panic!() };
        let get = Query::Get { partition: ROOM, key: "key".into() };
        let Answer::Item(Some(item)) = replica.read(get) else { panic!() };
        assert!([confirmed, confirmed + 2].contains(&item.version));
        assert_eq!(log.records[0].position + 1, item.version);
    }
}

fn commit_forever(directory: &Path) -> ! {
    let mut replica = Replica::new(open_on_disk(directory).unwrap());
    replica.now = START + Duration::from_secs(replica.positions().len() as u64);
    loop {
        replica.write(append(100));
        let version = replica.write(put("key", 100));
        replica.checkpoint();
        println!("\ncommitted {version}");
    }
}
