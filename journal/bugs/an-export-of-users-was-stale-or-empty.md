# An export of users was stale, or empty, in silence

**Found by** an independent test.

**How it showed.** A node that was cut off answered `user export` with a user who had been revoked, and the import brought the token back. The empty file that a failed export left was imported with success.

**Cause.** The node answered from its own map when it reached nobody. Any TOML without unknown keys was a list of users.

**Fix.** An export first goes through the directory, as the rules of a backup do, and so fails without it. It begins and ends with a comment, and an import refuses a file that has only the first, or no list at all. `user list` must work without the directory, so it warns instead.

**Tests.** `security::users::an_export_needs_the_directory_and_what_a_failed_one_leaves_is_not_imported`, and `an_export_is_imported_only_if_it_is_whole`, which cuts one at every byte.

**Cost.** There is no export while the directory is down. An export of release 0.4 has no such comments, so one that was cut between two users is still taken.
