//! Reads the ledgers of releases 0.2 and 0.3, as far as they leave no doubt.
//!
//! ```text
//! Lines of a word and hexadecimal numbers:
//! pages   how many keys T/page-N hold the runs and claims that come before these, if any do
//! run     opening: entries, hash │ all: entries, hash │ file │ its latest time      oldest first
//! claim   the hash of a name, or 0 │ file │ run
//! tail    time │ spills │ the hashes of the last entries of that time
//! names   hash...
//! ```
//!
//! Release 0.2 wrote only runs, with no word: `name │ opening: entries, hash │ all: entries, hash`.
//! For keys it kept only the last file's run, and no name. Neither release noted whether a file had ended.

use anyhow::Context;

use super::ledger::{Digest, meddled_with, name_hash, number};
use super::placing::End;
use super::store::Store;
use super::survey::{File, Share};

/// In place of a file's hash, which release 0.2 did not know.
const OF_0_2: u64 = 0;

#[derive(Default)]
pub struct OldLedger {
    /// There is at least one.
    runs: Vec<Run>,
    claims: Vec<Claim>,
    pages: u64,
    /// `None` if release 0.2 wrote the last run, and its log has no record left.
    pub end: Option<End>,
}

/// The entries that one file gave, and any that a longer copy of it added.
struct Run {
    /// A log's first record. For keys and release 0.2, all that the file had in its first 64 MiB.
    opening: Digest,
    all: Digest,
    /// `u64::MAX` if a file had no record.
    latest_ms: u64,
}

/// That a file, under a name, begins at a run.
struct Claim {
    name: Option<u64>,
    file: u64,
    run: usize,
}

impl OldLedger {
    /// `text` is what the progress key `key` held.
    pub async fn read(
        store: &impl Store,
        share: &Share,
        key: &str,
        text: &[u8],
    ) -> anyhow::Result<OldLedger> {
        let mut whole = Vec::new();
        for page in 0..OldLedger::decode(text).with_context(|| meddled_with(key))?.pages {
            let key = format!("{key}/page-{page}");
            let page = store.get(&share.partition, &key.clone().into()).await?;
            whole.extend(page.with_context(|| meddled_with(&key))?.value);
        }
        let is_whole = |it: &OldLedger| {
            !it.runs.is_empty() && it.claims.iter().all(|claim| claim.run < it.runs.len())
        };
        let old = OldLedger::decode(&[&whole, text].concat()).filter(is_whole);
        let mut old = old.with_context(|| meddled_with(key))?;
        if let (None, Some(log)) = (old.end, &share.log) {
            let records = store.latest(&share.partition, log).await?;
            let last = records.iter().rfind(|it| it.kind.target().is_none());
            old.end = last.map(|it| End { time_ms: it.time.0, hash: None });
        }
        Ok(old)
    }

    /// Whether release 0.2 noted the file's name here.
    pub fn shows_a_run_by_0_2(&self, file: &File) -> bool {
        let name = file.part.as_deref().map(name_hash);
        name.is_some() && self.claims.iter().any(|it| (it.name, it.file) == (name, OF_0_2))
    }

    /// The number of the file's own run, and the entries that it took.
    pub fn run_of(&self, file: &File, share: &Share) -> Option<(usize, Digest)> {
        let name = file.part.as_deref().map(name_hash);
        let claims = self.claims.iter().filter(|it| it.name == name && !it.is_nameless(share));
        let claimed = claims.min_by_key(|it| it.file != file.hash).map(|it| it.run);
        // Keys are taken for the file's only if they are just its own, and it cannot be a further part.
        let is_rerun = (name.is_none() || file.was_run_by_0_2)
            && self.claims.iter().any(|it| it.is_nameless(share))
            && share.all
                == std::cmp::max_by_key(self.runs[0].opening, self.runs[0].all, |it| it.entries);
        claimed.or(is_rerun.then_some(0)).map(|run| (run, self.runs[run].all))
    }

    pub fn runs(&self) -> usize {
        self.runs.len()
    }

    pub fn latest_ms(&self) -> u64 {
        self.runs.iter().map(|it| it.latest_ms).max().unwrap_or(0)
    }

    /// Whether the file is known to come after the first `count` runs.
    pub fn is_followed_by(&self, file: &File, share: &Share, count: usize) -> bool {
        let claims = |run| self.claims.iter().filter(move |it| it.run == run);
        let is_the_first_file = |run| {
            let is_another = |it: &Claim| !it.is_nameless(share) && it.file != file.hash;
            run == 0 && claims(run).all(|it| it.name.is_none() && is_another(it))
        };
        // Times do not settle it for a number, since a name's hash may hide a higher one.
        let is_dated_later =
            |run: usize| number(&file.part).is_none() && file.is_after(self.runs[run].latest_ms);
        // Release 0.3 let parts in late, so the last run need not be the latest.
        file.is_after_old() || (0..count).all(|run| is_dated_later(run) || is_the_first_file(run))
    }

    /// Whether a log's first record in the file is the first of some run.
    pub fn has_opening_of(&self, share: &Share) -> bool {
        let first = share.head.first().map(|&hash| Digest::default().then(hash));
        self.runs.iter().any(|run| Some(run.opening) == first)
    }

    fn decode(text: &[u8]) -> Option<OldLedger> {
        let OldLedger { mut runs, mut claims, mut pages, mut end } = OldLedger::default();
        let digest = |entries, hash| Digest { entries, hash };
        let claim = |name, file, run| Claim { name: Some(name).filter(|&it| it != 0), file, run };
        let number = |text| u64::from_str_radix(text, 16).ok();
        for line in str::from_utf8(text).ok()?.lines() {
            let (word, rest) = line.split_once(' ')?;
            match (word, &rest.split(' ').map(number).collect::<Option<Vec<_>>>()?[..]) {
                ("run", &[a, b, c, d, _, latest_ms]) => {
                    runs.push(Run { opening: digest(a, b), all: digest(c, d), latest_ms })
                }
                ("pages", &[count]) => pages = count,
                ("claim", &[name, file, run]) => claims.push(claim(name, file, run as usize)),
                ("tail", &[time_ms, _, ref hashes @ ..]) => {
                    end = Some(End { time_ms, hash: hashes.last().copied() })
                }
                ("names", _) => {}
                (name, &[a, b, c, d]) => {
                    claims.push(claim(number(name)?, OF_0_2, runs.len()));
                    let (opening, all) = (digest(a, b), digest(c, d));
                    runs.push(Run { opening, all, latest_ms: u64::MAX })
                }
                _ => return None,
            }
        }
        Some(OldLedger { runs, claims, pages, end })
    }
}

impl Claim {
    /// Whether it is for keys that release 0.2 took from a file whose name it did not keep.
    fn is_nameless(&self, share: &Share) -> bool {
        self.file == OF_0_2 && share.log.is_none()
    }
}
