# Settings that could mean two things

## The problem

`dead_after = "5M"` was five months, and `stamp_dir = "~/stamps"` made a folder named `~` in the working directory, on whichever disk that was. Looking for their like found more:
`--data-dir=~/data` (no shell expands after `=`), an empty `stamp_dir`, a rate of `100 Mb` taken for megabytes, `catch_up_rate = 100` taken for bytes, and `FLOTILLA_LOG=warning`,
which was read as a module's name and silenced the whole log. The default `memory` also ignored `memory.high`, and no node said what figure it went by.

## The rule

| The text | What happens | Why |
|---|---|---|
| Has two likely meanings: `5M`, `100Mb`, `~/x`, `$HOME/x` | Refused, with both spellings | Reading `5M` as minutes would turn someone's `max-age 3M` into deletion after three minutes. Expanding `~` would move a running node's stamps, and a service's home is seldom where its operator thinks |
| Has one meaning, which is probably a slip: `100` bytes a second, `5ms`, a `memory` above the limit | A warning | Tests use such values on purpose, and a limit may be raised after the start |
| Is harmless to strip: a byte order mark, an accent in a comment | Accepted | OpenSSL accepts it too |

`memory = "4 Gb"` is still taken for bytes, since nobody measures memory in bits. Only paths that get created are checked: any other already fails by name.

A mark in the middle of `ca.crt`, from joining two files to change authorities, hid the second certificate without any error. So it is stripped from the start of every line.
