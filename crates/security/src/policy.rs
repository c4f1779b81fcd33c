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
                | "BeginRestore" | "ProposeMaxAges" | "ReadEntries",
            ) => Role::Admin,
            _ => Role::Node,
        })
    }

    pub fn of_http(method: &Method, path: &str) -> Need {
        match (method.is_safe(), path) {
            (true, "/healthz" | "/readyz" | "/stoppable") => Need::Nothing,
            (true, _) => Need::Role(Role::Read),
            (false, _) => Need::Role(Role::Admin),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_is_not_listed_is_closed_to_clients() {
        for path in
            ["", "/", "/new.Service/Get", "/flotilla.v1.Store/New", "//flotilla.v1.Store/Get"]
        {
            assert_eq!(Need::of_grpc(path), Need::Role(Role::Node), "{path}");
        }
    }
}
