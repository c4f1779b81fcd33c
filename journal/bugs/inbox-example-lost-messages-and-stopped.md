# The inbox example lost messages, and could be stopped by one

**Found by** two independent tests. Users are told to copy this example.

| How it showed | Cause | Fix |
|---|---|---|
| A restored room's messages reached nobody | It compared the version of a member's key with a message's position. A restore gives keys new versions, and keeps positions | The key's value is the position after which the member joined |
| A phone was not told that it had missed messages | The token of an empty inbox stayed 0, which ignores trims | It is the trim mark, or 1 |
| One message in a room with a name of 1,015 bytes stopped its share for good | A delivery that is `INVALID` was sent again for ever | It is logged and left out, and `join` refuses such names |
| One message that was nested 200,000 deep killed every worker | `RecursionError` was not caught | It counts as a message from nobody |

Reading for the same mistakes showed two more. A room's or a member's name that is not UTF-8 stopped a worker too. And a restore writes a room's records before its keys, so a worker that keeps up would have found no members, even with the first fix. It now waits while the room has the restore's progress key.

`join` does not guard on the log's end, as the tester proposed. In a busy room it might never succeed, and without the guard a member only gets the messages that were sent while it joined.

**Tests.** The last three in `examples/inbox/test_inbox.py`.

**Cost.** One more read for each room in a batch. An interrupted restore holds up that room's worker until it is run again. A member's key with an empty value, as the old example wrote it, gets every message that is still to be delivered.
