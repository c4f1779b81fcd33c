//! The gRPC services. They only check and translate; the work is done elsewhere.

mod admin;
mod internal;
mod oversight;
mod users;

use flotilla_proto::metadata::{check_pin, name_in};
use flotilla_proto::status_from_error;
use flotilla_types::{Error, HistoryName, ShardId};
use tonic::{Request, Response, Status};

use crate::attempts::not_begun;
use crate::{ABOUT_INIT, Control, Membership, names};

type Reply<T> = Result<Response<T>, Status>;

impl<L> Control<L> {
    /// Refuses a caller with no name if this node may have been given up. The refusal is one that clients try again
    /// after, since this may be the only such node.
    pub fn check_doubts(&self, name: Option<HistoryName>) -> Result<(), Error> {
        (name.is_some() || self.0.doubts.borrow().is_empty()).then_some(()).ok_or(Error::NoQuorum)
    }

    /// Admits an operator's call under any name that this history has had.
    fn admit<T>(&self, request: &Request<T>) -> Result<Membership, Status> {
        let membership = self.admit_any_name(request)?;
        let name = name_in(request.metadata().as_ref());
        name.and_then(|it| membership.map.lineage().check_known(it)).map_err(status_from_error)?;
        Ok(membership)
    }

    /// Admits an operator's change. It takes a name since which the directory has lost nothing.
    fn admit_change<T>(&self, request: &Request<T>) -> Result<Membership, Status> {
        let membership = self.admit_any_name(request).map_err(not_begun)?;
        let check = |name| {
            self.check_doubts(name)?;
            membership.map.lineage().check_shard(name, ShardId::DIRECTORY)
        };
        let checked = name_in(request.metadata().as_ref()).and_then(check);
        checked.map_err(|error| not_begun(status_from_error(error)))?;
        Ok(membership)
    }

    /// Admits a call that was made by a map, if this node has that map's name or has promised it. A caller that is
    /// only behind soon has the new map, and asks again.
    fn admit_peer<T>(&self, request: &Request<T>) -> Result<Membership, Status> {
        let membership = self.admit_any_name(request)?;
        let name = name_in(request.metadata().as_ref()).map_err(status_from_error)?;
        if self.0.seat.names().goes_by(name) {
            return Ok(membership);
        }
        let [theirs, ours] = [name, membership.map.name()].map(names::in_words);
        let addr = &self.0.settings.advertise;
        Err(not_begun(Status::unavailable(format!(
            "{addr} has {ours}, and the caller has {theirs}"
        ))))
    }

    /// Admits a call that only a member can answer, and only for its own cluster.
    fn admit_any_name<T>(&self, request: &Request<T>) -> Result<Membership, Status> {
        let membership = self.0.in_good_standing().ok_or_else(|| {
            let addr = &self.0.settings.advertise;
            Status::unavailable(format!("{addr} is not in a cluster yet. {ABOUT_INIT}"))
        })?;
        check_pin(request.metadata(), membership.map.cluster())
            .map_err(|error| Status::permission_denied(error.to_string()))?;
        Ok(membership)
    }
}
