# Python dropped the unit of a `numpy.timedelta64`

- **Found by** the `drivers` tester, a model, as a lead without a script.
- **Symptom.** `ttl=numpy.timedelta64(2, "M")` meant 2 s. One in nanoseconds, a `datetime64`, `numpy.True_` and a complex number were accepted too.
- **Cause.** A duration was anything that `float` converts.
- **Fix.** Of NumPy's types, only integers and floats are seconds. Integer arguments refused the others already.
- **Test.** `test_numpy_scalar_with_a_unit_is_not_a_number_of_seconds` in `bindings/python/tests/test_values.py`, with a stub. Each value above was also tried with NumPy.
- **Cost.** None.
