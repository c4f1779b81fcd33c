# A tenant could push out an admin's drops, and a stream that failed was `ok`

**Found by** an independent test.

**How it showed.** By reading: an admin's drops shared the log `data` with every tenant's, and an export was recorded as `ok` however it ended.

**Cause.** The log was chosen by the kind of event, and the outcome was taken from the answer's headers.

**Fix.** An admin's drops go in the log `admin`. A call is recorded with the status in its trailers, or as `unknown` if its caller leaves first.

**Tests.** `security::audit`: `an_admins_drop_is_in_the_log_that_no_tenant_can_fill` and `an_export_that_its_caller_leaves_is_not_recorded_as_ok`.

**Cost.** An application that runs as an admin and drops without pause can push out other admins' lines.
