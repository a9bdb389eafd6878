"""The signatures that slotdb-sql lists, edge values of their types, and the comparison with PostgreSQL."""

import json
import math
import os
import re
import subprocess
from dataclasses import dataclass

import psycopg

from harness.servers import SLOTDB_SQL

# A longer search: SQL_TEST_SEED=7 SQL_TEST_SCALE=20 pytest tests/test_functions.py tests/test_random_*.py
SEED = int(os.environ.get("SQL_TEST_SEED", "1"))
SCALE = int(os.environ.get("SQL_TEST_SCALE", "1"))

AGGREGATE_NAMES = {"sum", "min", "max", "bool_and", "bool_or", "string_agg"}
NARROWER_TYPES = {
    "bigint": ["integer"],
    "numeric": ["integer", "bigint"],
    "float8": ["integer", "bigint", "numeric"],
    "timestamp": ["date"],
    "timestamptz": ["date", "timestamp"],
}
TIMES = """2027-01-31 23:30:00|2024-02-29 12:00:00.5|2026-12-31|2027-01-03 00:00:00.000001|1999-12-31 23:59:59.999999
    |1969-12-31 23:59:59.25|2026-03-08 02:30:00|2026-11-01 01:30:00|2026-11-01 05:30:00|2026-03-29 02:30:00
    |2026-10-25 02:30:00|0001-01-01 00:00:00|9999-12-31 23:59:59"""


def split_values(text):
    return re.sub(r"\n +", "", text).split("|")


VALUES = {
    "boolean": ["true", "false"],
    "integer": "0 1 -1 2 3 -2 7 12 28 -7 100 2024 2147483647 -2147483648".split(),
    "bigint": "0 1 -1 2 -7 1999 10000 2147483648 9007199254740993 9223372036854775807 -9223372036854775808".split(),
    "numeric": """0 0.00 1 -1 2.5 -2.5 3.0 0.5 -0.35 19.99 19.990 0.01 1.005 9999 10000 0.0001 0.00009999 -0.004 7
        123456789012.345 2147483647.5 9223372036854775807.4 0.12345678901234567890123 1e20""".split(),
    "float8": "0 1 -1 0.1 2.5 -2.5 3.5 -0.2 1.005 7 1e-7 1e15 1e23 1800000000.1234565 1e308 5e-324 9.3e18".split(),
    "text": split_values("| |a|b|ab|abab|aaa|Ab C| a b |a,b,,c|,|é|Éß|İΣǅ|😀x|%|a_b|\\|K\u212a|12-3.5|x@y.z|a\nb"),
    "bytea": ["", "a", "\\x00ff", "\\xc3a9", "\\x6100"],
    "date": "2027-01-31 2024-02-29 2026-12-31 2027-01-03 2021-01-01 1969-12-31 0001-01-01 9999-12-31".split(),
    "timestamp": split_values(TIMES),
    "timestamptz": [*split_values(TIMES), "2027-01-02T23:30:00-05:00"],
    "interval": split_values(
        """0 days|1 day|24 hours|36 hours|1 month|30 days|-1 month|1 year 1 month|-25 months 500 milliseconds
        |-1 day 2 hours|1 day -2 hours -5 seconds|1 month -1 day 1 minute|1000 hours|2 weeks"""
    ),
}
NUMBER_TEXTS = split_values("1| 12 |+5|-0|1.50|.5|5.|1e3|1E-2|1e400|1e-400|2147483648|NaN|inf|1_0|0x1|1 2|-|.||1e|--1")
TIME_TEXTS = split_values(
    """2027-01-02|2027-01-02T23:30:00Z|2027-01-02T23:30:00-05:00|2027-01-02 23:30+0530|2027-01-02 01:00:00 +02
    |2027-01-02 23:59:59.9999995|2027-01-02 00:00:00.0000025|2027-02-30|2027-01-02 24:00:00|2027-01-02 23:59:60
    |0000-01-01|01/02/2027|2027-1-2| 2027-01-02 |2027-01-02 10:00 UTC|2027-01-02 10:00+16|20270102|infinity"""
)
REGEXES = r"""a ^a b$ a|ab a?(ab)? (a|b)+ a* . a.b ^.*@ @.* [^0-9] [a-c]+ [A-Z] [^a] \d+ \s \b \w \. a{2} a{1,2} a{,2}
    a{0} a+? a** (?i)a [[:alpha:]] [a-] [-a] []a] [\d,] [b-a]
    ( ) () a| ^* $^ k é (a)\1 \\ ***=a a{2,1} ^$ { } ] \<""".split()
DOCUMENTS = [
    *('{"a": 1.10, "b": null, "a": {"b": [1, 2]}}', '[1, "x\\n", null, {"a": 2} ]', '{"a": "\\u00e9", "": true}'),
    *("[1.10, [2], true, 4]", "[]", '"a"', "1", "null", "{", "a", ' {"a" : "b" } '),
]
FIELDS = """epoch year isoyear quarter month week day doy dow isodow hour minute second milliseconds microseconds
    century decade timezone julian""".split()
# The values of a text parameter that has a syntax of its own, by the function and the parameter's index.
TEXTS = {
    **{(name, 0): NUMBER_TEXTS for name in ("::integer", "::bigint", "::numeric", "::float8")},
    **{(name, 0): TIME_TEXTS for name in ("::date", "::timestamp", "::timestamptz")},
    **{(name, 0): DOCUMENTS for name in ("->", "->>", "json_array_length")},
    **{(name, 1): ["a", "b", "", "0"] for name in ("->", "->>")},
    **{(name, 1): REGEXES for name in ("~", "~*", "regexp_replace")},
    **{(name, 1): r"% _ a% %b a_b %\% a\_b \a \ %\\ é _x %ß % i% k_ a.".split() for name in ("like", "ilike")},
    ("regexp_replace", 2): ["", "x", "$1", "$0", "é", "\\1", "\\&"],
    ("regexp_replace", 3): ["", "g", "g", "i"],
    ("::boolean", 0): ["t", "TRUE", " no ", "on", "o", "of", "0", "2", ""],
    ("::bytea", 0): ["", "é", "\\x00fF", "\\x1", "\\x00 ff", "a\\000", "\\\\"],
    ("::interval", 0): [*VALUES["interval"], "1.5 days", "1 day 1 day", "1", "1 m", "01:30", "1 day ago", "+1 MIN"],
    ("encode", 1): ["hex", "base64"],
    ("convert_from", 1): ["UTF8", "LATIN1"],
    ("extract", 0): FIELDS,
    ("date_trunc", 0): [*FIELDS, "DAY"],
    ("timezone", 0): "UTC America/New_York Europe/Berlin Asia/Kolkata Australia/Lord_Howe Etc/GMT+5 CET +05".split(),
    ("to_char", 1): split_values("YYYY-MM-DD|HH24:MI:SS|IYYY/IW|DD Mon, YYYY||YYYYMM|%Y|HH|SSSS|MM.DD|yyyy"),
}


@dataclass(frozen=True)
class Signature:
    name: str
    parameters: tuple[str, ...]
    result: str

    def __str__(self):
        return f"{self.name}({', '.join(self.parameters)})"

    def list_values(self, index, sql_type):
        if sql_type == "integer" and index > 0 and self.name in ("repeat", "lpad", "rpad"):
            return VALUES[sql_type][:-2]
        return TEXTS.get((self.name, index), VALUES[sql_type]) if sql_type == "text" else VALUES[sql_type]

    def format_call(self, arguments):
        """Between guillemets is what only PostgreSQL needs."""
        first, *rest = arguments
        match self.name, rest:
            case "::numeric", [precision, scale]:
                return f"({first})::numeric({precision}, {scale})"
            case name, _ if name.startswith("::"):
                return f"({first}){name}"
            case "->" | "->>", [key]:
                return f"((({first})«::json» {self.name} {key})«::text»)"
            case "json_array_length", _:
                return f"json_array_length(({first})«::json»)"
            case "extract", [time]:
                return f"extract({first} FROM {time})"
            case "timezone", [time]:
                return f"(({time}) AT TIME ZONE {first})"
            case "-", []:
                return f"(- {first})"
            case name, [second] if name in ("like", "ilike") or not name[0].isalpha():
                return f"({first} {name} {second})"
        return f"{self.name}({', '.join(arguments)})"

    def format_constant(self, index, sql_type, value, is_typed=True):
        if (self.name == "::numeric" and index > 0) or (self.name, index) == ("extract", 0):
            return value
        return format_literal(value) + (f"::{sql_type}" if is_typed else "")


def format_literal(value):
    return "NULL" if value is None else "'" + value.replace("'", "''") + "'"


def load_signatures():
    lines = subprocess.check_output([SLOTDB_SQL, "functions"], text=True).splitlines()
    matches = [re.fullmatch(r"(.+)\((.*)\) -> (\w+)", line) for line in lines]
    return [Signature(match[1], tuple(match[2].split(", ")), match[3]) for match in matches]


SIGNATURES = load_signatures()


def load_table(cluster, postgres, table, columns, rows):
    """Gives both databases `rows`, whose key is `id`. `columns` are PostgreSQL's column definitions."""
    cluster.run_command("create-table", table)
    lines = "".join(json.dumps(row) + "\n" for row in rows)
    cluster.run_command("import", table, "-", "--format=jsonl", "--key=id", input_text=lines)
    postgres.execute(f"CREATE TABLE {table} ({columns})")
    postgres.execute(
        f"INSERT INTO {table} SELECT * FROM json_populate_recordset(NULL::{table}, %s)", [json.dumps(rows)]
    )
    postgres.execute(f"ANALYZE {table}")


def fetch_result(connection, query, binary, parameters):
    """The types and the rows, or the error. Python's own types would hide differences between intervals."""
    cursor = psycopg.RawCursor(connection)
    cursor.adapters.register_loader(
        "interval", psycopg.types.string.ByteaBinaryLoader if binary else psycopg.types.string.TextLoader
    )
    try:
        cursor.execute(query, parameters, prepare=False, binary=binary)
        return [column.type_code for column in cursor.description], cursor.fetchall()
    except (psycopg.DataError, psycopg.ProgrammingError, psycopg.NotSupportedError) as error:
        return error
    except psycopg.errors.StatementTooComplex as error:
        return error


def list_float_signs(rows):
    return [math.copysign(1, value) for row in rows for value in row if isinstance(value, float)]


class DifferenceError(AssertionError):
    pass


def compare_query(connection, postgres, query, binary=False, may_skip_errors=False, may_fail=True, parameters=None):
    """Returns the rows, which must be PostgreSQL's, or None if slotdb-sql reports an error.

    SQL does not define the order of evaluation, so in a whole statement only PostgreSQL may reach an invalid value.
    Unless `may_fail`, slotdb-sql's error must be a refusal wherever PostgreSQL has a result.
    """
    own_query = re.sub("«.*?»", "", query)
    actual = fetch_result(connection, own_query, binary, parameters)
    has_failed = isinstance(actual, Exception)
    if has_failed and re.search("panic|Internal error", str(actual)):
        raise DifferenceError(f"{own_query}\nslotdb-sql: {actual}")
    if has_failed and (may_fail or isinstance(actual, psycopg.NotSupportedError)):
        return None
    expected = fetch_result(postgres, re.sub("[«»]", "", query), binary, parameters)
    if has_failed and isinstance(expected, Exception):
        return None
    evaluation_errors = psycopg.DataError | psycopg.NotSupportedError | psycopg.errors.CardinalityViolation
    if may_skip_errors and isinstance(expected, evaluation_errors):
        return None
    # In a whole statement, either of the equal floats -0 and 0 can stand for both.
    if actual != expected or (not may_skip_errors and list_float_signs(actual[1]) != list_float_signs(expected[1])):
        raise DifferenceError(f"{own_query} {parameters or ''}\nslotdb-sql: {actual}\nPostgreSQL: {expected}")
    return actual[1]


def count_equal_results(connection, postgres, queries, may_fail=True, parameter_lists=None):
    """Counts the results that have rows. Fails with the shortest queries whose results differ."""
    count, differences = 0, []
    for query, parameters in zip(queries, parameter_lists or [None] * len(queries), strict=True):
        try:
            options = {"may_skip_errors": True, "may_fail": may_fail, "parameters": parameters}
            count += bool(compare_query(connection, postgres, query, **options))
        except DifferenceError as error:
            differences.append((len(query), str(error)))
    assert not differences, "\n".join(text for _, text in sorted(differences)[:4])
    return count
