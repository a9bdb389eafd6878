# Types and nulls in imported text files

## Problem

The release read every CSV cell as a string unless `--type` said otherwise, but made `10` an integer in a key. An index
scan for 10 then found nothing. The `csv` crate drops the quotes, so PostgreSQL's NULL and `""` were the same cell, and
`encoding_rs_io` replaces malformed bytes.

## Options for an untyped column

Only the last was built; the others were rejected by reasoning.

| Option | Result |
|---|---|
| Give only key columns the key's type | An index on `price` still misses 10 |
| Infer each cell | `10001` is a number and `02134` a string in one column |
| Refuse a numeric column until it has a `--type` | Never wrong, but nearly every file fails at first |
| Infer each column from all its cells | Chosen. It costs one more pass over the file, which `--type` on every other column than the key's avoids |

Key cells keep their rule for each cell, because the command line has the same rule and existing keys must not change.

The first version made a column a string as soon as one cell was no number. Variants of a sample file showed the flaw:
one `(7.75)`, `inf` or `#DIV/0!` turned all prices into strings, with only a notice. Such cells now count as evidence for
neither type, so the column stays numeric and the cell is an error. Free text, such as `about 12`, still makes the
column a string, with a notice that names the line: seat numbers like `12A` look the same.

## Nulls

An unquoted empty cell is null and `""` is a string. That is PostgreSQL's rule, and a spreadsheet's blank cell also means
no value. The cost: a writer that quotes every cell gives `""` where another gives null; `--empty-cells` settles it.
`csv-core` exposes the raw bytes of a field, which also lets the reader refuse `"5" disk"`, where the parser would drop a quote.

## Check

PostgreSQL 15 wrote 5,000 rows of random backslashes, quotes, control characters, NULLs, numerics and JSON with seven
sets of `COPY` options. Each import equalled the server's own `json_agg` of the table.
