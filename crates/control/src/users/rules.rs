//! Which changes of the cluster's users are allowed, and what they come to. Pure.

use std::collections::{BTreeMap, HashSet};

use flotilla_proto::v1::user_change::Action;
use flotilla_proto::v1::{self, UserChange};
use flotilla_types::{TokenHash, User, Users};

use crate::wire;

/// Every node stores them with every version of the map.
pub(crate) const MOST_BYTES: usize = 1 << 20;
/// A revocation may go this far beyond, so that a full list does not keep anyone from being shut out.
const SPARE_BYTES: usize = 256 << 10;
pub(crate) const LONGEST_NAME: usize = 256;

/// Makes all of the changes, or returns why not.
pub(crate) fn amend(users: &Users, change: &wire::UsersChange) -> Result<Users, String> {
    let Some(request) = &change.request else { return Ok(users.clone()) };
    let in_file: HashSet<_> = change.names_in_file.iter().collect();
    let (mut next, mut only_revokes) = (users.clone(), true);
    for change @ UserChange { user, .. } in &request.changes {
        let user = user.as_ref().filter(|it| (1..=LONGEST_NAME).contains(&it.name.len()));
        let user = user.ok_or(format!("a user's name has from 1 to {LONGEST_NAME} bytes"))?;
        let known = match next.by_name.get(&user.name) {
            Some(Some(user)) => Known::InCluster(user),
            Some(None) => Known::Revoked,
            None if in_file.contains(&user.name) => Known::InFile,
            None => Known::No,
        };
        let entry = outcome(change.action(), user, known, request.is_import)?;
        next.by_name.insert(user.name.clone(), entry);
        only_revokes &= change.action() == Action::Revoke;
    }
    check_tokens(&next.by_name)?;
    let (bytes, most_bytes) =
        (size_of(&next), MOST_BYTES + SPARE_BYTES * usize::from(only_revokes));
    if bytes > most_bytes.max(size_of(users)) {
        return Err(format!(
            "the cluster's users would take {bytes} bytes, and the limit is {most_bytes}"
        ));
    }
    Ok(next)
}

#[derive(Clone, Copy)]
enum Known<'a> {
    InCluster(&'a User),
    Revoked,
    /// That of the node which took the call.
    InFile,
    No,
}

/// The name's next entry.
fn outcome(
    action: Action,
    change: &v1::User,
    known: Known,
    is_import: bool,
) -> Result<Option<User>, String> {
    let (name, has_tokens) = (&change.name, !change.token_sha256.is_empty());
    let new = || {
        change.laid_over(None)?.map(Some).ok_or(format!("{name} is a new user, and needs a role"))
    };
    match (action, known) {
        (Action::Unspecified, _) => Err("a change has no action".into()),
        // An old copy must not bring back a token or a right that has been taken away since.
        (Action::Add, Known::InCluster(user)) if is_import => Ok(Some(user.clone())),
        (Action::Add, Known::Revoked) if is_import => Ok(None),
        (Action::Add, Known::InFile) if is_import => new(),
        (Action::Add, Known::No) => new(),
        (Action::Add, Known::InCluster(user)) => change.laid_over(Some(user)).and_then(|next| {
            let is_same = |it: &User| (it.role, &it.prefixes) == (user.role, &user.prefixes);
            let advice = "Leave out the role, or change them with `flotilla user set`";
            next.filter(is_same)
                .map(Some)
                .ok_or(format!("{name} has other rights already. {advice}"))
        }),
        (Action::Set, Known::InCluster(user)) => change.laid_over(Some(user)),
        (Action::Revoke, Known::InCluster(user)) if has_tokens => {
            without_tokens(user, change).map(Some)
        }
        (Action::Revoke, Known::InCluster(_) | Known::Revoked) => Ok(None),
        (Action::Revoke, Known::InFile) if !has_tokens => Ok(None),
        (Action::Revoke, Known::No) if is_import && !has_tokens => Ok(None),
        (_, Known::Revoked) => Err(format!(
            "{name} has been revoked. A name is never used again, since a certificate or a file may still have it"
        )),
        (_, Known::InFile) => Err(format!(
            "{name} is a user of access.toml. Change it there, or move it into the cluster with `flotilla user import`"
        )),
        (_, Known::No) => Err(format!("there is no user {name}")),
    }
}

fn without_tokens(user: &User, change: &v1::User) -> Result<User, String> {
    let mut next = user.clone();
    for start in &change.token_sha256 {
        let is_named =
            |it: &TokenHash| start.len() >= TokenHash::ID_BYTES && it.0.starts_with(start);
        if !user.token_sha256.iter().any(is_named) {
            return Err(format!(
                "{} has no such token. `flotilla user list` shows their ids",
                change.name
            ));
        }
        next.token_sha256.retain(|hash| !is_named(hash));
    }
    Ok(next)
}

/// Otherwise a token would outlive the revocation of its user.
fn check_tokens(users: &BTreeMap<String, Option<User>>) -> Result<(), String> {
    let mut seen = HashSet::new();
    let mut tokens = users.iter().flat_map(|(name, user)| {
        user.iter().flat_map(|user| &user.token_sha256).map(move |hash| (name, hash))
    });
    match tokens.find(|&(_, hash)| !seen.insert(hash)) {
        Some((name, _)) => Err(format!("{name} and another user would have the same token")),
        None => Ok(()),
    }
}

fn size_of(users: &Users) -> usize {
    let mut bytes = Vec::new();
    users
        .by_name
        .iter()
        .for_each(|(name, user)| Users::encode_entry(&mut bytes, name, user.as_ref()));
    bytes.len()
}

#[cfg(test)]
mod tests {
    use flotilla_types::Role;

    use super::*;

    fn user(name: &str, role: Option<Role>, tokens: &[u8]) -> v1::User {
        v1::User {
            name: name.into(),
            rights: role.map(|role| v1::Rights::new(role, vec!["a/".into()])),
            token_sha256: tokens.iter().map(|&byte| vec![byte; 32].into()).collect(),
            ..Default::default()
        }
    }

    fn change(
        users: &mut Users,
        action: Action,
        user: v1::User,
        is_import: bool,
    ) -> Result<(), String> {
        let changes = vec![UserChange { action: action.into(), user: Some(user) }];
        let request = Some(v1::ChangeUsersRequest { changes, is_import, change_id: 0 });
        *users = amend(users, &wire::UsersChange { request, names_in_file: vec!["filed".into()] })?;
        Ok(())
    }

    /// `ann` writes with tokens 1 and 2, `gone` has been revoked, and `filed` is in the node's file.
    fn users() -> Users {
        let ann = user("ann", Some(Role::Write), &[1, 2]).laid_over(None).unwrap();
        Users { version: 2, by_name: [("ann".into(), ann), ("gone".into(), None)].into() }
    }

    #[test]
    fn each_change_has_its_outcome_or_its_refusal() {
        use Action::{Add, Revoke, Set};
        use Role::{Admin, Read, Write};
        // The name's role and tokens afterwards, or words of the refusal.
        type Outcome = Result<Option<(Role, &'static [u8])>, &'static str>;
        let cases: [(_, _, _, Outcome); 20] = [
            (Add, user("bob", Some(Read), &[3]), false, Ok(Some((Read, &[3])))),
            (Add, user("bob", None, &[3]), false, Err("needs a role")),
            (Add, user("bob", Some(Admin), &[]), false, Err("no prefix can limit")),
            (Add, user("bob", Some(Read), &[1]), false, Err("the same token")),
            (Add, user("", Some(Read), &[]), false, Err("a user's name")),
            (Add, user("ann", None, &[2, 3]), false, Ok(Some((Write, &[1, 2, 3])))),
            (Add, user("ann", Some(Read), &[3]), false, Err("other rights")),
            (Add, user("ann", Some(Read), &[3]), true, Ok(Some((Write, &[1, 2])))),
            (Add, user("gone", Some(Read), &[]), false, Err("never used again")),
            (Add, user("gone", Some(Read), &[]), true, Ok(None)),
            (Add, user("filed", Some(Read), &[3]), false, Err("a user of access.toml")),
            (Add, user("filed", Some(Read), &[3]), true, Ok(Some((Read, &[3])))),
            (Set, user("ann", Some(Read), &[]), false, Ok(Some((Read, &[1, 2])))),
            (Set, user("gone", Some(Read), &[]), true, Err("never used again")),
            (Revoke, user("ann", None, &[1]), false, Ok(Some((Write, &[2])))),
            (Revoke, user("ann", None, &[3]), false, Err("no such token")),
            (Revoke, user("ann", None, &[]), false, Ok(None)),
            (Revoke, user("filed", None, &[]), false, Ok(None)),
            (Revoke, user("bob", None, &[]), false, Err("there is no user")),
            (Revoke, user("bob", None, &[]), true, Ok(None)),
        ];
        for (action, user, is_import, expected) in cases {
            let (mut users, case) = (users(), format!("{action:?} {user:?} {is_import}"));
            match (change(&mut users, action, user.clone(), is_import), expected) {
                (Err(why), Err(words)) => assert!(why.contains(words), "{case}: {why}"),
                (Ok(()), Ok(expected)) => {
                    let tokens =
                        |it: &User| Vec::from_iter(it.token_sha256.iter().map(|it| it.0[0]));
                    let found = users.by_name[&user.name].as_ref().map(|it| (it.role, tokens(it)));
                    assert_eq!(found, expected.map(|it| (it.0, it.1.to_vec())), "{case}");
                }
                (found, _) => panic!("{case}: {found:?}"),
            }
        }
    }

    #[test]
    fn a_full_list_takes_no_more_users_and_still_takes_revocations() {
        let (mut users, large) = (users(), User::new(Role::Read, vec!["a".repeat(MOST_BYTES)]));
        users.by_name.insert("large".into(), Some(large));
        let refusal = change(&mut users, Action::Add, user("bob", Some(Role::Read), &[]), false);
        assert!(refusal.unwrap_err().contains("the limit is"));
        change(&mut users, Action::Revoke, user("filed", None, &[]), false).unwrap();
        change(&mut users, Action::Set, user("ann", Some(Role::Read), &[]), false).unwrap();
    }
}
