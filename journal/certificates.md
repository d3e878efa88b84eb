# Certificates and their log

## The problem

A burst completes 8,000 erasures at once, in a process that also answers status calls, and the log must hold 30 million
entries. An auditor has to be able to check one entry years later with only a public key.

## Sign on demand, commit to a hash

A completion appends only a leaf. The certificate is put together and signed when somebody asks for it, which takes
1.9 ms with 30 million entries in the log. Signing at completion would have cost a burst about 15 s.

The leaf covers the custodians through one hash, because all erasures of a batch share their receipts.

| Canonical form of one leaf | Time |
| --- | --- |
| `rfc8785`, in pure Python | 71 µs |
| `msgspec` with sorted keys | 1.3 µs |

The two agree when keys are ASCII and there are no floats. So the cluster hashes leaves with `msgspec`, the verifier with
`rfc8785`, and a property test feeds both with arbitrary text in the one free field. Everything that is signed goes
through `rfc8785`. It refuses integers past 2^53, so a receipt's incarnation is a string.

## Tiles, not nodes

A row for each node would be 60 million rows. The log stores every fifth level in blobs of 32 hashes, and hashes what lies
between when a proof needs it. Only this layout was built. Measured with `experiments/benchmarks/merkle_log.py` at 30 million leaves:
1.9 µs a leaf in bursts, 79 µs for an append alone, 44 bytes a leaf, 0.8 ms for an inclusion proof.

It keeps no frontier in memory. That costs an append two small reads, and means that a rolled-back transaction needs no
repair.

## A strict parser

A signature over canonical JSON covers what the parser saw, not what a person sees. Three gaps between the two are closed:

- With a key given twice, parsers disagree on the value. `msgspec` takes the last, so the text is read by `json` with a
  hook that refuses duplicates.
- `1.0` has the same canonical form as `1`, and upper-case hex the same bytes as lower-case. The schema refuses both.
- JSON can spell half of a surrogate pair, which has no canonical form. That is an ordinary rejection.

A test changes every field of a certificate in several ways and expects each to fail; two more fuzz its values and its bytes.

## What the node keys are worth

Every node holds the cluster key, so that a node can be added and can issue certificates without an offline ceremony. A
receipt therefore shows which node's key signed, but one dishonest node could forge the others'. The certificate guards
against changes by anyone outside, and against the cluster taking back its word. `docs/proof.md` says so.

## What a certificate costs

`python experiments/benchmarks/merkle_log.py`, with 30 million entries, on one core of an AMD EPYC:

| | |
| --- | --- |
| Hashing an entry | 4.4 µs |
| Appending, in bursts of 8,000 | 1.9 µs an entry |
| On disk | 44 bytes an entry |
| Issuing a certificate with three custodians | 1.9 ms |
