# Uploads to S3 never got past silent addresses

**Found by** an independent test. It was a regression in 0.3.

**How it showed.** The storage's name had four addresses. With the first switched off, a backup of 150 bytes took 31 s. With two off it had not ended after 90 s. It now takes 2 s with two off.

**Cause.** Uploads have an HTTP client of their own, so that a slow one is not taken for a silent one. Its comment said that it reached the storage as the library's client does, but it copied only the settings for proxies and certificates. It had no limit on connecting, and every retry began at the first address.

**The whole kind.** I went through the library's builder line by line. The uploader also lacked its refusal of plain HTTP, its user agent, the settings of its pool and the switch that distrusts the system's certificates. It now takes each of them, and only HTTP/2 is left to downloads.
One client for both would be simpler, but the library neither lends out its own nor takes a body that can be watched. Links and clients dial [through one racing dialer](../decisions/name-lookups.md#several-addresses), which this did not touch.

**Tests.** `uploads_and_downloads_get_past_addresses_that_are_switched_off` and `an_uploads_retries_get_past_addresses_that_connect_and_say_nothing`, in `crates/backup`.
