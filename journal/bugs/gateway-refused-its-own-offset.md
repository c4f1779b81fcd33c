# The gateway refused the offset that it offered

After writes were lost, a 410 offered the offset just before `resume_from`. That position is the shard's. If another room had written last, it lay beyond the log's end, and the gateway takes such an offset for another history's. So the reader got a second 410, until the next append.

The gateway now offers the offset of the log's last record before that position, or `-1` if there is none. That costs one more read for each such refusal. Loosening the check of the end would have cost nothing, but a shard that has never skipped refuses no cursor itself.

Test: `a_gateway_takes_the_offset_that_it_offers_though_another_room_wrote_last`.
