"""Every signature of the allowlist gives PostgreSQL's type and value for edge values, or an error."""

import itertools
import math
import random

import pytest
from allowlist import AGGREGATE_NAMES, NARROWER_TYPES, SCALE, SEED, SIGNATURES, compare_query


def choose_rows(generator, pools):
    """All combinations if they are few, and otherwise each value of each pool at least once."""
    count = max(24 * SCALE, *map(len, pools))
    if math.prod(map(len, pools)) <= count:
        return list(itertools.product(*pools))
    return list(zip(*(generator.sample((pool * count)[:count], count) for pool in pools), strict=True))


def format_arguments(signature, types, row):
    return [signature.format_constant(index, *pair) for index, pair in enumerate(zip(types, row, strict=True))]


@pytest.mark.parametrize("signature", [item for item in SIGNATURES if item.name not in AGGREGATE_NAMES], ids=str)
def test_function(connection, postgres, signature):
    generator, types = random.Random(f"{SEED} {signature}"), signature.parameters
    pools = [signature.list_values(index, sql_type) for index, sql_type in enumerate(types)]
    if signature.name.startswith("->") and types[1] == "integer":
        pools[1] = ["0", "1", "-1", "3", "-2147483648"]
    if signature.name == "make_date" or (len(types) == 3 and signature.name == "::numeric"):
        pools[1:] = [["12", "2", "5", "0", "28"], ["1", "2", "0", "29"]]
    rows = [format_arguments(signature, types, row) for row in choose_rows(generator, pools)]
    calls = {signature.format_call(row): row for row in rows}
    results = {call: compare_query(connection, postgres, f"SELECT {call}") for call in calls}
    accepted_rows = [calls[call] for call, result in results.items() if result is not None]
    assert any(result and result[0][0] is not None for result in results.values())

    # Columns take another path than constants, and have NULLs and mixed scales.
    is_constant = ["::" not in argument for argument in rows[0]]
    constants = accepted_rows[0]
    accepted_rows = [
        row
        for row in accepted_rows
        if all(a == b for a, b in itertools.compress(zip(row, constants, strict=True), is_constant))
    ]
    accepted_rows += [[*constants[:index], "NULL", *constants[index + 1 :]] for index in range(len(types))]
    arguments = [constants[index] if is_constant[index] else f"c{index}" for index in range(len(types))]

    def compare_columns(rows):
        casts = [f"({{}})::{sql_type}" if not is_constant[index] else "0" for index, sql_type in enumerate(types)]
        values = ", ".join(f"({number}, {', '.join(map(str.format, casts, row))})" for number, row in enumerate(rows))
        names = ", ".join(f"c{index}" for index in range(len(types)))
        query = f"SELECT {signature.format_call(arguments)} FROM (VALUES {values}) t(id, {names}) ORDER BY id"
        if compare_query(connection, postgres, query, binary=True) is not None or len(rows) == 1:
            return
        compare_columns(rows[: len(rows) // 2])
        compare_columns(rows[len(rows) // 2 :])

    compare_columns(accepted_rows)

    # A narrower type or an untyped literal must select the overload that PostgreSQL does.
    for variant in itertools.product(*([sql_type, None, *NARROWER_TYPES.get(sql_type, [])] for sql_type in types)):
        arguments = []
        for index, sql_type in enumerate(variant):
            value = generator.choice(signature.list_values(index, sql_type or types[index])[:6])
            arguments.append(signature.format_constant(index, sql_type, value, is_typed=sql_type is not None))
        compare_query(connection, postgres, f"SELECT {signature.format_call(arguments)}")


@pytest.mark.parametrize("signature", [item for item in SIGNATURES if item.name in AGGREGATE_NAMES], ids=str)
def test_aggregate(connection, postgres, signature):
    sql_type = signature.parameters[0]
    cells = [signature.format_constant(0, sql_type, value) for value in [*signature.list_values(0, sql_type) * 2, None]]
    table = f"(VALUES {', '.join(f'({index}, {cell})' for index, cell in enumerate(cells))}) t(id, x)"
    name, rest = signature.name, ", ',' ORDER BY x DESC" if signature.name == "string_agg" else ""
    for call in (f"{name}(x{rest})", f"{name}(DISTINCT x{rest})", f"{name}(x{rest}) FILTER (WHERE id % 3 = 0)"):
        for clauses in ("", "WHERE id < 0", "GROUP BY id % 4 ORDER BY id % 4"):
            assert compare_query(connection, postgres, f"SELECT {call} FROM {table} {clauses}") is not None
    for frame in ("", "ROWS BETWEEN 2 PRECEDING AND 1 PRECEDING", "ROWS BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING"):
        query = f"SELECT {name}(x) OVER (PARTITION BY id % 2 ORDER BY id {frame}) FROM {table} ORDER BY id"
        is_supported = name != "string_agg" and not (name.startswith("bool") and frame)
        assert compare_query(connection, postgres, query) is not None or not is_supported
