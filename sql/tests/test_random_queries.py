"""Random statements over the allowlist, with joins, groups and windows, give PostgreSQL's rows or an error."""

import random

import psycopg
import pytest
from allowlist import (
    AGGREGATE_NAMES,
    NARROWER_TYPES,
    SCALE,
    SEED,
    SIGNATURES,
    TEXTS,
    VALUES,
    count_equal_results,
    format_literal,
    load_table,
)

from harness.servers import run_sql_server

# Without the extremes, since one overflow fails a whole statement.
FIELDS = {
    "n": ("bigint", [0, 1, 2, 3, -7, 1999]),
    "price": ("numeric", [0.01, 19.99, 2.5, -2.5, 1, 2]),
    "name": ("text", ["", "a", "ab", "B", "é", "a name of more than twelve bytes"]),
    "paid": ("boolean", [False, True]),
    "at": ("text", ["2027-01-31T23:30:00Z", "2026-12-31T00:00:00+02:00", "2024-02-29T12:00:00.5Z"]),
}
TABLES = ["left_rows", "right_rows"]
KEY_TYPES = ["integer", "bigint", "numeric", "float8", "text", "boolean", "date", "timestamptz"]
COMPARISONS = ["=", "=", "<>", "<", "<=", ">", ">=", "IS DISTINCT FROM", "IS NOT DISTINCT FROM"]


@pytest.fixture(scope="module")
def connection(cluster, postgres):
    generator = random.Random(SEED)
    for table in TABLES:
        rows = [
            {"id": index} | {name: generator.choice([*values, None]) for name, (_, values) in FIELDS.items()}
            for index in range(14)
        ]
        rows[0]["price"] = 0.5
        columns = "id bigint, n bigint, price numeric(28, 2), name text, paid boolean, at text"
        load_table(cluster, postgres, table, columns, rows)
    with (
        run_sql_server(*cluster.flags) as connection_string,
        psycopg.connect(connection_string, autocommit=True) as connection,
    ):
        yield connection


class QueryGenerator:
    """A scope is a list of pairs of an expression and its type."""

    def __init__(self, seed):
        self.random = random.Random(seed)
        self.choose = self.random.choice
        self.alias_count = 0

    def create_alias(self):
        self.alias_count += 1
        return f"t{self.alias_count}"

    def create_leaf(self, scope, sql_type):
        columns = [name for name, column_type in scope if column_type == sql_type]
        if columns and self.random.random() < 0.75:
            return self.choose(columns)
        value = self.choose([*VALUES[sql_type][:6] * 3, None])
        if value and (sql_type in ("integer", "boolean") or (sql_type == "numeric" and "." in value)):
            return f"({value})"
        return f"{format_literal(value)}::{sql_type}"

    def create_operand(self, scope, sql_type, depth):
        """It can have a type that converts to `sql_type`."""
        return self.create_expression(scope, self.choose([sql_type] * 4 + NARROWER_TYPES.get(sql_type, [])), depth)

    def create_expression(self, scope, sql_type, depth):
        draw = self.random.random()
        if depth == 0 or draw < 0.25:
            return self.create_leaf(scope, sql_type)
        if sql_type == "boolean" and draw < 0.85:
            return self.create_condition(scope, depth)
        if draw < 0.45:
            first, second = (
                self.create_expression(scope, sql_type, depth - 1),
                self.create_operand(scope, sql_type, depth - 1),
            )
            return self.choose(
                [
                    f"{self.choose(['coalesce', 'nullif', 'greatest', 'least'])}({first}, {second})",
                    f"CASE WHEN {self.create_condition(scope, depth - 1)} THEN {second} ELSE {first} END",
                    f"CASE {second} WHEN {first} THEN {first} END",
                    *[f"concat({first}, {self.create_leaf(scope, self.choose(KEY_TYPES))})"] * (sql_type == "text"),
                ]
            )
        signature = self.choose(
            [item for item in SIGNATURES if item.result == sql_type and item.name not in AGGREGATE_NAMES]
        )
        arguments = [
            signature.format_constant(index, parameter, self.choose(signature.list_values(index, parameter)[:4]))
            if (parameter == "text" and (signature.name, index) in TEXTS)
            or (signature.name == "::numeric" and index > 0)
            else self.create_operand(scope, parameter, depth - 1)
            for index, parameter in enumerate(signature.parameters)
        ]
        return f"({signature.format_call(arguments)})::{sql_type}" if draw < 0.5 else signature.format_call(arguments)

    def create_condition(self, scope, depth):
        if depth > 0 and self.random.random() < 0.45:
            first, second = (self.create_condition(scope, depth - 1) for _ in range(2))
            test = self.choose(["IS TRUE", "IS NOT TRUE", "IS FALSE", "IS NOT FALSE", "IS NULL"])
            return self.choose(
                [f"({first} AND {second})", f"({first} OR {second})", f"(NOT {first})", f"({first} {test})"]
            )
        if scope and self.random.random() < 0.25:
            # The optimizer derives constant and equal columns from these.
            column, sql_type = self.choose(scope)
            return f"({column} = {self.create_leaf(self.choose([[], [], scope]), sql_type)})"
        sql_type = self.choose([*KEY_TYPES, "bigint", "bigint", "numeric", "interval", "bytea"])
        first, second, *rest = (self.create_operand(scope, sql_type, max(depth - 1, 0)) for _ in range(5))
        negation = self.choose(["", "NOT "])
        return self.choose(
            [
                *[f"({first} {self.choose(COMPARISONS)} {second})"] * 4,
                f"({first} IS {negation}NULL)",
                f"({first} {negation}BETWEEN {second} AND {rest[0]})",
                f"({first} {negation}IN ({', '.join([second, *rest[: self.choose([0, 1, 3])]])}))",
            ]
        )

    def create_table(self, depth):
        """Returns the text for FROM and its scope."""
        alias, draw = self.create_alias(), self.random.random()
        if depth > 0 and draw < 0.3:
            types = ["bigint", *self.random.choices(KEY_TYPES, k=2)]
            scope = [(f"{alias}.c{index}", sql_type) for index, sql_type in enumerate(types)]
            return f"({self.create_query(types, depth - 1)}) {alias}", scope
        if depth > 0 and draw < 0.55:
            (left, left_scope), (right, right_scope) = self.create_table(depth - 1), self.create_table(0)
            condition = self.create_link(left_scope, right_scope)
            kind = self.choose(["JOIN", "LEFT JOIN", "RIGHT JOIN", "FULL JOIN"])
            return f"{left} {kind} {right} ON {condition}", left_scope + right_scope
        scope = [(f"{alias}.{name}", sql_type) for name, (sql_type, _) in FIELDS.items()]
        scope += [(f"{alias}.at::{sql_type}", sql_type) for sql_type in ("date", "timestamp", "timestamptz")]
        scope += [(f"{alias}.id", "bigint"), (f"{alias}.n::integer", "integer"), (f"{alias}.price::float8", "float8")]
        return f"{self.choose(TABLES)} {alias}", scope

    def create_link(self, left_scope, right_scope):
        left, sql_type = self.choose(left_scope)
        right = self.choose(
            [name for name, other in right_scope if other in (sql_type, *NARROWER_TYPES.get(sql_type, []))] or [left]
        )
        extra = (
            f" AND {self.create_condition(self.choose([left_scope + right_scope, right_scope]), self.choose([0, 1]))}"
            if self.random.random() < 0.4
            else ""
        )
        return f"({left} {self.choose(['='] * 12 + COMPARISONS)} {right}){extra}"

    def create_subquery(self, outer_scope, sql_type=None):
        """A scalar subquery of `sql_type`, or a condition."""
        table, scope = self.create_table(self.choose([0, 0, 1]))
        condition = (
            self.create_link(outer_scope, scope) if self.random.random() < 0.6 else self.create_condition(scope, 1)
        )
        body, negation = f"FROM {table} WHERE {condition}", self.choose(["", "NOT "])
        if sql_type:
            groups = [(self.create_aggregate(scope, sql_type), sql_type)]
            having = self.choose(["", "", "", " HAVING count(*) > 1", " HAVING count(*) < 2"])
            return f"(SELECT {self.choose([groups[0][0], self.create_expression(groups, sql_type, 1)])} {body}{having})"
        operand, sql_type = self.choose(outer_scope)
        return self.choose(
            [
                f"{negation}EXISTS (SELECT 1 {body}{self.choose([''] * 8 + [' LIMIT 1'])})",
                f"{operand} {negation}IN (SELECT {self.create_operand(scope, sql_type, 1)} {body})",
                f"({operand} {self.choose(COMPARISONS)} {self.create_subquery(outer_scope, sql_type)})",
            ]
        )

    def create_aggregate(self, scope, sql_type, window=""):
        calls = [
            (item.name, item.parameters[0])
            for item in SIGNATURES
            if item.name in AGGREGATE_NAMES and item.result == sql_type
        ]
        calls += {
            "bigint": [("count", "text"), ("count", "*")] * 2,
            "numeric": [("avg", "bigint"), ("avg", "numeric")],
        }.get(sql_type, [])
        name, parameter = self.choose(calls)
        argument = "*" if parameter == "*" else self.create_expression(scope, parameter, 1)
        if name == "string_agg":
            argument += f", '|' ORDER BY {argument}"
        distinct = "DISTINCT " if argument != "*" and not window and self.random.random() < 0.25 else ""
        condition = f" FILTER (WHERE {self.create_condition(scope, 0)})" if self.random.random() < 0.2 else ""
        return f"{name}({distinct}{argument}){condition}{window}"

    def create_order(self, keys):
        return ", ".join(key + self.choose(["", "", " DESC", " NULLS FIRST", " DESC NULLS LAST"]) for key in keys)

    def create_window(self, scope, sql_type):
        names = [name for name, _ in scope]
        partition = self.choose(["", f"PARTITION BY {self.choose(names)}"])
        # Rows that are equal in every column can be exchanged without changing the result.
        total_order = f"{partition} ORDER BY {self.create_order(self.random.sample(names, len(names)))}"
        peer_order = f"{partition} ORDER BY {self.create_order([self.choose(names)])}"
        frame = self.choose(["", "ROWS 1 PRECEDING", "ROWS BETWEEN 1 FOLLOWING AND 2 FOLLOWING"])
        value, default = self.create_expression(scope, sql_type, 1), self.create_leaf([], sql_type)
        offset = self.choose(["", ", 2", f", -1, {default}"])
        calls = [
            self.create_aggregate(scope, sql_type, f" OVER ({self.choose([partition, peer_order])})"),
            self.create_aggregate(scope, sql_type, f" OVER ({total_order} {frame})"),
            f"{self.choose(['lag', 'lead'])}({value}{offset}) OVER ({total_order})",
            f"{self.choose(['first_value', 'last_value'])}({value}) OVER ({total_order} {frame})",
        ]
        ranks = [
            f"rank() OVER ({peer_order})",
            f"dense_rank() OVER ({peer_order})",
            f"row_number() OVER ({total_order})",
        ]
        return self.choose(calls + ranks * (sql_type == "bigint"))

    def create_query(self, types, depth):
        draw, positions = self.random.random(), [str(index + 1) for index in range(len(types))]
        if depth > 0 and draw < 0.15:
            operator = self.choose(["UNION", "UNION ALL", "INTERSECT", "EXCEPT"])
            other_types = [self.choose([sql_type] * 3 + NARROWER_TYPES.get(sql_type, [])) for sql_type in types]
            return f"({self.create_query(other_types, depth - 1)}) {operator} ({self.create_query(types, depth - 1)})"
        table, scope = self.create_table(depth)
        condition = self.choose(["true", self.create_condition(scope, 1), self.create_condition(scope, 2)])
        if depth > 0 and self.random.random() < 0.3:
            condition = f"{condition} {self.choose(['AND', 'AND', 'OR'])} {self.create_subquery(scope)}"
        clauses = f"FROM {table} WHERE {condition}"
        if draw < 0.45:
            keys = self.random.sample(scope, self.choose([0, 1, 1, 2]))
            scope = keys + [(self.create_aggregate(scope, sql_type), sql_type) for sql_type in types]
            if keys:
                clauses += self.choose([" GROUP BY {}"] * 3 + [" GROUP BY ROLLUP ({})"]).format(
                    ", ".join(name for name, _ in keys)
                )
            clauses += self.choose(["", "", f" HAVING {self.create_condition(scope, 1)}"])
        items = [self.create_expression(scope, sql_type, self.choose([0, 1, 2])) for sql_type in types]
        if 0.45 <= draw < 0.65:
            items[-1] = self.create_window(scope, types[-1])
        elif depth > 0 and 0.65 <= draw < 0.75:
            items[-1] = self.create_subquery(scope, types[-1])
        items = ", ".join(f"{item} AS c{index}" for index, item in enumerate(items))
        order = f" ORDER BY {self.create_order(f'c{index}' for index in range(len(types)))}"
        limit = f" ORDER BY {self.create_order(positions)} LIMIT {self.choose([0, 1, 5, '3 OFFSET 2'])}"
        distinct, tail = self.choose(
            [("", "")] * 5 + [("DISTINCT ", ""), ("", limit), ("DISTINCT ", limit), ("DISTINCT ON (c0) ", order)]
        )
        return f"SELECT {distinct}{items} {clauses}{tail}"

    def create_statement(self):
        types = self.random.choices(KEY_TYPES, k=self.choose([1, 2, 3]))
        order = self.create_order(f"c{index}" for index in range(len(types)))
        order += self.choose(["", "", " LIMIT 2", " LIMIT 2 OFFSET 1"])
        return (
            f"WITH result AS ({self.create_query(types, self.choose([1, 1, 2]))}) SELECT * FROM result ORDER BY {order}"
        )

    def create_operator_sequence(self):
        """Without parentheses, so that the parsers' precedences decide."""
        operands = ["7", "2", "-3", "0", "true", "false", "NULL", "'5'", "1.5", "2::text", "NOT true", "- 2::bigint"]
        operators = "+,-,*,/,%,||,=,<,AND,OR,LIKE,~,IS DISTINCT FROM,BETWEEN 1 AND,IS NULL =,IN (2) =".split(",")
        terms = [f"{self.choose(operands)} {self.choose(operators)}" for _ in range(self.choose([1, 2, 2, 3]))]
        return f"SELECT {' '.join(terms)} {self.choose(operands)}{self.choose(['', '', ' IS NULL', ' IN (1, 5)'])}"


@pytest.mark.parametrize("part", range(SCALE))
def test_random_statements(connection, postgres, part):
    generator = QueryGenerator(f"{SEED} {part}")
    assert count_equal_results(connection, postgres, [generator.create_statement() for _ in range(400)]) >= 80


@pytest.mark.parametrize("part", range(SCALE))
def test_operators_have_the_same_precedence(connection, postgres, part):
    generator = QueryGenerator(f"{SEED} {part}")
    assert count_equal_results(connection, postgres, [generator.create_operator_sequence() for _ in range(1000)]) >= 50
