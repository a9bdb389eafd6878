# An array in place of a range allocated seats of another section

Found by the `buyers` tester, a model: `buyers/allocation_range_array_takes_other_seats`.

**How it showed.** Through HTTP and `slotdb transaction`, `"ranges": [[43, "VIP"]]` held the seat `[43, "A", 1]`, and `[[]]` one of another event.

**Cause.** A derived `Deserialize` also reads a struct from an array, by the order of its fields. That gave the prefix 43 and the start `"VIP"`, which excludes no key.

**Fix.** `FromObject` reads a struct only from an object. It wraps every struct of a request that is nested, which are ranges, checks, mutations, the keys of a get and the ranges of a watch, and the command's transaction.
The bodies of HTTP and the lines of an import already refused an array.

**Tests.** `array_in_place_of_an_object_is_refused` and `a_transaction_that_is_an_array_is_refused`. Both failed without the fix.

**Cost.** A caller that sent such arrays, which no document allowed, gets an error. No request or allocation is added.
