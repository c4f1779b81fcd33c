# A one-way cut held an election open

**How it showed.** Simulator seed 520007269, on `c134a5d`. Two connected voters had just voted for the third when it, and most of
their other neighbours, stopped hearing them. They never campaigned, and their shard took no write.

**Cause.** A node takes the lag of its median link for its own wait. Beats still came from the deaf nodes and echoed nothing new, so
their lag grew with the clock, and the wait with it. A ballot is given three times the voters' wait, and so never ran out.

**Fix.** A peer that does not hear us is down, and is left out of the median.

**Test.** `failover::two_voters_elect_though_their_candidate_and_most_neighbours_stop_hearing_them`. **Cost.** None known.
