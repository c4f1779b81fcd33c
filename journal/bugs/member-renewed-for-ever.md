# A member could renew its lease for ever and deliver nothing

**Found by** a review of the code.

**Cause.** A member wrote its lease again and again until half of it was left. While writes took from 2 to 3.5 s that never happened, and it noticed neither its worker's leaving nor its 6 s.

**Fix.** It writes once, and ends if its lease may have run out even so.

**Test.** `a_member_whose_writes_are_slow_still_notices_that_its_worker_has_gone`.

**Cost.** None that we know of.
