# An import moved an admin in silence

**Found by** an independent test.

**How it showed.** `user import` of a file with a new admin said that admins stay in the file. `cert revoke` then did nothing to that admin.

**Cause.** Only an admin whom the answering node's own file had was left there.

**Fix.** The command lists the users afterwards, and names the admins of the file that the cluster now keeps.

**Considered.** Leaving out every admin. But an export has the same form as `access.toml`, and must carry its admins to the new cluster.

**Tests.** `security::users::an_import_names_the_admins_that_it_has_moved_into_the_cluster`.

**Cost.** Two more calls for an import.
