//! The gRPC services. They only check and translate; the work is done elsewhere.

mod admin;
mod internal;

use flotilla_proto::metadata::check_pin;
use tonic::{Request, Response, Status};

use crate::{ABOUT_INIT, Control, Membership};

type Reply<T> = Result<Response<T>, Status>;

impl<L> Control<L> {
    /// Admits a call that only a member can answer, and only for its own cluster.
    fn admit<T>(&self, request: &Request<T>) -> Result<Membership, Status> {
        let membership = self.0.in_good_standing().ok_or_else(|| {
            let addr = &self.0.settings.advertise;
            Status::unavailable(format!("{addr} is not in a cluster yet. {ABOUT_INIT}"))
        })?;
        check_pin(request.metadata(), membership.map.cluster())
            .map_err(|error| Status::permission_denied(error.to_string()))?;
        Ok(membership)
    }
}
