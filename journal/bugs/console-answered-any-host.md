# An unsecured console answered any `Host`

**How it showed.** A node on loopback served `/console/state.json` to a request for `rebound.example`. So a web page that pointed its own name at
127.0.0.1 could have read the cluster's state, though no data.

**Cause.** Nothing looked at the header.

**Fix.** Without `--certs` or `--insecure`, the `--http` port answers 421 unless the request is for `localhost` or an IP address.

**Test.** `front_end::a_node_that_only_loopback_guards_answers_no_foreign_name`.

**Cost.** A local proxy or scraper that sends another name must be changed, or the node given `--insecure`.
