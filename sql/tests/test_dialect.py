"""A statement gives PostgreSQL's result on the same rows, or an error."""

import itertools
from datetime import date, datetime, timedelta
from decimal import Decimal

import psycopg
import pytest
from allowlist import compare_query, load_table
from psycopg import errors

TIMES = ["2027-01-31T23:30:00Z", "2026-12-31T00:00:00Z", "2024-02-29T12:00:00.5Z", None]
ROWS = [
    {"id": index, "n": n, "price": price, "day": TIMES[index % 4], "name": ["a", "", None][index % 3]}
    for index, (n, price) in enumerate(itertools.product([-7, 1, 2, 1999, None], [0.01, 19.99, 2.5, -2.5, -0.35, None]))
]


@pytest.fixture(scope="module", autouse=True)
def load_sales(cluster, postgres):
    load_table(cluster, postgres, "sales", "id bigint, n bigint, price numeric(28, 2), day text, name text", ROWS)


@pytest.mark.parametrize(
    "expression",
    [
        "round(7) / 2",
        "sum(CASE WHEN n > 1 THEN 1 ELSE 0 END) OVER () / 7",
        "price / 7",
        "n / 3.0 / 7",
        "avg(price) OVER (ORDER BY id) / 100",
        "round(avg(n / 3.0) OVER (), 2)",
        "123456789012345678 / 7.0",
        "99999999999999999999999999999999999999 + 1",
        "'0.12345678901234'::numeric",
        "lag(n, 1, 0.5) OVER (ORDER BY id)",
        "name::bytea::text",
        "day::timestamptz::text || (n > 1) || price",
        "'2027-01-02T23:30:00-05:00'::date",
        "to_char(day::timestamptz, 'YYYY-MM')",
        "extract(hour FROM day::timestamp - '2020-01-01'::timestamp)",
        "day ~ '7|71'",
        "regexp_replace(day, '[^0-9]+', '$1', 'g')",
        "trim(LEADING '2' FROM day) || substring(day FROM 2 FOR 3) || position('-' IN day) || mod(n, 2)",
        "ceiling(price) + char_length(day) + (date(day::timestamp) - date '2027-01-01')",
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
        "day::date IN ('2027-01-31 12:00', day::timestamp)",
        "day::date NOT IN ('2027-01-31 12:00', '2024-02-29 01:00', day::timestamp)",
        "n + 9007199254740993 IN (n + 9007199254740992, price::float8)",
        "NOT EXISTS (SELECT 1 FROM sales) IS NOT NULL",
        "NOT EXISTS (SELECT 1 FROM sales) IS NULL AND n > 1",
        "n <> 1 AND 6 / (n - 1) > 2",
        "n = 1 OR 6 / (n - 1) > 2",
        "(name ~ '^[0-9]+$' AND name::int > 1) IS NULL",
        "NOT (name = '' OR n = 1 OR (n <> 2 AND 6 / (n - 2) > 2 OR 6 / (n - 1) > 2))",
        "bool_and(n = 1 OR 6 / (n - 1) > 2) OVER (ORDER BY id)",
        "name ~ '.*'",
        "name !~ '.*'",
        "day::date + interval '36 hours'",
        "day::timestamp - '2026-01-01'::timestamp > interval '30 days'",
        "day::timestamp - '2026-12-01'::timestamp BETWEEN interval '1 month' AND '100 days'",
        "day::timestamptz AT TIME ZONE 'America/New_York'",
        "extract(second FROM day::timestamp)",
        "extract(epoch FROM day::timestamp - '2026-01-01'::timestamp)",
        "extract(year FROM day::date) / 10",
        "extract(epoch FROM interval '1 year 1 month 2 days')",
        "round(price::float8)",
        "'2027-01-07 +09'::date",
        "'2027-01-07 -05:30'::timestamp",
        "'2027-01-07 -05:30'::timestamptz",
        r"'\x00fF'::bytea",
        r"('\x4' || id % 10)::bytea",
        r"name::bytea = '\x61'",
    ],
)
def test_an_expression_has_the_same_value(fetch_rows, postgres, expression):
    query = f"SELECT {expression} AS result FROM sales ORDER BY id"
    expected = postgres.execute(query).fetchall()
    assert fetch_rows(query) == expected
    assert fetch_rows(query, binary=True) == expected


ZEROS = "(SELECT id, round(price::float8) AS x FROM sales WHERE abs(price) < 1) t"


@pytest.mark.parametrize(
    "query",
    [
        f"SELECT x, -x, x = 0, x < 0, x IN (0, 1, 2, 3, 4) FROM {ZEROS} ORDER BY x, id",
        f"SELECT count(*) OVER (PARTITION BY x), rank() OVER (ORDER BY x) FROM {ZEROS}",
        f"SELECT count(*), count(DISTINCT x) FROM {ZEROS} GROUP BY x",
        f"SELECT count(*) FROM {ZEROS} JOIN (SELECT 0::float8 AS x) u USING (x)",
        f"SELECT count(*) FROM {ZEROS} WHERE x IN (SELECT -0::float8)",
        "SELECT 0::float8 INTERSECT SELECT -0::float8",
        "SELECT -0::float8 UNION SELECT 1 ORDER BY 1",
        f"SELECT x, max(DISTINCT x), count(*) FROM {ZEROS} WHERE id % 6 = 4 GROUP BY ROLLUP (x) ORDER BY x",
        f"SELECT DISTINCT ON (x) x, id FROM {ZEROS} ORDER BY x, id",
        f"SELECT DISTINCT ON (x) x FROM {ZEROS} ORDER BY x, id DESC",
        f"SELECT greatest(x, 0), least(NULL, 1, x, -x), least(x, -1), least(NULL::float8) FROM {ZEROS} ORDER BY id",
    ],
)
def test_a_negative_zero_keeps_its_sign_and_equals_zero(connection, postgres, query):
    assert compare_query(connection, postgres, query)


def test_a_float_is_sent_as_the_same_text(connection, postgres):
    for text in ["-0", "20", "0.0001", "-0.00001234", "123456789012345", "1e15", "1.5e300"]:
        query = f"SELECT '{text}'::float8".encode()
        assert connection.pgconn.exec_(query).get_value(0, 0) == postgres.pgconn.exec_(query).get_value(0, 0)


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


def test_a_parameter_keeps_its_type_and_scale(fetch_rows, connection, postgres):
    query, parameters = "SELECT -2 / %s, sum(%s) / 2, %s::text", [Decimal("3.0"), 7, Decimal("1.50")]
    expected = postgres.execute(query, parameters).fetchall()
    assert fetch_rows(query, parameters) == fetch_rows(query.replace("%s", "%b"), parameters) == expected
    result = connection.pgconn.exec_params(b"SELECT n / $1 FROM sales WHERE id = $2::int", [b"2", b"0"])
    assert result.get_value(0, 0) == b"-3"


@pytest.mark.parametrize(
    "query",
    [
        "VALUES (1.5), ('2.55')",
        "SELECT 10 UNION SELECT '9' ORDER BY 1",
        "SELECT id::text FROM sales ORDER BY id",
        "SELECT * FROM (SELECT id::text FROM sales) s ORDER BY id",
        "SELECT -id AS id FROM sales ORDER BY id",
        "SELECT -id AS id FROM sales ORDER BY id + 0",
        "SELECT sum(n) AS n FROM sales HAVING max(n) > 0",
        "SELECT id FROM sales WHERE 3 NOT IN (SELECT n FROM sales)",
        "SELECT * FROM (SELECT id, n FROM sales) z LEFT JOIN (SELECT 5 AS k, 2::bigint AS n) b USING (n) ORDER BY id",
        "SELECT id % 2 AS n, count(*) FROM sales GROUP BY n, id ORDER BY 1",
        "SELECT day::date, count(*) FROM sales GROUP BY day::date ORDER BY day",
        "SELECT name AS label, count(*) FROM sales GROUP BY label ORDER BY count DESC, label",
        "SELECT n, count(*) FROM sales WHERE id < 0 GROUP BY ROLLUP (n)",
        "SELECT count(*) FROM sales HAVING 1 > 2",
        "SELECT * FROM (SELECT id FROM sales ORDER BY id LIMIT 20) s WHERE id > 5 ORDER BY id LIMIT 3",
        "SELECT id FROM (SELECT id, n FROM sales ORDER BY id DESC LIMIT 20) s WHERE n > 1 LIMIT 3 OFFSET 1",
        "SELECT id FROM sales WHERE id > (SELECT min(n) FROM sales) ORDER BY id DESC OFFSET 20",
        "SELECT * FROM (SELECT id FROM sales ORDER BY id LIMIT 3 OFFSET 2) s ORDER BY id",
        "SELECT b.n, a.id FROM sales a LEFT JOIN sales b ON b.id = a.id AND b.n = 1 ORDER BY b.n, a.id",
        "SELECT rank() OVER (ORDER BY b.n) FROM sales a LEFT JOIN sales b ON b.id = a.id AND b.n = 1 ORDER BY a.id",
        "SELECT a.id FROM sales a LEFT JOIN (SELECT id, 1 AS k FROM sales) b ON b.id = a.id - 9 ORDER BY k, a.id",
        "SELECT n, count(*) FROM sales WHERE n = 1 GROUP BY ROLLUP (n) ORDER BY n",
        "SELECT string_agg(DISTINCT day, ',') FROM sales",
        "WITH t AS (SELECT n FROM sales) SELECT count(*) FROM t x JOIN t y ON x.n = y.n",
        "SELECT min(day::date) OVER (ORDER BY day DESC) FROM sales ORDER BY 1 DESC NULLS LAST LIMIT 3",
        "SELECT (SELECT 1 FROM sales WHERE id < 0) AS missing",
        "SELECT sum(i) / 4, max(date '2027-01-01' + i) FROM generate_series(-1, 5) AS g(i)",
        "SELECT n, count(*) FROM sales a JOIN sales b USING (n) GROUP BY n ORDER BY n",
        "SELECT x FROM (SELECT 7 AS x UNION SELECT 1.5) u WHERE EXISTS (SELECT 1 FROM sales WHERE n = u.x - 0.5)",
    ],
)
def test_a_query_has_the_same_rows(fetch_rows, postgres, query):
    assert fetch_rows(query) == postgres.execute(query).fetchall()


@pytest.mark.parametrize(
    "query",
    [
        "VALUES (1), (1) EXCEPT ALL VALUES (1)",
        "SELECT 1 UNION (VALUES (1), (1) INTERSECT ALL VALUES (1))",
        "SELECT true IS DISTINCT FROM false AND false",
        "WITH one AS (SELECT 1) SELECT * FROM one TABLESAMPLE BERNOULLI (0)",
        "SELECT id FROM sales WHERE n NOT IN (SELECT n FROM sales) OR id = 1",
        "SELECT id FROM sales WHERE (n IN (SELECT n FROM sales)) IS NULL",
        "SELECT id FROM sales a WHERE n NOT IN (SELECT n FROM sales b WHERE b.id > a.id)",
        "SELECT id FROM sales a WHERE EXISTS (SELECT count(*) FROM sales b WHERE b.n = a.id)",
        "SELECT id FROM sales a WHERE 0 IN (SELECT count(*) FROM sales b WHERE b.n = a.id)",
        "SELECT id FROM sales a WHERE EXISTS (SELECT 1 FROM sales b WHERE b.n = a.n OFFSET 6)",
        "SELECT r FROM sales a, LATERAL (SELECT rank() OVER (ORDER BY id) AS r FROM sales b WHERE b.n = a.n) x",
        "SELECT n FROM sales a FULL JOIN (SELECT 3 AS n) b USING (n)",
        "SELECT n FROM sales a NATURAL RIGHT JOIN (SELECT 3 AS n) b",
        "SELECT id FROM (SELECT id FROM sales ORDER BY id DESC) x LIMIT 3",
        "WITH x AS (SELECT id FROM sales ORDER BY id DESC) SELECT array_agg(id) FROM x",
        "SELECT (SELECT sum(a.n) FROM sales) FROM sales a",
        "SELECT (n, id) > (2, 2) FROM sales",
        "SELECT pg_catalog.round(7)",
        "SELECT 7 / 2.0 FROM pg_catalog.pg_namespace",
        "WITH s AS (SELECT id FROM sales LIMIT 7), t AS (SELECT id FROM s) SELECT 1 FROM t x JOIN t y ON x.id = y.id",
        "SELECT n AS ID FROM sales ORDER BY id",
        "SELECT n ISNULL FROM sales",
        "SELECT -n ^ 2 FROM sales",
        "SELECT 'ab' SIMILAR TO 'a%'",
        "SELECT 'ab'::varchar(1)",
        "SELECT to_char(now(), '%Y')",
        "SELECT now() AT TIME ZONE '+05'",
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
        "SELECT count(*) OVER (PARTITION BY span) FROM t",
        "SELECT id FROM t WHERE span IN (SELECT interval '30 days')",
    ],
)
def test_an_implicit_comparison_of_intervals_is_refused(fetch_rows, query):
    with pytest.raises(errors.FeatureNotSupported, match="of intervals"):
        fetch_rows(f"WITH t AS (SELECT * FROM {INTERVALS}) {query}")


@pytest.mark.parametrize(
    ("expression", "message"),
    [
        ("power(price, 2)", r"power\(numeric, integer\) is not supported; use multiplication"),
        ("date_part('year', day::date)", r"use extract"),
        ("round(price::float8, 1)", r"round\(float8, integer\) is not supported; cast the arguments"),
        ("sum(price::float8)", r"sum\(float8\) is not supported"),
        ("exp(1000)", "exp"),
        ("random()", "random"),
        ("1e308::float8 * id", "overflow"),
        ("'NaN'::float8", "not a finite"),
        ("2147483647 + 1", "overflow"),
        ("regexp_replace(day, '2|20', '')", "no group"),
        (r"day ~ '\b'", "regular expression"),
        ("avg(n / 11.0)", "round the result"),
        ("coalesce(price, 0)::text", r"round\(x, places\)::text"),
        (r"'a\000'::bytea", "to bytea"),
        (r"'\x1'::bytea", "to bytea"),
    ],
)
def test_an_error_names_the_function(fetch_rows, expression, message):
    with pytest.raises(psycopg.DatabaseError, match=message):
        fetch_rows(f"SELECT {expression} FROM sales")
