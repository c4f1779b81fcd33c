# A move left two of three voters in one rack

**How it showed.** `membership::a_move_never_leaves_two_of_three_voters_in_one_rack` failed once moves [waited their turn](../decisions/repair-budget.md), so that new maps came in the middle of them. It lasted until the next step of the move.

**Cause.** A group had four voters, and its new leader demoted one without promoting any. It looked at racks only to make room for a promotion. It also took a voter that had yet to answer it for one that was behind.

**Fix.** Of the unwanted voters that are well, it demotes one that shares a rack with any other voter.
