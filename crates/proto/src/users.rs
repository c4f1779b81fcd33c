//! Users, to and from their messages.

use flotilla_types::{Role, TokenHash, User};

use crate::v1;

impl v1::Rights {
    pub fn new(role: Role, prefixes: Vec<String>) -> v1::Rights {
        v1::Rights { role: role as i32, prefixes }
    }
}

impl v1::User {
    /// With `None`, the name has been revoked.
    pub fn of(name: &str, user: Option<&User>) -> v1::User {
        let Some(user) = user else { return v1::User { name: name.into(), ..Default::default() } };
        v1::User {
            name: name.into(),
            rights: Some(v1::Rights::new(user.role, user.prefixes.clone())),
            token_sha256: user.token_sha256.iter().map(|it| it.0.to_vec().into()).collect(),
            weight: Some(user.weight.get()),
            max_rate: Some(user.max_rate.map_or(0, u32::from)),
        }
    }

    /// What `before` becomes with the fields that are set here, and with these tokens too. `None` without rights.
    pub fn laid_over(&self, before: Option<&User>) -> Result<Option<User>, String> {
        let mut user = match (&self.rights, before.cloned()) {
            (None, None) => return Ok(None),
            (None, Some(user)) => user,
            (Some(v1::Rights { role, prefixes }), before) => {
                let role = Role::numbered(*role).ok_or("the roles are read, write and admin")?;
                let rest = before.unwrap_or_else(|| User::new(role, Vec::new()));
                User { role, prefixes: prefixes.clone(), ..rest }
            }
        };
        for hash in &self.token_sha256 {
            let hash = hash[..].try_into().or(Err("a token's hash has 32 bytes"))?;
            user.token_sha256.push(TokenHash(hash));
        }
        let mut seen = std::collections::HashSet::new();
        user.token_sha256.retain(|&hash| seen.insert(hash));
        if let Some(weight) = self.weight {
            user.weight = weight.try_into().map_err(|error| format!("{error}"))?;
        }
        user.max_rate = self.max_rate.map_or(user.max_rate, |rate| rate.try_into().ok());
        user.check(&self.name).map(|()| Some(user))
    }
}
