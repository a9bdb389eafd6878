# The documents of the clients contradicted each other in 10 places

Found by the model that listed the promises of `c140838`. There is no script. Each was checked against the present documents; the third needed
a change of the product, and the first, second, fifth and part of the seventh had one already.

| Stronger statement | Result |
|---|---|
| An HTTP caller needs no affinity to read its writes | Holds. An insert takes the log on every route, and no response is a 202 |
| An acknowledged insert is applied | Holds. A stored insert never loses |
| Rust's read rules apply in Python and Node.js | They had no `StrongSnapshot`, so no position was safe to reuse outside a closure. Both now take `strong_snapshot`, and have a test of it |
| A Python client may be used before a fork, without condition | Holds for every write and every row in the log. The child is another client, so it sees a stored insert after its fold: the parent's list of those belongs to a thread that the child lacks. Both pages say so |
| Timestamps sort by time | Python writes one form, and Node.js refuses a `Date` |
| A finite `number` is read back equal | Holds. One beyond 2^53 - 1 is stored with an exponent, unlike a `bigint` |
| A named token is limited to its tables and operations | A key's verdict shows only rows that the token may read. `update` keeps `set_expiry`, which 0.3.0 documents and which extends a hold; the page says what follows |
| A repeat returns the first verdict | Its outcome, position, key and reason hold, for ever by default. Keeping a replaced row or an expired key would defeat a purge and the operator's retention |
| An export is an exact copy, and a failure leaves the earlier file | Keys and values are exact. Versions are positions and expiries are log times of the destination. A file with other names cannot be replaced atomically |
| A cursor needs all other arguments | One rule for every client: `index` and `reverse` must match, and bounds, if given, must contain the cursor's range |

The README's known issues list the open bugs, where it once named one.

Three leads about input were checked on a running node, and changed nothing:

| Lead | Result |
|---|---|
| A dayjs or Luxon date | Refused in keys and bounds, and if invalid. As a value it is stored as its `toJSON` string, which 0.3.0 documents |
| `None`, `null` or `undefined` as a bound of a range deletion | Refused. Python's `limit=None` is the signature's default |
| The same in a scan | `null` and `prefix=None` are refused. `None` as `start` or `end` is an open end. `undefined` counts as omitted, also as `prefix`, which 0.3.0 documents |

**Cost.** None.
