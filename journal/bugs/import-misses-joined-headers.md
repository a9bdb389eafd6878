# Import missed three forms of a second header

Found by the `floors` tester, a model: `floors/second_header_is_imported`.

**How it showed.** The header became a row, and a reordered one swapped the later fields.

**Cause.** Letter case was ignored only for ASCII, only one byte order mark was skipped, and a dump's names after such a mark were not trimmed.

**Fix.** All three are handled.

**Test.** Four more inputs of `second_header_of_joined_dumps_is_refused_after_a_byte_order_mark`.

**Cost.** Not timed.
