"""A parameter that the client does not declare gets the type that PostgreSQL gives it, or the statement fails."""

import random
from datetime import datetime, timedelta
from decimal import Decimal

import psycopg
import pytest
from allowlist import SCALE, SEED, compare_query, count_equal_results, load_table

NOON = "2027-01-07 12:00"
CREATED_TIMES = ["2027-01-07T10:00:00", "2027-01-07T14:00:00", "2027-01-06T00:00:00", "2027-01-08T11:00:00"]
ROWS = [
    {"id": index, "created": created, "seats": [7, 2, 3, 1][index], "price": [2.25, 2.75, 1.5, 3.5][index]}
    for index, created in enumerate(CREATED_TIMES)
]
TIME, DATE = "created::timestamp", "created::date"


@pytest.fixture(scope="module", autouse=True)
def load_bookings(cluster, postgres):
    load_table(cluster, postgres, "bookings", "id bigint, created text, seats bigint, price numeric", ROWS)


@pytest.mark.parametrize(
    ("query", "parameters"),
    [
        (f"SELECT count(*) FILTER (WHERE {TIME} < $1) FROM bookings WHERE {DATE} <= $1", [NOON]),
        (
            f"""SELECT count(*) FROM bookings b WHERE {TIME} < $1
                AND EXISTS (SELECT 1 FROM bookings WHERE id = b.id AND {DATE} <= $1)""",
            [NOON],
        ),
        ("SELECT seats / $1 FROM bookings WHERE price > $1 ORDER BY id", ["2"]),
        (f"SELECT count(*) FROM bookings WHERE greatest({DATE}, $1) < $2", [datetime(2027, 1, 1), NOON]),
        (f"SELECT count(*) FROM bookings WHERE {TIME} - $1 < $2", [timedelta(days=1), NOON]),
        ("SELECT $1::numeric, count(*) FROM bookings WHERE seats >= $1", ["2.5"]),
        ("SELECT id FROM bookings WHERE $1::int IS NULL OR seats = $1", ["2"]),
        ("SELECT id FROM bookings WHERE seats = $1 OR $1 IS NULL", ["2"]),
        ("SELECT seats / $1, count(*) FROM bookings GROUP BY seats / $1 ORDER BY 1", ["2"]),
        (f"SELECT id FROM bookings WHERE $1::date <= {DATE} AND {DATE} < $1 + 1 ORDER BY id", [NOON]),
        (f"SELECT count(*) OVER (PARTITION BY {DATE} < $1) FROM bookings WHERE {TIME} < $1 ORDER BY id", [NOON]),
        ("SELECT string_agg(created, $1 ORDER BY id), max(created || $1), max(seats / $2) FROM bookings", [",", "2"]),
        (
            f"""SELECT date_trunc($1, {TIME}), count(*) FROM bookings WHERE ($2 = 0 OR seats = $2)
                GROUP BY date_trunc($1, {TIME})""",
            ["day", "7"],
        ),
        (
            f"""SELECT seats / $1, count(*) FROM bookings WHERE {DATE} > $2 AND {DATE} - ($2 - 1) > 0
                GROUP BY seats / $1 ORDER BY 1""",
            ["2", "2027-01-06"],
        ),
        (f"SELECT {DATE} IN ($1, $2), {TIME} < $2 FROM bookings WHERE {TIME} > $1 ORDER BY id", ["2027-01-06", NOON]),
    ],
)
def test_the_first_use_decides_the_type(connection, postgres, query, parameters):
    assert compare_query(connection, postgres, query, parameters=parameters)


def test_a_statement_is_not_bound_once_for_each_item_of_a_list(connection, postgres):
    items = ", ".join(f"${number}" for number in range(1, 1001))
    query = f"SELECT id FROM bookings WHERE id IN ({items}) OR price IN ({items}) ORDER BY id"
    connection.execute("SET statement_timeout = '1min'")
    assert compare_query(connection, postgres, query, parameters=[str(value) for value in range(2, 1002)])


def test_a_description_has_the_type_of_the_first_use(connection, postgres):
    for database in (postgres, connection):
        database.pgconn.prepare(b"", b"SELECT $1::numeric, count(*) FROM bookings WHERE seats >= $1")
        assert database.pgconn.describe_prepared(b"").param_type(0) == psycopg.postgres.types["numeric"].oid


@pytest.mark.parametrize(
    ("query", "message"),
    [
        (f"SELECT created = $1 FROM bookings WHERE {DATE} < $1", "both date and text"),
        ("SELECT seats / $1 FROM bookings GROUP BY seats / $1, price HAVING price > $1", "cast its first use"),
        ("SELECT $1 FROM missing WHERE n = $1", "^table 'missing' not found"),
    ],
)
def test_an_error_names_its_cause(connection, query, message):
    with pytest.raises(psycopg.DatabaseError, match=message):
        psycopg.RawCursor(connection).execute(query, ["2"])


class ParameterGenerator:
    """$1 and $2 are numbers, and $3 and $4 are times. Each is used beside operands of several types."""

    def __init__(self, seed):
        self.choose = random.Random(seed).choice

    def create_number(self):
        column, parameter = self.choose(["seats", "price", "seats::integer"]), self.choose(["$1", "$1", "$2"])
        cast = self.choose(["", "", "", "::integer", "::numeric"])
        return self.choose([f"{column} * 7 / {parameter}{cast}", f"greatest({column}, {parameter}{cast}) / 2", column])

    def create_condition(self, depth=1):
        column, parameter = self.choose([TIME, DATE]), self.choose(["$3", "$3", "$4"])
        conditions = [
            f"{column} < {parameter}{self.choose(['', '', '', '::date', '::timestamp'])}",
            f"greatest({column}, $3) < $4",
            f"{parameter} BETWEEN {DATE} AND {TIME}",
            f"{DATE} {self.choose(['', 'NOT '])}IN ({self.choose([parameter, repr(NOON)])}, {column})",
            f"{DATE} IN ({parameter}, {self.choose(['date', 'timestamp'])} '2027-01-08', {column} - interval '1 day')",
            f"{self.create_number()} > {self.choose(['$1', '$2'])}",
        ]
        if depth == 0:
            return self.choose(conditions)
        first, second = self.create_condition(depth - 1), self.create_condition(depth - 1)
        test = self.choose(["", "", " IS NOT NULL", " IS NULL", " = true"])
        return self.choose(
            [
                *conditions,
                *[f"({first} {self.choose(['AND', 'OR'])} {second})"] * 2,
                f"{self.choose(['', 'NOT '])}EXISTS (SELECT 1 FROM bookings WHERE id = b.id AND {first}){test}",
                f"(SELECT count(*) FROM bookings WHERE {first}) > {self.create_number()}",
            ]
        )

    def create_statement(self):
        first, second, third = (self.create_condition() for _ in range(3))
        number, table = self.create_number(), "bookings"
        table = self.choose([table, table, f"(SELECT * FROM {table} WHERE {self.create_condition(0)} OR id = 0)"])
        clauses = f"FROM {table} b WHERE {second} OR {third}"
        query = self.choose(
            [
                f"SELECT round({number}, 2), {first} {clauses} ORDER BY id",
                f"SELECT id {clauses} ORDER BY {first}, {number}, id",
                f"SELECT count(*) FILTER (WHERE {first}) {clauses} HAVING max({number}) > 0",
                f"SELECT count(*) {clauses} GROUP BY {self.create_condition(0)} HAVING bool_or({first}) ORDER BY 1",
                f"SELECT count(*) OVER (PARTITION BY {self.create_condition(0)}), {first} {clauses} ORDER BY id",
            ]
        )
        numbers, times = ["2", "2", "2", "3", 2, Decimal("2.5")], [NOON] * 3 + [datetime(2027, 1, 7, 12)]
        values = [self.choose(numbers), self.choose(numbers), self.choose(times), self.choose(times)]
        # An unused parameter needs a declared type.
        return query, [value if f"${number}" in query else 0 for number, value in enumerate(values, 1)]


@pytest.mark.parametrize("part", range(SCALE))
def test_random_parameters(connection, postgres, part):
    generator = ParameterGenerator(f"{SEED} {part}")
    statements, parameter_lists = zip(*[generator.create_statement() for _ in range(200)], strict=True)
    assert count_equal_results(connection, postgres, statements, parameter_lists=parameter_lists) >= 100
