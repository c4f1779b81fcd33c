# Encrypted backups

**The problem.** Backups leave the machines, and held every message in the clear. A bucket's own encryption protects nothing from whoever can read the bucket.

| Option | Verdict |
|---|---|
| AES-GCM from `ring`, in a format of our own | It needs no new crate, and is the fastest. But we would own the derivation of keys and the framing, where most such mistakes are made |
| A shard's file as one file of age | A reader asks for a few megabytes at a time and holds nothing open between, since a merge reads many files at once. age's reader wants one stream |
| **Each frame, manifest and receipt as a file of age** | Built. Framing, hashes and digests are unchanged, and are of the stored bytes, so an increment checks earlier files without decrypting them |

The price is a header and an exchange of keys for each frame, which matters only for shards that hold almost nothing.
The `age` crate calls each of its versions before 1.0 a beta. We took it since the format is specified, and has a second implementation by which a frame can be opened.

The command needs the secret key even to write, since it reads every file back. So the public half is never stored or shown, and nobody without the key can make a manifest that it would take.
With a key, a plain manifest is refused. Otherwise whoever can write to the place could swap in a plain backup of their own.

A key that is wrong is an error, and never damage. Damage makes an increment copy its shards whole, which would have mixed two keys in one place.

**Not built:** replacing a key without a new backup. It needs a wrapped key in a file that is overwritten, and no file of a backup ever is.
