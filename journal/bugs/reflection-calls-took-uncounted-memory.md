# A token that may see no data took 443 MiB with reflection calls

**How it showed.** A `--no-data` token opened 7,200 reflection calls and read no answer. A node with `memory = "1 GiB"`, and so 192 MiB for connections, grew by 443 MiB.

**Cause.** Each call was charged 16 KiB and held about 63 KB. Its task queues answers behind a first one that is too short for the limit on buffers to count.

**Fix.** A reflection call is charged 128 KiB, whoever makes it. Its questions are limited to 1 KiB, since each answer repeats one.

**Test.** `security::open_calls::reflection_calls_are_charged_for_the_answers_that_they_can_hold`.

**Cost.** A node whose room for connections is full refuses reflection, even as the first call of a connection.
