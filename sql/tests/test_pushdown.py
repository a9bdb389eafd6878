"""Pushdown reads less, and changes no result."""

import random
import re
from collections import Counter

import psycopg

from harness.servers import run_sql_server

TEXTS = ["", "a", "a\x01", "ab", "b", "é", "\U0001f600"]
INTEGERS = [-(2**63), -256, -1, 0, 1, 2, 255, 256, 2**63 - 1]
PRICES = [-1.5, -1, 0, 0.25, 1, 1.01, 1.5, 2]
COLUMNS = {
    "_key1": INTEGERS,
    "_key2": TEXTS,
    "_key3": list(range(6)),
    "number": INTEGERS,
    "name": TEXTS,
    "price": PRICES,
    "flag": [False, True],
}
FIELDS = ["number", "name", "price", "flag"]


def generate_rows(generator):
    rows = {}
    for _ in range(600):
        key = tuple(generator.choice(COLUMNS[f"_key{index + 1}"]) for index in range(generator.choice([1, 2, 3, 3, 3])))
        fields = [field for field in FIELDS if generator.random() < 0.85]
        rows[key] = {field: generator.choice([*COLUMNS[field], None]) for field in fields}
    return rows


def generate_comparison(generator, column):
    def generate_literal():
        is_number = type(COLUMNS[column][0]) in (int, float)
        value = generator.choice([*COLUMNS[column] * 4, None, *([1.005, 0.5, 1.0] if is_number else [])])
        return "NULL" if value is None else f"'{value}'" if isinstance(value, str) else str(value)

    first, second, third, fourth = (generate_literal() for _ in range(4))
    operator = generator.choice(["=", "<>", "<", "<=", ">", ">="])
    return generator.choice(
        [
            *[f"{column} = {first}", f"{column} {operator} {first}", f"{column} BETWEEN {first} AND {second}"] * 3,
            f"{first} {operator} {column}",
            f"{column} > {first} AND {column} < {second} AND {column} {operator} {third}",
            f"{column} IN ({first}, {second})",
            f"{column} IN ({first}, {second}, {third}, {fourth})",
            f"{column} NOT IN ({first}, {second})",
            f"NOT ({column} {operator} {first})",
            f"{column} IS NULL",
            f"{column} IS NOT NULL",
            f"({column} IS DISTINCT FROM {first})",
        ]
    )


def generate_condition(generator):
    columns = generator.choice(
        [["_key1", "_key2", "_key3"], ["_key1", "_key2"], ["name", "price"], generator.sample(list(COLUMNS), 2)]
        + [[generator.choice(list(COLUMNS))]] * 2
    )
    return generator.choice([" AND "] * 5 + [" OR "]).join(generate_comparison(generator, name) for name in columns)


def test_random_queries_agree_with_each_other_and_with_postgres(cluster, create_table, postgres):
    generator = random.Random(1)
    rows = generate_rows(generator)
    indexed = create_table(rows, "_indexed", [["number"], ["name", "price"], ["price"], ["flag"]])
    plain = create_table(rows)
    types = "_key1 bigint, _key2 text, _key3 bigint, number bigint, name text, price numeric, flag boolean"
    postgres.execute(f"CREATE TABLE typed ({types})")
    records = [(*key, None, None)[:3] + tuple(map(value.get, FIELDS)) for key, value in rows.items()]
    postgres.cursor().executemany("INSERT INTO typed VALUES (%s, %s, %s, %s, %s, %s, %s)", records)
    with (
        run_sql_server(*cluster.flags, "--sample-rows=50") as first,
        run_sql_server(*cluster.flags, "--no-pushdown") as second,
        psycopg.connect(first, autocommit=True) as with_pushdown,
        psycopg.connect(second, autocommit=True) as without_pushdown,
    ):
        nonempty_count = 0
        for _ in range(250):
            selection = generator.choice(
                ["count(*)", "_key1, _key2, _key3", "_key2, name, price", "sum(number), max(name)"]
            )
            table = generator.choice([indexed, indexed, plain])
            query = f"SELECT {selection} FROM {table} WHERE {generate_condition(generator)}"
            expected = Counter(postgres.execute(query.replace(table, "typed")))
            assert Counter(without_pushdown.execute(query)) == expected, query
            assert Counter(with_pushdown.execute(query)) == expected, query
            if generator.random() < 0.2:
                limited = Counter(with_pushdown.execute(query + " LIMIT 3"))
                assert limited <= expected and limited.total() == min(3, expected.total()), query
            nonempty_count += bool(expected.keys() - {(0,), (None, None)})
        assert nonempty_count > 100


def test_pushdown_reads_only_the_selected_rows(fetch_rows, create_table):
    rows = {(key // 10, key % 10): {"event": key % 20, "code": key} for key in range(200)}
    table = create_table(rows, indexes=[["event"]])

    def count_read_rows(clause):
        ((_, plan),) = fetch_rows(f"EXPLAIN ANALYZE SELECT code FROM {table} {clause}")
        return int(re.search(r"FilterExec.*selectivity=.*/(\d+)\)", plan)[1])

    assert count_read_rows("WHERE code % 2 = 0") == 200
    assert count_read_rows("WHERE _key1 = 3 AND _key2 > 6") == 3
    assert count_read_rows("WHERE _key1 IN (1, 5, 7, 9)") == 40
    assert count_read_rows("WHERE event = 3") == 10
    assert count_read_rows("WHERE event BETWEEN 3 AND 4") == 20
    assert count_read_rows("WHERE code >= 195") == 5


def test_what_a_node_cannot_select_is_filtered_here(fetch_rows, create_table):
    long_name, long_text = "n" * 200, "x" * 70_000
    fields = {f"field{index}": index for index in range(300)}
    table = create_table({1: {long_name: 1, "": 2, "text": long_text, **fields}, 2: {}}, indexes=[["field0"]])
    for condition in (
        f"{long_name} = 1",
        f"text = '{long_text}'",
        " AND ".join(f"{name} = {value}" for name, value in list(fields.items())[:40]),
        f"field0 IN ({', '.join(map(str, range(2000)))})",
    ):
        assert fetch_rows(f"SELECT _key1 FROM {table} WHERE {condition}") == [(1,)]
    assert fetch_rows(f"SELECT {', '.join(fields)} FROM {table} WHERE _key1 = 1") == [tuple(fields.values())]
    assert fetch_rows(f"SELECT * FROM {table} WHERE _key1 = 1")[0][:3] == (1, 1, 2)


def test_a_count_has_only_live_rows_and_obeys_a_limit(fetch_rows, create_table, cluster):
    table = create_table({key: {} for key in range(100)})
    cluster.run_command("delete", table, "50")
    assert fetch_rows(f"SELECT count(*) FROM {table}") == [(99,)]
    assert fetch_rows(f"SELECT count(*) FROM (SELECT 1 FROM {table} LIMIT 7 OFFSET 95)") == [(4,)]
    assert fetch_rows(f"SELECT 1 FROM {table} LIMIT 2") == [(1,), (1,)]


def test_an_index_that_includes_the_columns_serves_one_bound(fetch_rows, create_table, cluster):
    table = create_table({key: {"event": -key, "cents": key, "fee": key} for key in range(5)})
    cluster.run_command("create-index", table, "by_event", "event", "--include=cents")
    # The order shows which keyspace was read.
    assert fetch_rows(f"SELECT _key1, cents FROM {table} WHERE event < -2") == [(4, 4), (3, 3)]
    assert fetch_rows(f"SELECT _key1, fee FROM {table} WHERE event < -2") == [(3, 3), (4, 4)]
