# `/metrics` named every group

**Found by** an independent test.

**How it showed.** By reading: any user, even one with no data, saw all consumer groups' names as labels.

**Cause.** One page is made for all readers.

**Fix.** A group's lines are left out for a reader who may not read its partition.

**Tests.** `security::groups::the_metrics_name_a_group_only_to_those_who_may_read_it`.

**Cost.** A copy of the page for each reader. A scraper needs the prefix `flotilla/group/` for the alert on lag.
