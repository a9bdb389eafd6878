# Exact numbers in indexes and comparisons

## Problem

Of the prices 10, 49.5 and 50.0, an index scan from 0 to 100 missed 49.5: a key part could only be a 64-bit integer,
and an ordinary index omitted every other number, array and object. Field checks compared arrays and objects through
`serde_json::Value`, so `[100000000000000000001]` equalled `[100000000000000000002]` and `[30.0]` differed from `[30]`.
Validation only checked syntax, so it stored lone surrogates and `1e999999`, on which readers failed.

## Encoding

| Option | Result |
|---|---|
| A 64-bit float | Not tried: it merges integers above 2^53, which a unique index must tell apart |
| One new encoding for all numbers | Not tried: every entry and integer bound changes, and a unique index needs a second keyspace while it is rebuilt |
| The floor, then the digits of the fraction | Rejected on paper: `-1e-999999` has a fraction of 999,999 nines |
| The floor, `0xff`, then the whole number as exponent and digits | Chosen. 49.5 takes 9 bytes, and integers are unchanged |

`0xff` is the byte that ends a prefix range, so the prefix 49 excludes 49.5 and `(49, anything)` sorts before it.

One trap: the bytes of 49 are now a prefix of the bytes of 49.5. A write summary assumes that a key that starts with the
bytes of some parts is split into those parts. If `split_parts` returned 49.5 as one part, a strong scan from 49 to 49.7
would look up the prefix 49, miss an uncommitted write of 49.5 and could be stale. So `split_parts` stops after the floor.

Arrays and objects are one value, the empty byte string, in an ordinary index. Refusing them would break writes that
the release accepted, and so would a canonical encoding, through the limit of 2,048 bytes.

## Rebuild

The old variants of `IndexStatus` keep their numbers and mean "format 1". Old entries stay valid, so the ordinary build
runs again in the same keyspace, and its progress is in the catalog. The first plan also rebuilt unique indexes. They
need nothing: they refused the rows that ordinary indexes omitted. Scans are refused during the rebuild, as during any
build. Answering them from the table would read the whole table for each page.

## Validation

One `serde_json` pass decodes each string and number, and counts the depth. It replaces a pass that counted brackets and
one that skipped values. The limit on numbers is that of the strictest client, `serde_json`, which refuses what overflows
a 64-bit float; that includes Python's limit of 4,300 digits.

Minimum of 30 alternating rounds, release build, on a machine with a load average near 90:

| Value | Syntax only | Decoding |
|---|---|---|
| A hold, 27 bytes | 57 ns | 75 ns |
| An order, 121 bytes | 275 ns | 400 ns |
| 100 floats, 1,903 bytes | 1,580 ns | 3,812 ns |

A visitor cannot tell `0.0` from a number whose exponent is too long to compare. At first every zero float caused a scan
of the tokens (88 ns became 240 ns on 81 bytes); now only a text that also has `e-` does. A hand-written validator could
be faster than either column, and was not tried.

## Scans during the rebuild

The first version refused them as invalid input, which no program retries, so an upgrade broke programs that used the index. The status
`Rebuilding` now tells this build from a requested one. Its scans wait within the caller's timeout, and its range checks fail as changed.
