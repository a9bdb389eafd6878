"""A statement gives PostgreSQL's result on the same rows, or an error."""

import itertools
import json
from datetime import date, datetime, timedelta
from decimal import Decimal

import psycopg
import pytest
from psycopg import errors

TIMES = ["2027-01-31T23:30:00Z", "2026-12-31T00:00:00Z", "2024-02-29T12:00:00.5Z", None]
ROWS = [
    {"id": index, "n": n, "price": price, "day": TIMES[index % 4], "name": ["a", "", None][index % 3]}
    for index, (n, price) in enumerate(itertools.product([-7, 1, 2, 1999, None], [0.01, 19.99, 2.5, -2.5, -0.35, None]))
]


@pytest.fixture(scope="module", autouse=True)
def load_sales(cluster, postgres):
    cluster.run_command("create-table", "sales")
    lines = "".join(json.dumps(row) + "\n" for row in ROWS)
    cluster.run_command("import", "sales", "-", "--format=jsonl", "--key=id", input_text=lines)
    postgres.execute("CREATE TABLE sales (id bigint, n bigint, price numeric, day text, name text)")
    postgres.execute("INSERT INTO sales SELECT * FROM jsonb_populate_recordset(NULL::sales, %s)", [json.dumps(ROWS)])


@pytest.mark.parametrize(
    "expression",
    [
        "round(price / 7, 12)",
        "round(price / 3 * 3, 8)",
        "CASE WHEN n > 1 THEN n ELSE round(price, 1) END",
        "CASE WHEN n > 1 THEN n ELSE round(price / 7, 1 + 2) END",
        "round(price, 1) < n",
        "round(n / 3.0 * (price / 7), 10)",
        "round(avg(price) OVER (ORDER BY id), 12)",
        "round(avg(n + 9007199254740993) OVER (), 2)",
        "(row_number() OVER (ORDER BY id) - 1) / 10",
        "CASE WHEN n > 1 THEN 0 ELSE price END * 3",
        "CASE WHEN n > 1 THEN 0 ELSE price END / 2",
        "(SELECT sum(x * 3) FROM (SELECT n AS x FROM sales UNION ALL SELECT price FROM sales) u)",
        "round(n / 3.0) > price",
        "1e3",
        "price::int",
        "price::int = 3",
        "price::float8::bigint",
        "price::numeric(10, 1) = 20.0",
        "(price * 0.000000000001)::numeric",
        "1.005::float8::numeric(10, 2)",
        "n IN (1, 2) AND n IN (5, 10)",
        "name ~ '.*'",
        "name !~ '.*'",
        "day::date + interval '36 hours'",
        "day::timestamp - '2026-01-01'::timestamp > interval '30 days'",
        "day::timestamp - '2026-12-01'::timestamp BETWEEN interval '1 month' AND '100 days'",
        "day::timestamptz AT TIME ZONE 'America/New_York'",
        "extract(second FROM day::timestamp)",
        "extract(epoch FROM day::timestamp - '2026-01-01'::timestamp)",
        "extract(year FROM day::date) / 10",
        "date_part('year', day::date) / 10",
        "extract(epoch FROM interval '1 year 1 month 2 days')",
        "extract(epoch FROM interval '-25 months 0.5 seconds')",
        "round(price::float8)",
        "round(price::float4)",
        "power(price::float8, 2) + sqrt(abs(n)) + power(n, 2)",
        "round(stddev(n::float8) OVER ()::numeric, 6)",
        "ln(abs(n)) + log(100::float8)",
        "(ARRAY[1, 2, 3])[-1]",
        "(ARRAY[1, 2, 3])[id - 5]",
        "(ARRAY[1, 2, 3])[-2:2]",
        "(ARRAY[1, 2, 3])[1:-1]",
        r"'\x00fF'::bytea",
        r"('\x4' || id % 10)::bytea",
        r"name::bytea = '\x61'",
        "regexp_replace(day, '(2)(0)', '$1 $$ ${2}')",
        r"regexp_replace(day, '(2)(0)', '\2\1\&\10\\1\0\q\', 'g')",
        r"regexp_replace(day, '(2)', name || '$1\1')",
    ],
)
def test_an_expression_has_the_same_value(fetch_rows, postgres, expression):
    query = f"SELECT {expression} AS result FROM sales ORDER BY id"
    expected = postgres.execute(query).fetchall()
    assert fetch_rows(query) == expected
    assert fetch_rows(query, binary=True) == expected


@pytest.mark.parametrize(
    "condition",
    [
        "n NOT IN (SELECT n FROM sales WHERE id < 12)",
        "n NOT IN (SELECT n FROM sales WHERE id > 12)",
        "n IN (SELECT n FROM sales WHERE id > 12) OR id = 1",
        "NOT EXISTS (SELECT 1 FROM sales b WHERE b.n = a.id)",
        "(SELECT count(*) FROM sales b WHERE b.n = a.id) = 0",
        "id IN (SELECT id FROM sales ORDER BY id DESC LIMIT 2)",
    ],
)
def test_a_subquery_selects_the_same_rows(fetch_rows, postgres, condition):
    query = f"SELECT id FROM sales a WHERE {condition} ORDER BY id"
    assert fetch_rows(query) == postgres.execute(query).fetchall()


def test_a_filter_on_a_join_tells_columns_with_one_name_apart(fetch_rows, postgres):
    query = """SELECT b.id, c.id FROM sales a JOIN sales b ON a.n = b.n
               RIGHT JOIN (SELECT * FROM sales ORDER BY id DESC LIMIT 15) c ON b.n = c.price
               WHERE c.name = 'a' AND (b.id BETWEEN 1 AND c.id OR c.price < c.n) ORDER BY 1, 2"""
    expected = postgres.execute(query).fetchall()
    assert expected and fetch_rows(query) == expected


@pytest.mark.parametrize("text", ["0.12345678901234567890123456789012", "-12000000", "0", "-0.00005", "10001.5"])
def test_a_binary_decimal_keeps_its_digits(fetch_rows, text):
    assert fetch_rows("SELECT %b", [Decimal(text)], binary=True) == [(Decimal(text),)]


def test_parameters_keep_the_hours_of_an_interval(fetch_rows):
    assert fetch_rows("SELECT %s + %s", [date(2027, 1, 1), timedelta(hours=36)]) == [(datetime(2027, 1, 2, 12),)]
    with pytest.raises(psycopg.DataError, match="overflow"):
        fetch_rows("SELECT %s + %s", [2**63 - 1, 1])


def test_a_quotient_is_rounded_at_20_places(fetch_rows, connection):
    query = "SELECT -2 / 3.0, 123456789012345678 / %s, 0.0 / 7"
    expected = [(Decimal("-0.66666666666666666667"), Decimal("17636684144620811.14285714285714285714"), 0)]
    assert fetch_rows(query, [Decimal(7)]) == fetch_rows(query, [Decimal(7)], binary=True) == expected
    result = connection.pgconn.exec_params(b"SELECT n / $1 FROM sales WHERE id = $2::int", [b"2", b"0"])
    assert result.get_value(0, 0) == b"-3"


@pytest.mark.parametrize(
    "query",
    [
        "SELECT 1::float8 / 0",
        "SELECT 99999999999999999999999999999999999999 + 1",
        "SELECT '0.12345678901234'::numeric",
        "VALUES (1.5), ('2.55')",
        "WITH RECURSIVE r(i, x) AS (SELECT 1, 1.0 UNION ALL SELECT i + 1, x * 1.05 FROM r WHERE i < 3) SELECT x FROM r",
        "SELECT lag(n, 1, 0.5) OVER (ORDER BY id) FROM sales",
        "SELECT 10 UNION SELECT '9'",
        "SELECT generate_series(1, 2)",
    ],
)
def test_a_value_that_would_differ_is_an_error(fetch_rows, query):
    with pytest.raises((psycopg.DataError, psycopg.ProgrammingError), match=r"zero|too large|cast|Invalid function"):
        fetch_rows(query)


@pytest.mark.parametrize(
    "query",
    [
        "VALUES (1), (1) EXCEPT ALL VALUES (1)",
        "SELECT 1 UNION (VALUES (1), (1) INTERSECT ALL VALUES (1))",
        "SELECT true IS DISTINCT FROM false AND false",
        "WITH one AS (SELECT 1) SELECT * FROM one TABLESAMPLE BERNOULLI (0)",
        "SELECT id FROM sales WHERE n NOT IN (SELECT n FROM sales) OR id = 1",
        "SELECT id FROM sales WHERE 3 NOT IN (SELECT n FROM sales)",
        "SELECT id FROM sales WHERE (n IN (SELECT n FROM sales)) IS NULL",
        "SELECT id FROM sales a WHERE n NOT IN (SELECT n FROM sales b WHERE b.id > a.id)",
        "SELECT id FROM sales a WHERE EXISTS (SELECT count(*) FROM sales b WHERE b.n = a.id)",
        "SELECT id FROM sales a WHERE 0 IN (SELECT count(*) FROM sales b WHERE b.n = a.id)",
        "SELECT id FROM sales a WHERE EXISTS (SELECT 1 FROM sales b WHERE b.n = a.n OFFSET 6)",
        "SELECT r FROM sales a, LATERAL (SELECT rank() OVER (ORDER BY id) AS r FROM sales b WHERE b.n = a.n) x",
        "SELECT n FROM sales a FULL JOIN (SELECT 3 AS n) b USING (n)",
        "SELECT n FROM sales a NATURAL RIGHT JOIN (SELECT 3 AS n) b",
        "SELECT * FROM sales z LEFT JOIN (SELECT 3 AS n) b USING (n)",
        "SELECT id FROM (SELECT id FROM sales ORDER BY id DESC) x LIMIT 3",
        "WITH x AS (SELECT id FROM sales ORDER BY id DESC) SELECT array_agg(id) FROM x",
        """SELECT x FROM (SELECT 1 AS x UNION SELECT 1.5) u
           WHERE EXISTS (SELECT 1 FROM sales WHERE id = u.x * 2)""",
        "SELECT -id AS id FROM sales ORDER BY id + 0",
        "SELECT (n, id) > (2, 2) FROM sales",
        "SELECT n ISNULL FROM sales",
        "SELECT -n ^ 2 FROM sales",
        "SELECT 'ab' SIMILAR TO 'a%'",
        "SELECT 'ab'::varchar(1)",
        "SELECT to_char(now(), 'YYYY-MM')",
        "SELECT now() AT TIME ZONE '+05'",
        "SELECT extract(hour FROM day::timestamp - '2020-01-01'::timestamp) FROM sales",
        "SELECT greatest(interval '1 month', interval '40 days')",
    ],
)
def test_a_form_that_would_be_evaluated_wrongly_is_refused(fetch_rows, query):
    with pytest.raises(errors.FeatureNotSupported):
        fetch_rows(query)


INTERVALS = """(VALUES (1, interval '1 month'), (2, interval '40 days'), (3, interval '1000 hours'),
               (4, interval '30 days'), (5, interval '1 day'), (6, NULL)) t(id, span)"""


@pytest.mark.parametrize("order", ["span, id", "span DESC, id", "span DESC NULLS LAST, id LIMIT 2"])
def test_intervals_sort_by_length(fetch_rows, postgres, order):
    query = f"SELECT id FROM {INTERVALS} ORDER BY {order}"
    assert fetch_rows(query) == postgres.execute(query).fetchall()


@pytest.mark.parametrize(
    "query",
    [
        "SELECT max(span) FROM t",
        "SELECT min(span) OVER () FROM t",
        "SELECT count(DISTINCT span) FROM t",
        "SELECT count(*) FROM t GROUP BY span",
        "SELECT DISTINCT span FROM t",
        "SELECT DISTINCT ON (span) id FROM t",
        "SELECT span FROM t INTERSECT SELECT interval '24 hours'",
        "SELECT a.id FROM t a JOIN t b USING (span)",
        "SELECT rank() OVER (ORDER BY span) FROM t",
        "SELECT count(*) OVER (PARTITION BY span) FROM t",
        "SELECT array_agg(id ORDER BY span) FROM t",
        "SELECT nullif(span, interval '30 days') FROM t",
        "SELECT CASE span WHEN interval '30 days' THEN 1 END FROM t",
        "SELECT id FROM t WHERE span IN (SELECT interval '30 days')",
        "SELECT id FROM t WHERE span > ALL (SELECT interval '35 days')",
        "SELECT ARRAY[span] = ARRAY[interval '30 days'] FROM t",
    ],
)
def test_an_implicit_comparison_of_intervals_is_refused(fetch_rows, query):
    with pytest.raises(errors.FeatureNotSupported, match="of intervals"):
        fetch_rows(f"WITH t AS (SELECT * FROM {INTERVALS}) {query}")


@pytest.mark.parametrize(
    ("expression", "message"),
    [
        ("power(price, 2)", "power of an exact number"),
        ("price ^ 2", "power of an exact number"),
        ("sqrt(abs(price))", "sqrt of an exact number"),
        ("exp(price)", "exp of an exact number"),
        ("ln(abs(price))", "ln of an exact number"),
        ("log(2, 8)", "log of an exact number"),
        ("stddev(n)", "stddev of an exact number"),
        ("stddev_pop(price) OVER ()", "stddev_pop of an exact number"),
        ("var_samp(price)", "var of an exact number"),
        ("var_pop(n)", "var_pop of an exact number"),
        ("round(price::float8, 1)", "round of a float"),
        (r"name::bytea || '\x41'", "of bytea and text"),
        ("ln(0)", "logarithm of 0"),
        ("ln(n)", "logarithm of -7"),
        ("log(0::float8)", "logarithm of 0"),
        ("log10(id)", "logarithm of 0"),
        (r"'a\000'::bytea", "to bytea"),
        (r"'\x1'::bytea", "to bytea"),
    ],
)
def test_an_error_names_the_function(fetch_rows, expression, message):
    with pytest.raises(psycopg.DatabaseError, match=message):
        fetch_rows(f"SELECT {expression} FROM sales")


@pytest.mark.parametrize(
    "query",
    [
        "WITH r AS (SELECT random() AS x) SELECT a.x = b.x FROM r a, r b",
        "WITH r AS (SELECT uuid() AS x), s AS (SELECT x FROM r) SELECT x FROM s UNION SELECT x FROM s",
        "WITH r AS (SELECT random() AS x) SELECT * FROM (WITH s AS (SELECT x FROM r) SELECT a.x FROM s a, s b) u",
    ],
)
def test_a_volatile_with_query_is_used_only_once(fetch_rows, query):
    assert fetch_rows("WITH r AS (SELECT random() AS x) SELECT x < 1 FROM r") == [(True,)]
    with pytest.raises(errors.FeatureNotSupported, match="used twice"):
        fetch_rows(query)
