# A denied listing was not audited

**Found by** an independent test.

**How it showed.** A tenant asked for another's partitions, was denied, and had no line in the audit log.

**Cause.** The listing was refused before it reached `Pass::check`, which tells the log.

**Fix.** With no prefix in common, that is called with the prefix that was asked for.

**Tests.** `security::audit::a_denied_listing_has_a_line`.

**Cost.** None.
