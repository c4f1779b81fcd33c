# TLS records are opened and sealed in place

## The problem

In `crowd` at 30,000 writes/s, a call on a stream cost the front end 20.6 µs: 9.6 in the kernel and 11.0 outside it. By the profile, about 3.6 of those were TLS, although a call has only a few hundred bytes to encrypt.

| Part of TLS | µs a call |
|---|---|
| rustls and tokio-rustls: queues of chunks, the deframer's buffer, and a boxed cipher for each direction | 1.0 |
| Their allocations and copies, estimated from the allocator's and `memmove`'s shares | 0.4 |
| Fetching their 1.2 KB of state for each read and each write, estimated likewise | 0.35 |
| `ring`, mostly waiting for keys that no prefetch could reach | 1.1 |
| `writev`, which rustls uses for a single buffer too, and which passes through the file system's layer where `send` does not | 0.7 |

## Options

| Option | Verdict |
|---|---|
| rustls's unbuffered interface for the whole connection | By reading 0.23.49, it still puts each opened record in a queue of vectors, allocates one for each record that it seals, and boxes the keys. It would have saved `writev` and little else. Not built |
| Another provider of AES-GCM | `ring` already uses VAES here, and its time was misses of the cache. Not tried |
| The kernel's TLS | It needs a module that many machines lack, so there would be two paths. Not tried |
| **rustls for the handshake and the key schedule, and our own framing around `ring`** | Chosen. rustls documents this use, as its `kernel` interface |

The price is about 300 lines that guard every secured connection. They do no cryptography of their own, and choose only the nonce, which is the record's number.
There is one implementation for the node's clients, its links, its HTTP port and the Rust client, since a listener does not know which it has until the handshake is over. The gateway's own port still uses tokio-rustls.

A Rust dialer now offers AES-128-GCM first. The key exchanges and certificates have that strength anyway, and SHA-256 has instructions of its own where SHA-384 has none. That was not measured by itself.

## What differs from rustls

- A record that breaks a rule ends the connection with no alert. A handshake that fails still sends one.
- One limit of 32 records in a row without data covers empty records, key updates, tickets and warnings. rustls has one for each.

## Figures

The change was made together with [rounds in phases](rounds-in-phases.md), which has the totals. Its own gain comes from the profiles before and after, on a shared machine:
`ring` and the framing took 0.65 µs a call and `send` had no such overhead, so it saves about 2.9 of the 20.6. The later profile was at 50,000 writes/s, where everything is a little warmer.

## How it is checked

Each end runs against rustls's own record layer, with all three ciphers, at lengths on both sides of a record's, and with keys replaced by either end. Other tests alter each byte of a record, repeat one, skip one, cut the stream at every size, and break each rule.
The Go and Python clients' tests of credentials meet it with Go's TLS and BoringSSL. It is not fuzzed, since nothing that a fuzzer made would get past the tag.
