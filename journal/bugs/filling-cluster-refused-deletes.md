# A cluster that was filling up refused the deletes that would free it

**How it showed.** In the last seconds before `DISK_FULL`, over half of all trims got `OVERLOADED`.

**Cause.** They waited in the throttle behind the writes that it was slowing for want of space.

**Fix.** Writes that only free space pass the throttle, unless the node's own checkpoints or compactions are behind.

**Test.** The story `resources::a_cluster_that_is_filling_up_slows_puts_and_not_deletes`.

**Cost.** Followers' backlogs no longer slow deletes gradually. They still stop them, once the followers are congested.
