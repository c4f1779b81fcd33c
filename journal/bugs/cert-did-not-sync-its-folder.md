# A power loss could undo what `cert` had just done

**How it showed.** By reading, and then by tracing its syncs. `cert` synced each file before its rename, but not the folder after it. So for some seconds a power loss could bring back a revoked user.

**Fix.** It syncs the folder, and the one above each folder that it has just made. If it may not open a folder, or the file system cannot sync one, it syncs that whole file system. Any other failure is reported, though the file may have been replaced by then.

**Test.** `upkeep::a_revocation_is_on_disk_when_cert_returns` traces the syncs. No power was cut. A folder that may be written but not read was tried by hand.

**Cost.** One more sync for each file.
