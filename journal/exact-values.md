# Exact values in the clients

## Problem

Nodes store JSON as text, but the clients changed it on the way. `JSON.stringify` writes an `ArrayBuffer`, `Blob`,
`Promise` or `Error` as `{}`, an invalid `Date` as `null`, and omits `undefined`. The Node.js encoder had a list of
refused types, so every type missing from it was lost. Both bindings parsed every fraction as a 64-bit float, so changing
one field of a row rounded `1234567890123.123456789` in another. Rust's `set_field` turned NaN into `null`.

## Decisions

**Encoders list what they accept.** Everything else is refused with its path and its type.

**A number is a float only if the float prints as the same number.** The Rust client finds the tokens with an exponent or
more than 15 characters, parses each and compares its digits with the shortest form. Others become a `Decimal` in Python
and an `ExactNumber` in Node.js. Python, V8 and `zmij` must agree on the shortest form, or a client's own floats would
change type. The tests check 20,000 bit patterns, every power of two and 800 values at or near a tie in each binding.
These options were rejected without being built:

| Option | Why not |
|---|---|
| Every fraction is a `Decimal` | Breaks every program that reads a float |
| Every token of over 15 digits is a `Decimal` | `0.1 + 0.2` would change type |
| A `float` subclass that keeps its text | `amount + 1` would still round silently, where a `Decimal` is exact. JavaScript has no such type, so `ExactNumber` does have this limit |
| Refuse the read | An imported row would be unreadable |
| `serde_json`'s `arbitrary_precision` | Cargo enables a feature for the whole application, and this one changes how numbers deserialize |

**Conversions that the manual promised stay.** Python's non-string `dict` keys become strings, and only a collision is
refused. A `Date` becomes its ISO string. `datetime` and `UUID` stay refused, because they would be read back as `str`.
An `undefined` member is refused, since it is also what a misspelled property evaluates to; an `undefined` option
still counts as omitted. `-0` is written as `-0`, not `-0.0`, so that `increment` still accepts the field.

**Python has one encoder.** The native one now covers subclasses and calls `repr` for floats with an exponent. Tests
compare its bytes with `json.dumps`, because retries are compared by bytes.

## Cost

Client CPU in ms for 50,000 rows, written in transactions of 500 and read in one scan. Each figure is the best of 3 writes
or 5 scans, and each range covers 3 alternating runs of release builds. The load average was 70 to 110 on 32 cores, and the
new client ran against a debug node, so small differences mean nothing.

| Client | Rows | Write before | Write after | Read before | Read after |
|---|---|---|---|---|---|
| Python | Orders with 3 objects and an array | 142-160 | 105-153 | 197-206 | 190-213 |
| Python | 20 floats of 16 or 17 digits | 186-215 | 219-250 | 226-240 | 354-379 |
| Python | 1 KB of text | 169-220 | 199-255 | 107-110 | 90-122 |
| Node.js | Orders with 3 objects and an array | 301-317 | 345-427 | 144-211 | 185-237 |
| Node.js | 20 floats of 16 or 17 digits | 518-675 | 682-704 | 243-340 | 360-417 |
| Node.js | 1 KB of text | 437-614 | 671-767 | 352-467 | 246-300 |

Checking a float of full length costs about 0.1 µs; prices and other short numbers skip the check. Node.js reads text faster,
probably because the search for numbers now skips strings with `memchr`.

Node.js writes cost 1 to 3 µs more for each row. In the encoder alone, the first version took 250 ms for the orders against
149 ms before. Writing integers and identifiers without `JSON.stringify`, together with an early return for objects
without symbol keys, gave 133 against 95 ms, and 230 against 162 ms in a later run. Removing the check for symbol keys, for
named array properties or for lone surrogates, one at a time, gained nothing that stood out from the noise.
