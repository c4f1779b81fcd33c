# `ReadMany` passed a user's ceiling

**Found by** an attack on users' shares.

**How it showed.** A user with a ceiling of 20 calls a second had hundreds of reads answered in one `ReadMany`. The manual allows a second's worth at once.

**Cause.** The ceiling asked only whether any credit was left, and let a message overdraw it. A stream's message is cut to the credit before that, but `ReadMany` was not. The debt was repaid later, unless the user stayed away for 30 s and was forgotten.

**Fix.** Admission refuses any load of more calls than the credit, so no later kind of call can make the same mistake. `ReadMany` runs as many reads as there is credit for, and refuses the others one by one.
`WriteMany` was right, since each of its writes is admitted by itself.

**Test.** `a_ceiling_counts_each_of_many_reads_or_writes`.
