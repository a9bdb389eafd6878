# Python aborted at exit while a daemon thread converted an argument

Found by a tester, a model: `tclients/python_aborts_at_exit`. Release 0.5.0 has it too.

**How it showed.** On Python 3.11, a quarter to a half of the processes aborted if a daemon thread passed a `Fraction` as `ttl`, or a `UserList` as `remove`.

**Cause.** [Two](python-daemon-thread-aborts-at-exit.md) [earlier](python-exit-aborts-in-iterator.md) fixes guarded the calls that had been seen to abort. `pyo3` calls special methods in many more places:
the extraction of a number or a `Vec`, `isinstance`, `getattr`, and the `repr` in an error's message.

**Fix.** An argument reaches those only if it has exactly a built-in type. Any other is converted within `call_python`, and parameters that were a `Vec` are a `Sequence`.

**Rejected, by reasoning.** One guard around each method: the unwinding first crosses frames of `pyo3` that declare that they never unwind, and that release objects without the GIL.

**Test.** `test_exit.py` lists the native methods and their parameters by introspection, so a new parameter fails it until it has a sample. It replaces each part of each argument by a proxy and by a subclass,
and blocks one daemon thread in each call of a special method, about 600 in all. Each of its four processes aborted before the fix. The tester's script now exits normally in 120 of 120 runs.

**What remains.** Python code that the interpreter itself starts below the module: a `__del__` when the module releases an object, or in a garbage collection. Any release or allocation can run one, so no guard of a call covers it.
It has an expected failure in the same file. The hooks of a metaclass were not tried. Python 3.13.8 and later have no such abort.

**Cost.** One Python call for a number or a sequence that has no built-in type; not timed. A proxy that only claims to be a `Decimal` raises `InvalidInputError`.
