//! The pass of each credential that a node accepts, from its file and its cluster's users together.

use std::collections::{HashMap, HashSet};
use std::hash::{Hash, Hasher};
use std::sync::Arc;

use flotilla_types::{Error, Share, TokenHash, User, Users};
use subtle::ConstantTimeEq;

use crate::{AccessFile, Pass, credential};

#[derive(Default)]
pub(crate) struct Passes {
    by_token: HashMap<ConstantTime, Arc<Pass>>,
    /// Every user has one, for a certificate with its name.
    by_name: HashMap<String, (Arc<Pass>, Share)>,
    /// Both kinds, by [`Pass::credential`].
    by_credential: HashMap<String, Arc<Pass>>,
    /// The credentials that the certificates of revoked users would have.
    revoked: HashSet<String>,
}

struct ConstantTime(TokenHash);

impl PartialEq for ConstantTime {
    fn eq(&self, other: &ConstantTime) -> bool {
        self.0.0.ct_eq(&other.0.0).into()
    }
}

impl Eq for ConstantTime {}

impl Hash for ConstantTime {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.0.hash(state);
    }
}

impl Passes {
    pub fn of_token(&self, hash: TokenHash) -> Option<&Arc<Pass>> {
        self.by_token.get(&ConstantTime(hash))
    }

    pub fn of_name(&self, name: &str) -> Option<&Arc<Pass>> {
        self.by_name.get(name).map(|(pass, _)| pass)
    }

    /// Only a revoked name is refused for good. Any other credential may be one that this node has yet to hear of.
    pub fn of_credential(&self, credential: &str) -> Result<&Arc<Pass>, Error> {
        self.by_credential.get(credential).ok_or_else(|| {
            let name = credential.split_once('.').map_or(credential, |(name, _)| name);
            if self.revoked.contains(name) { Error::Unauthenticated } else { Error::NoQuorum }
        })
    }

    pub fn share_of(&self, name: &str) -> Share {
        self.by_name.get(name).map_or_else(Share::default, |&(_, share)| share)
    }

    /// Keeps each pass whose user and rights are the same, so that streams under it carry on.
    pub fn successor(&self, file: &AccessFile, cluster: &Users) -> Passes {
        let of_cluster =
            cluster.by_name.iter().filter_map(|(name, user)| Some((name, user.as_ref()?)));
        let of_file = file.users.iter().filter(|(name, _)| !cluster.by_name.contains_key(*name));
        let mut next = Passes::default();
        for (name, user) in of_cluster.chain(of_file).filter(|it| !file.revoked.contains(it.0)) {
            let User { role, prefixes, token_sha256, .. } = user;
            let keep_or_make = |old: Option<&Arc<Pass>>, token| {
                let same =
                    old.filter(|it| (&it.user, &it.role, it.prefixes()) == (name, role, prefixes));
                same.cloned().unwrap_or_else(|| Pass::new(name, token, *role, prefixes.clone()))
            };
            next.by_name
                .insert(name.clone(), (keep_or_make(self.of_name(name), None), user.share()));
            for &hash in token_sha256 {
                let entry = next.by_token.entry(ConstantTime(hash));
                entry.or_insert_with(|| keep_or_make(self.of_token(hash), Some(hash)));
            }
        }
        next.by_credential = next.all().map(|it| (it.credential.clone(), it.clone())).collect();
        let revoked = cluster.by_name.iter().filter(|it| it.1.is_none()).map(|it| it.0);
        next.revoked =
            revoked.chain(&file.revoked).map(|name| credential(name.as_bytes(), None)).collect();
        next
    }

    /// Revokes each pass that `successor` lacks.
    pub fn retire(self, successor: &Passes) {
        let kept: HashSet<_> = successor.all().map(Arc::as_ptr).collect();
        self.all().filter(|pass| !kept.contains(&Arc::as_ptr(pass))).for_each(|pass| pass.revoke());
    }

    fn all(&self) -> impl Iterator<Item = &Arc<Pass>> {
        self.by_token.values().chain(self.by_name.values().map(|(pass, _)| pass))
    }
}

#[cfg(test)]
mod tests {
    use flotilla_types::Role;

    use super::*;

    fn user(role: Role, token: u8) -> User {
        User { token_sha256: vec![TokenHash([token; 32])], ..User::new(role, vec!["".into()]) }
    }

    fn file<const N: usize>(users: [(&str, User); N]) -> AccessFile {
        AccessFile { users: users.map(|(name, it)| (name.into(), it)).into(), ..<_>::default() }
    }

    #[test]
    fn an_update_revokes_only_the_passes_that_it_changes() {
        let before = file([("a", 1), ("b", 2), ("c", 3)].map(|it| (it.0, user(Role::Write, it.1))));
        let passes = Passes::default().successor(&before, &Users::default());
        let by_name = ["a", "b", "c"].map(|name| passes.of_name(name).unwrap().clone());
        let by_token = [1, 2, 3].map(|it| passes.of_token(TokenHash([it; 32])).unwrap().clone());

        let heavier = User { weight: 5.try_into().unwrap(), ..user(Role::Write, 1) };
        let after = file([("a", heavier), ("b", user(Role::Read, 2)), ("d", user(Role::Write, 3))]);
        let next = passes.successor(&after, &Users::default());
        passes.retire(&next);
        for held in [by_name, by_token] {
            assert_eq!(held.map(|pass| pass.is_revoked()), [false, true, true]);
        }
        assert_eq!(next.share_of("a").weight.get(), 5);
    }

    #[test]
    fn the_clusters_entry_takes_the_place_of_the_files_and_either_can_revoke_a_name() {
        let mut file =
            file([("a", 1), ("b", 2), ("c", 3)].map(|it| (it.0, user(Role::Write, it.1))));
        file.revoked.insert("e".into());
        let reader = |token| Some(user(Role::Read, token));
        let entries = [("b", reader(4)), ("c", None), ("d", reader(5)), ("e", reader(6))];
        let cluster = Users { version: 1, by_name: entries.map(|it| (it.0.into(), it.1)).into() };
        let passes = Passes::default().successor(&file, &cluster);

        let roles = ["a", "b", "c", "d", "e"].map(|name| Some(passes.of_name(name)?.role));
        assert_eq!(roles, [Some(Role::Write), Some(Role::Read), None, Some(Role::Read), None]);
        let holders =
            [1, 2, 3, 4, 5, 6].map(|it| Some(&*passes.of_token(TokenHash([it; 32]))?.user));
        assert_eq!(holders, [Some("a"), None, None, Some("b"), Some("d"), None]);
    }
}
