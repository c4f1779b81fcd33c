//! What each gRPC method and HTTP request needs. A method that is not listed is closed to clients.

use tonic::codegen::http::Method;

use crate::Role;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Need {
    Nothing,
    /// At least this. A call that names a partition is then checked against its pass as well.
    Role(Role),
}

impl Need {
    /// `path` is `/package.Service/Method`.
    pub fn of_grpc(path: &str) -> Need {
        let name = path.strip_prefix('/').and_then(|path| path.split_once('/'));
        Need::Role(match name.unwrap_or_default() {
            ("grpc.health.v1.Health", _) => return Need::Nothing,
            (
                "flotilla.v1.Store",
                "ReverseScan" | "ReadLog" | "ReadMany" | "ListLogs" | "ListPartitions",
            ) => Role::Read,
            ("grpc.reflection.v1.ServerReflection", _)
            | ("grpc.reflection.v1alpha.ServerReflection", _)
            | ("flotilla.v1.Store", "Get" | "Scan" | "Read" | "Follow" | "Stream" | "Routes")
            | ("flotilla.v1.Subscriptions", "Subscribe")
            | ("flotilla.v1.Feed", "Changes" | "LedChanges")
            | ("flotilla.v1.Groups", "ListGroups")
            | ("flotilla.v1.Oversight", "ListSlow")
            | ("flotilla.v1.Admin", "Status" | "Locate" | "MaxAges" | "Top") => Role::Read,
            (
                "flotilla.v1.Store",
                "Put" | "Delete" | "Increment" | "Append" | "Trim" | "SetMaxAge" | "Batch"
                | "BatchIf" | "WriteMany",
            )
            | ("flotilla.v1.Groups", "Consume" | "ResetGroup" | "DeleteGroup")
            | ("flotilla.v1.Admin", "SetMaxAges") => Role::Write,
            (
                "flotilla.v1.Admin",
                "ChangeNodes" | "ConfirmMaxAges" | "Purge" | "GiveUpDamage" | "FinalizeUpgrade"
                | "Hold" | "Release" | "Rebalance" | "SetRacks",
            )
            | ("flotilla.v1.Users", "ChangeUsers" | "ListUsers")
            | ("flotilla.v1.Oversight", "Audit")
            | ("flotilla.v1.Backup", "Export" | "ExportSince" | "Completed" | "Import") => {
                Role::Admin
            }
            // What `init`, `drain`, `vouch`, `recover` and `restore` call. Asking for a seat, or offering one, is for nodes.
            (
                "flotilla.internal.v1.Control",
                "Probe" | "Recall" | "Promise" | "Found" | "FetchMap" | "Report" | "ReportShards"
                | "Rescue" | "PromiseRecovery" | "Submit" | "CheckStoppable" | "Vouch"
                | "BeginRestore" | "ProposeMaxAges" | "ReadEntries" | "ReadSetAside",
            ) => Role::Admin,
            _ => Role::Node,
        })
    }

    /// `is_local` if the request comes from the node's own machine.
    pub fn of_http(method: &Method, path: &str, is_local: bool) -> Need {
        match (method.is_safe(), path) {
            (true, "/healthz" | "/readyz") => Need::Nothing,
            // A yes makes the next stop wait for its turn.
            (true, "/stoppable") if is_local => Need::Nothing,
            (true, "/stoppable") => Need::Role(Role::Admin),
            (true, _) => Need::Role(Role::Read),
            (false, _) => Need::Role(Role::Admin),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_admin_or_the_nodes_own_machine_can_make_its_next_stop_wait() {
        for method in [Method::GET, Method::HEAD] {
            let needs = [true, false].map(|it| Need::of_http(&method, "/stoppable", it));
            assert_eq!(needs, [Need::Nothing, Need::Role(Role::Admin)]);
        }
    }

    #[test]
    fn what_is_not_listed_is_closed_to_clients() {
        for path in
            ["", "/", "/new.Service/Get", "/flotilla.v1.Store/New", "//flotilla.v1.Store/Get"]
        {
            assert_eq!(Need::of_grpc(path), Need::Role(Role::Node), "{path}");
        }
    }
}
