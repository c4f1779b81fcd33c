use std::collections::HashMap;

use proptest::prelude::*;

use super::*;

impl Remnants for () {
    fn remnant(&self, _: &[u8], _: &[u8], _: bool) -> Option<Vec<u8>> {
        None
    }
}

fn set(table: &Table, key: u32, value: &[u8]) {
    let key = key.to_be_bytes();
    table.entry(&key, table.hash(&key)).set(value, &[]);
}

fn get(table: &Table, key: u32) -> Option<Vec<u8>> {
    let key = key.to_be_bytes();
    let mut entry = table.try_entry(&key, table.hash(&key))?;
    entry.earn_credit();
    entry.value().map(<[u8]>::to_vec)
}

proptest! {
    #[test]
    fn a_row_is_as_it_was_last_set_and_is_forgotten_only_for_want_of_room(
        capacity in prop_oneof![0..8000usize, Just(1 << 20)],
        steps in prop::collection::vec((0..60u32, prop::option::of(0..300usize)), 0..600),
    ) {
        let (table, mut expected) = (Table::new(capacity, 1, Arc::new(())), HashMap::new());
        for (step, (key, len)) in steps.into_iter().enumerate() {
            let bytes = key.to_be_bytes();
            let value = len.map(|len| vec![step as u8; len]);
            match &value {
                Some(value) => set(&table, key, value),
                None => table.entry(&bytes, table.hash(&bytes)).remove(),
            }
            expected.insert(key, value);
            let other = step as u32 * 7 % 60;
            let got = get(&table, other);
            let is_forgotten = got.is_none() && capacity < 1 << 20;
            prop_assert!(is_forgotten || got == expected.get(&other).cloned().flatten());
            prop_assert!((table.stats().bytes as usize) <= capacity.max(2 << 10));
        }
    }
}

#[test]
fn a_flood_of_rows_that_are_never_read_spares_those_that_were() {
    let table = Table::new(1 << 20, 1, Arc::new(()));
    for key in 0..4000 {
        set(&table, key, &[1; 100]);
        get(&table, key);
    }
    (4000..200_000).for_each(|key| set(&table, key, &[2; 100]));
    assert!((0..4000).all(|key| get(&table, key).is_some()));
}

#[test]
fn rows_that_are_no_longer_read_make_way_for_those_that_are() {
    let table = Table::new(1 << 20, 1, Arc::new(()));
    for keys in [0..20_000, 20_000..25_000] {
        for key in (0..30).flat_map(|_| keys.clone()) {
            get(&table, key).map_or_else(|| set(&table, key, &[1; 100]), drop);
        }
    }
    assert!((20_000..25_000).filter(|&key| get(&table, key).is_some()).count() > 4900);
}

#[test]
fn memory_follows_the_rows_when_nearly_all_of_them_change_size() {
    let table = Table::new(4 << 20, 1, Arc::new(()));
    for len in (20..1000).step_by(20) {
        // At each size a few stay behind, scattered over the pages.
        (len - 20..2000).for_each(|key| set(&table, key * 7919 % 2000, &vec![1; len as usize]));
    }
    let held: usize = (0..2000).map(|key| get(&table, key).unwrap().len()).sum();
    assert!((table.stats().bytes as usize) < held + held / 8 + 40 * LARGEST_PAGE_BYTES);
    table.set_capacity(1 << 19);
    assert!((table.stats().bytes as usize) <= 1 << 19);
    assert!((0..2000).filter_map(|key| get(&table, key)).flatten().all(|byte| byte == 1));
    table.set_capacity(0);
    assert_eq!((table.stats().rows, table.stats().bytes), (0, 64));
}

#[test]
fn among_rows_that_were_never_read_the_small_outlast_the_large() {
    let table = Table::new(1 << 20, 1, Arc::new(()));
    (0..40_000).for_each(|key| set(&table, key, &vec![1; [50, 500][key as usize % 2]]));
    let kept = |parity| (parity..40_000).step_by(2).filter_map(|key| get(&table, key)).count();
    assert!(kept(0) > 4 * kept(1));
}

#[test]
fn keys_that_collide_under_the_hashs_public_constants_do_not_collide_here() {
    // The first of those constants makes the last multiplications 0, whatever the state was.
    let ending = 0xc0ac_29b7_c97c_50dd_u64.to_le_bytes().repeat(8);
    let table = Table::new(1 << 20, 1, Arc::new(()));
    for padding in 0..300 {
        let key = |number: u32| [&number.to_be_bytes()[..], &vec![b'.'; padding], &ending].concat();
        assert_ne!(table.hash(&key(1)).0, table.hash(&key(2)).0, "with {padding} more bytes");
    }
}

#[test]
fn a_full_table_admits_a_large_row_only_once_it_has_been_offered_often() {
    let table = Table::new(4 << 20, 1, Arc::new(()));
    let admitted = |bytes| {
        let key = u32::MAX.to_be_bytes();
        (0..1000).filter(|_| table.entry(&key, table.hash(&key)).admits(bytes)).count()
    };
    assert_eq!(admitted(8 << 10), 1000);
    (0..50_000).for_each(|key| set(&table, key, &[1; 100]));
    assert_eq!(admitted(1 << 10), 1000);
    assert!((20..300).contains(&admitted(8 << 10)));
}

#[test]
fn small_rows_displace_large_ones_that_are_read_as_often() {
    let table = Table::new(4 << 20, 1, Arc::new(()));
    let read = |key, bytes| {
        let (is_hit, name) = (get(&table, key).is_some(), key.to_be_bytes());
        if !is_hit && table.entry(&name, table.hash(&name)).admits(bytes) {
            set(&table, key, &vec![1; bytes]);
        }
        is_hit
    };
    (0..400).for_each(|key| _ = read(key, 10 << 10));
    let mut hits = 0;
    for _ in 0..60 {
        (0..400).for_each(|key| _ = read(key, 10 << 10));
        hits = (1000..4000).filter(|&key| read(key, 800)).count();
    }
    assert!(hits > 2700, "{hits}");
}
