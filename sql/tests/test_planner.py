"""Statements whose names, keys, joins and subqueries a planner can confuse give PostgreSQL's result."""

import functools

import psycopg
import pytest
from allowlist import load_table

ORDERS = [(1, 7, 1, "A", 3), (2, 7, 2, None, 0), (3, 7, 3, "B", 1), (4, 8, 1, None, 2), (5, None, 1, "A", None)]
EVENTS = [(1, 7, 3, "A", 0), (2, None, 2, None, 5), (4, 8, 1, None, 1)]
COLUMNS = {"id": "bigint", "customer": "bigint", "event": "bigint", "coupon": "text", "seats": "bigint"}
TOTALS = """WITH buyers AS (SELECT customer FROM purchases GROUP BY customer), totals AS (
            SELECT b.customer, p.event, sum(p.id) AS cents FROM buyers b JOIN purchases p ON p.customer = b.customer
            GROUP BY b.customer, p.event)"""
TWO_IDS = "FROM shows s JOIN purchases q ON q.event = s.event WHERE s.id = p.event AND q.id = p.seats"
SHOW_COUNT = "(SELECT count(*) FROM shows s WHERE s.id = p.event)"
SORTED_ROWS = "(SELECT i FROM generate_series(1, 20000) i ORDER BY i * 7919 % 20011 LIMIT 19000) t"
FIRST_ROWS = "(SELECT DISTINCT ON (i % 50) i % 50 AS k FROM generate_series(1, 99) i ORDER BY i % 50 DESC) t"
SAME_COUPON = "FROM purchases p JOIN shows s ON p.coupon IS NOT DISTINCT FROM s.coupon"

QUERIES = {
    "correlated columns of one name in EXISTS": f"SELECT id FROM purchases p WHERE EXISTS (SELECT 1 {TWO_IDS})",
    "correlated columns of one name in an aggregate": f"SELECT id, (SELECT count(*) {TWO_IDS}) FROM purchases p",
    "LIMIT beside a correlated table": """SELECT id FROM shows s WHERE EXISTS (SELECT 1 FROM (SELECT * FROM purchases
        WHERE id = s.id) p JOIN (SELECT id FROM shows ORDER BY seats DESC LIMIT 1) best ON best.id = p.event)""",
    "USING in a subquery": """SELECT id FROM purchases p
        WHERE EXISTS (SELECT 1 FROM purchases a JOIN shows b USING (id) WHERE id = 2)""",
    "correlated GROUP BY": """SELECT id, (SELECT count(*) FROM shows s WHERE s.id = p.id GROUP BY s.id)
        FROM purchases p WHERE EXISTS (SELECT DISTINCT seats FROM shows s WHERE s.id >= p.id)""",
    "correlated value in CASE": """SELECT id, CASE WHEN id < 3 THEN (SELECT 1 / count(*) FROM shows s WHERE s.id = p.id)
        END FROM purchases p""",
    "correlated row": "SELECT event, (SELECT coalesce(coupon, '-') FROM shows s WHERE s.id = p.event) FROM purchases p",
    "correlated rows that CASE skips": """SELECT CASE WHEN id > 1 THEN (SELECT s.id FROM shows s WHERE s.id > p.id) END
        FROM purchases p""",
    "EXISTS in the select list": "SELECT id, EXISTS (SELECT 1 FROM shows s WHERE s.id = p.id) FROM purchases p",
    "DISTINCT after a grouped join": f"{TOTALS} SELECT DISTINCT customer FROM totals",
    "two keys after a grouped join": f"{TOTALS} SELECT customer, sum(cents) FROM totals GROUP BY customer, event",
    "one key after a grouped join": f"{TOTALS} SELECT customer, sum(cents) FROM totals GROUP BY customer",
    "peers after a grouped join": f"{TOTALS} SELECT customer, sum(cents) OVER (ORDER BY customer) FROM totals",
    "repeated key": "SELECT event FROM purchases GROUP BY 1, event HAVING count(*) > 1",
    "repeated key in ROLLUP": "SELECT event, seats, count(*) FROM purchases GROUP BY event, ROLLUP (2, event)",
    "subquery in a key": """SELECT id > (SELECT avg(id) FROM shows), count(*) FROM purchases
        GROUP BY ROLLUP (id > (SELECT avg(id) FROM shows))""",
    "correlated key": f"SELECT {SHOW_COUNT} AS c, sum({SHOW_COUNT}) FROM purchases p GROUP BY c, {SHOW_COUNT}",
    "repeated correlated subquery": f"""SELECT {SHOW_COUNT}, max({SHOW_COUNT}), rank() OVER (ORDER BY {SHOW_COUNT})
        FROM purchases p GROUP BY event HAVING {SHOW_COUNT} > 0""",
    "NULL beside a sort": "(SELECT NULL, id FROM shows ORDER BY id LIMIT 1) UNION ALL SELECT 1, 2",
    "null-safe join beside a join": f"SELECT p.id, s.id, t.id {SAME_COUPON} JOIN shows t ON t.customer = p.customer",
    "null-safe join beside WHERE": f"SELECT p.id, s.id {SAME_COUPON} WHERE p.customer = s.customer",
    "two series": "SELECT (SELECT sum(s) FROM generate_series(1, 5) s), (SELECT sum(s) FROM generate_series(1, 9) s)",
    "opposite orders of string_agg": """SELECT string_agg(DISTINCT coupon, ',' ORDER BY coupon),
        string_agg(DISTINCT coupon, ',' ORDER BY coupon DESC), string_agg(coupon, ',' ORDER BY id) FROM purchases""",
    "sort by USING column": "SELECT p.seats, s.id FROM purchases p LEFT JOIN shows s USING (id) ORDER BY -id LIMIT 1",
    "sort after parentheses": "(SELECT id FROM purchases LIMIT 2) ORDER BY id DESC",
    "FILTER with GROUP BY": "SELECT max(6 / seats) FILTER (WHERE seats > 0) FROM purchases GROUP BY customer",
    "FILTER in a window": "SELECT max(6 / seats) FILTER (WHERE seats > 0) OVER (ORDER BY id) FROM purchases",
    "guarded quotient": "SELECT id FROM purchases WHERE seats <> 0 AND 6 / seats > 2",
    "guarded quotient in OR": "SELECT id FROM purchases WHERE seats = 0 OR 6 / seats > 2",
    "guarded quotient in CASE": "SELECT id, CASE WHEN seats <> 0 AND 6 / seats > 2 THEN 1 END FROM purchases",
    "guarded quotient as a value": "SELECT id, seats <> 0 AND 6 / seats > 2, seats = 0 OR 6 / seats > 2 FROM purchases",
    "guarded cast in an aggregate": "SELECT bool_or(coupon ~ '^[0-9]+$' AND coupon::int > 1) FROM purchases",
    "float guard after a quotient": """SELECT id FROM (SELECT id, seats::float8 AS f FROM purchases
        ORDER BY id LIMIT 9) p WHERE 6 / f > 2 AND f > 0""",
    "CASE in a list": "SELECT id FROM purchases WHERE event + 1 IN (nullif(seats, 3), 4)",
    "computed column in a list": """SELECT id FROM (SELECT id, event, nullif(seats, 3) AS k FROM purchases) p
        WHERE event + 1 IN (k, 4)""",
    "guarded quotient under NOT": "SELECT id FROM purchases WHERE NOT (seats = 0 OR 6 / seats > 2)",
    "two keys of one column in ROLLUP": "SELECT id / 4, id / 2, count(*) FROM purchases GROUP BY ROLLUP (1, 2)",
    "key of a key in ROLLUP": "SELECT id % 2, id, count(*) FROM purchases GROUP BY ROLLUP (id % 2, id)",
    "string_agg of sorted rows": f"SELECT string_agg(i::text, ',') FROM {SORTED_ROWS}",
    "string_agg of DISTINCT ON": f"SELECT string_agg(k::text, ',') FROM {FIRST_ROWS}",
    "window over DISTINCT ON": f"SELECT k, row_number() OVER (), rank() OVER () FROM {FIRST_ROWS}",
    "LIMIT of sorted rows": f"SELECT i FROM (SELECT * FROM {SORTED_ROWS} WHERE i % 2 = 0) u LIMIT 5 OFFSET 5000",
    "mirrored equality": "SELECT id FROM purchases WHERE event = 1 AND 1 = event",
    "mirrored bound": "SELECT id FROM purchases WHERE event >= 1 AND 1 < event",
    "NULL bound": "SELECT id FROM purchases WHERE event > NULL AND event > 1",
    "moving bool_and": "SELECT id, bool_and(seats > 0) OVER (ORDER BY id ROWS 1 PRECEDING) FROM purchases",
    "window over bytea": "SELECT id, sum(id) OVER (ORDER BY coupon::bytea) FROM purchases",
}


@pytest.fixture(scope="module", autouse=True)
def load_tables(cluster, postgres):
    definitions = ", ".join(f"{name} {sql_type}" for name, sql_type in COLUMNS.items())
    for table, rows in {"purchases": ORDERS, "shows": EVENTS}.items():
        load_table(cluster, postgres, table, definitions, [dict(zip(COLUMNS, row, strict=True)) for row in rows])


@pytest.mark.parametrize("name", QUERIES)
def test_a_query_has_the_same_rows(fetch_rows, postgres, name):
    expected = postgres.execute(QUERIES[name]).fetchall()
    assert sorted(fetch_rows(QUERIES[name]), key=repr) == sorted(expected, key=repr)


@pytest.mark.parametrize(
    ("query", "form"),
    [
        ("EXISTS (SELECT 1 FROM shows s WHERE s.id = p.id GROUP BY ROLLUP (s.coupon))", "ROLLUP in a correlated"),
        ("0 IN (SELECT count(*) FROM shows s WHERE s.id = p.id GROUP BY ROLLUP (s.coupon))", "ROLLUP in a correlated"),
        ("1 = (SELECT count(*) FROM shows s WHERE s.id < p.id)", "only with ="),
        ("id IN (SELECT id + 1 FROM shows GROUP BY id, ROLLUP (id + 1::integer))", "exactly as in GROUP BY"),
        ("id IN (SELECT mod(id, 2) FROM shows GROUP BY ROLLUP (id, id % 2))", "exactly as in GROUP BY"),
        ("true IN (SELECT id IN (1) FROM shows GROUP BY ROLLUP (id, id = 1))", "condition on other keys"),
        ("id IN (SELECT id FROM shows GROUP BY ROLLUP (id, coalesce(id)))", "copy of another key"),
        ("id IN (VALUES ((SELECT 1)))", "subquery in VALUES"),
    ],
)
def test_a_refusal_names_the_form(fetch_rows, query, form):
    with pytest.raises(psycopg.NotSupportedError, match=form):
        fetch_rows(f"SELECT id FROM purchases p WHERE {query}")


@pytest.mark.parametrize(
    ("first_key", "second_key"),
    [
        ("CASE WHEN 1 = 1 THEN event ELSE seats END", "event"),
        ("CASE WHEN seats = NULL THEN seats ELSE event END", "event"),
        ("CASE 1 WHEN 1 THEN event ELSE seats END", "event"),
        ("coalesce(seats + NULL, event)", "event"),
        ("event + (1 + 1)", "event + 2"),
        ("NOT event <= 1", "event > 1"),
        ("true = (event > 1)", "event > 1"),
        ("event > 1 OR (false AND seats > 1)", "event > 1"),
    ],
)
def test_rollup_refuses_keys_that_postgresql_folds_into_one(fetch_rows, first_key, second_key):
    keys = f"{first_key}, {second_key}"
    with pytest.raises(psycopg.NotSupportedError, match="with ROLLUP"):
        fetch_rows(f"SELECT {keys}, count(*) FROM purchases GROUP BY ROLLUP ({keys}) ORDER BY 2, 1, 3")


@pytest.mark.parametrize(
    "query",
    [
        "SELECT id FROM purchases WHERE EXISTS (SELECT 1 FROM shows a, shows b WHERE id = 1)",
        "SELECT id FROM purchases p WHERE EXISTS (SELECT 1 FROM (SELECT 1 AS k) p WHERE p.id = k)",
        "SELECT event, (SELECT count(*) FROM shows s WHERE s.id = p.id) FROM purchases p GROUP BY event",
        "SELECT id FROM (SELECT p.id, s.id FROM purchases p, shows s) pairs",
        "SELECT DISTINCT event FROM purchases ORDER BY id",
        "SELECT DISTINCT ON (event) id FROM purchases ORDER BY id",
        "SELECT id FROM purchases ORDER BY 1.5",
        "WITH unused AS (SELECT missing FROM shows) SELECT 1",
    ],
)
def test_an_invalid_query_fails(connection, postgres, query):
    for database in (postgres, connection):
        with pytest.raises((psycopg.ProgrammingError, psycopg.NotSupportedError)):
            database.execute(query)


@pytest.mark.xfail(raises=psycopg.DataError, strict=True)
@pytest.mark.parametrize(
    "value",
    [
        "CASE WHEN (SELECT count(*) FROM shows) = 1 THEN (SELECT id FROM shows) END",
        "CASE WHEN id < 0 THEN (SELECT 1 / count(*) FROM shows WHERE id < 0) END",
        "CASE WHEN seats <> 0 THEN (SELECT count(*) FROM shows s WHERE s.id = 2 / p.seats) END",
    ],
)
def test_known_issue_a_guard_prevents_an_error_in_a_subquery(fetch_rows, postgres, value):
    query = f"SELECT {value} FROM purchases p ORDER BY id"
    assert postgres.execute(query).fetchall() == fetch_rows(query)


@pytest.mark.parametrize(
    "query",
    [
        "SELECT (SELECT count(*) FROM {} WHERE code = c.code) FROM (VALUES ('a')) c (code)",
        "SELECT 'all' AS code FROM {} GROUP BY code",
        "SELECT code FROM {}, (SELECT 'a' AS code) c",
    ],
)
def test_an_alias_does_not_hide_a_field_that_was_not_sampled(fetch_rows, create_table, query):
    table = create_table({index: {"code": "a"} if index == 15 else {"n": 1} for index in range(30)}, str(len(query)))
    with pytest.raises(psycopg.ProgrammingError, match=r"ambiguous.* row \[15\]"):
        fetch_rows(query.format(table))


def test_a_subquery_for_a_value_has_at_most_one_row(fetch_rows):
    with pytest.raises(psycopg.DataError, match="more than one row"):
        fetch_rows("SELECT id FROM purchases p WHERE 0 = (SELECT s.id FROM shows s WHERE s.id > p.id)")


def test_distinct_on_takes_all_columns_from_one_of_tied_rows(fetch_rows):
    rows = fetch_rows(
        """SELECT DISTINCT ON (i % 50) i, i::text, i::numeric, i % 2 = 0 FROM generate_series(1, 30000) i
           ORDER BY i % 50, i % 3"""
    )
    assert len(rows) == 50
    assert all(row == (row[0], str(row[0]), row[0], row[0] % 2 == 0) and row[0] % 3 == 0 for row in rows)


@pytest.mark.parametrize(
    "clauses",
    [
        "purchases p JOIN shows s ON s.id = p.event WHERE p.event = 2",
        "shows s, purchases p WHERE (s.id = p.event AND p.id = 1 OR s.id = p.event AND s.seats = 1) AND p.event = 2",
        "(SELECT event, count(*) FROM purchases GROUP BY 1) p LEFT JOIN shows s ON s.id = p.event WHERE p.event = 2",
        "purchases p WHERE EXISTS (SELECT 1 FROM shows s WHERE s.id = p.event) AND p.event = 2",
    ],
)
def test_a_filter_on_a_join_key_limits_both_scans(fetch_rows, clauses):
    plans = dict(fetch_rows(f"EXPLAIN SELECT count(*) FROM {clauses}"))
    scans = [line for line in plans["logical_plan"].splitlines() if "TableScan" in line]
    assert len(scans) == 2 and all("= Int64(2)" in scan for scan in scans)
    assert "HashJoinExec" in plans["physical_plan"]


def test_a_float_equality_in_each_branch_of_or_is_a_join_key(fetch_rows):
    query = """EXPLAIN WITH t AS (SELECT id::float8 AS f, seats FROM purchases)
               SELECT count(*) FROM t a JOIN t b ON a.f = b.f AND a.seats = 1 OR a.f = b.f AND b.seats = 2"""
    assert "HashJoinExec" in dict(fetch_rows(query))["physical_plan"]


@pytest.mark.parametrize(
    ("template", "operand"),
    [
        ("({} IS NOT FALSE AND seats + {} > 2)", "(seats + 1 > 0)"),
        ("({} = (id > 1) OR seats + {} > 9)", "(seats + 1 > 0)"),
        ("least(greatest({0}, seats - {1}), seats + {1})", "event::float8"),
    ],
)
def test_a_plan_grows_linearly_with_the_depth_of_an_expression(fetch_rows, postgres, template, operand):
    plan_sizes = []
    for depth in (3, 6):
        query = f"SELECT {functools.reduce(template.format, range(depth), operand)} FROM purchases ORDER BY id"
        plan_sizes.append(len(dict(fetch_rows(f"EXPLAIN {query}"))["logical_plan"]))
        assert fetch_rows(query) == postgres.execute(query).fetchall()
    assert plan_sizes[1] < 3 * plan_sizes[0]


@pytest.mark.parametrize(("operator", "guard"), [("AND", "<>"), ("OR", "=")])
@pytest.mark.parametrize("prefix", ["", "c > 0 {} "])
def test_a_large_guard_keeps_three_valued_logic(fetch_rows, postgres, operator, guard, prefix):
    values = "(VALUES (0), (1), (6), (NULL))"
    query = f"""SELECT {prefix.format(operator)} a + a + a + a + a + a + a + a + a + a {guard} 0
                {operator} 6 / coalesce(a, 1) > b FROM {values} x (a), {values} y (b), {values} z (c)
                ORDER BY a, b, c"""
    assert fetch_rows(query) == postgres.execute(query).fetchall()


@pytest.mark.xfail(raises=psycopg.DataError, strict=True)
def test_known_issue_a_count_in_a_list_shares_the_type_of_its_literals(fetch_rows, postgres):
    query = "SELECT min(seats)::int IN ('3000000000', count(*)) FROM purchases"
    assert postgres.execute(query).fetchall() == fetch_rows(query)


def test_the_uses_of_with_queries_are_limited(fetch_rows):
    definitions = "".join(f", t{index + 1} AS (SELECT a.k FROM t{index} a, t{index} b)" for index in range(9))
    with pytest.raises(psycopg.errors.StatementTooComplex, match="each use of a WITH query"):
        fetch_rows(f"WITH t0 AS (SELECT 1 AS k){definitions} SELECT k FROM t9")
