"""Random statements with simple expressions, whose names, keys, joins and subqueries are what a planner can confuse.

All tables and subqueries draw their names from a few, so columns of one name and hidden tables are common. A name
decides its column's type. No expression can fail, and no result depends on the order in which rows arrive.
"""

import random
from dataclasses import dataclass, replace

NAMES = {"bigint": ["id", "n", "m"], "text": ["name"]}
TYPES = {name: sql_type for sql_type, names in NAMES.items() for name in names}
CONSTANTS = {"bigint": ["0", "1", "1", "2", "3", "5"], "text": ["'a'", "'b'", "''"]}
TABLES = {"first_rows": 9, "second_rows": 6}
ALIASES = "abcdefgh"
COMPARISONS = ["=", "=", "=", "<>", "<", "<=", ">", ">=", "IS DISTINCT FROM", "IS NOT DISTINCT FROM"]
JOIN_COMPARISONS = [*["="] * 9, *["IS NOT DISTINCT FROM"] * 5, "<", "<>"]
JOINS = ["JOIN", "JOIN", "JOIN", "JOIN", "LEFT JOIN", "LEFT JOIN", "RIGHT JOIN", "FULL JOIN"]
# A statement has one of these sets of features, which are then likely, and the others rare.
FEATURE_SETS = [
    *[set()] * 6,
    {"subquery", "join", "same name", "table", "ungrouped"},
    {"subquery", "group", "rollup", "table"},
    {"subquery", "exists", "correlated table", "inner join", "limit", "ungrouped"},
    {"chain", "with query", "distinct"},
    {"group", "join", "derived table", "bare key"},
    {"group", "repeated key", "having", "bare key"},
    {"join", "using", "sort key", "ungrouped"},
    {"group", "aggregate", "string_agg"},
]


def create_rows(generator, row_count):
    """The first row has every field."""
    values = {"n": [0, 1, 1, 2, 3, None], "m": [0, 1, 2, 2, None], "name": ["a", "b", "c", "", None]}
    rows = [{"id": index} | {name: generator.choice(values[name]) for name in values} for index in range(1, row_count)]
    return [{"id": 0, "n": 1, "m": 2, "name": "a"}, *rows]


@dataclass(frozen=True)
class Scope:
    # Pairs of an expression and its type.
    values: tuple = ()
    outer_values: tuple = ()
    # The values for the arguments of aggregates, if the query is grouped.
    ungrouped_values: tuple | None = None
    # Pairs of the name of a WITH query and the names of its columns.
    with_queries: tuple = ()

    def create_inner(self, is_correlated):
        return Scope(outer_values=self.values * is_correlated, with_queries=self.with_queries)


class StructureGenerator:
    def __init__(self, seed):
        self.random = random.Random(seed)
        self.choose = self.random.choice
        self.with_query_count = 0
        self.features = set()

    def draw(self, probability, feature=None):
        if feature in self.features:
            probability = 0.8
        elif self.features and probability <= 0.5:
            probability /= 4
        return self.random.random() < probability

    def choose_type(self):
        return self.choose(["bigint", "bigint", "bigint", "text"])

    def choose_value(self, values, sql_type):
        matches = [text for text, other_type in values if other_type == sql_type]
        return self.choose(matches) if matches else self.create_constant(sql_type)

    def create_constant(self, sql_type):
        return f"{self.choose([*CONSTANTS[sql_type] * 2, 'NULL'])}::{sql_type}"

    def create_expression(self, scope, sql_type, depth=0):
        if depth > 0 and self.draw(0.15):
            return self.create_scalar_subquery(scope, sql_type, depth - 1)
        if scope.ungrouped_values is not None and self.draw(0.45, "aggregate"):
            return self.create_aggregate(scope.ungrouped_values, sql_type)
        first, second = (self.choose_value(scope.values, sql_type) for _ in range(2))
        if self.draw(0.7):
            return first
        computed = [f"({first} % 2)", f"({first} + {second})", f"(- {first})"] if sql_type == "bigint" else []
        return self.choose(
            [
                *computed,
                self.create_constant(sql_type),
                f"coalesce({first}, {self.create_constant(sql_type)})",
                f"CASE WHEN {self.create_condition(scope, depth, may_test_membership=False)} THEN {first} END",
            ]
        )

    def create_aggregate(self, values, sql_type, window=""):
        scope = Scope(values)
        argument, divisor = self.create_expression(scope, sql_type), self.choose_value(values, "bigint")
        distinct = self.choose(["", "", "DISTINCT "]) * (not window)
        condition = f" FILTER (WHERE {self.create_condition(scope)})" * self.draw(0.15)
        if sql_type == "text" and not window and self.draw(0.7):
            keys = [argument] if distinct else [self.choose(values)[0], argument][self.choose([0, 1]) :]
            calls = [
                f"string_agg({distinct}{argument}, ',' ORDER BY {self.format_order(keys)}){condition}" for _ in range(2)
            ]
            return f"({calls[0]} || {calls[1]})" if self.draw(0.1, "string_agg") else calls[0]
        if sql_type == "text":
            return f"{self.choose(['min', 'max'])}({argument}){condition}{window}"
        return self.choose(
            [
                *[f"count(*){condition}{window}"] * 3,
                f"count({distinct}{argument}){condition}{window}",
                *[f"(sum({distinct}{argument}){condition}{window})::bigint"] * 2,
                f"{self.choose(['min', 'max'])}({argument}){condition}{window}",
                *[f"max(6 / {divisor}) FILTER (WHERE {divisor} <> 0){window}"] * ("::" not in divisor),
            ]
        )

    def create_window(self, scope, sql_type):
        """Only functions that give all peers one value."""
        keys = [self.create_expression(scope, self.choose_type()) for _ in range(4)]
        partition = self.choose(["", f"PARTITION BY {keys[0]}", f"PARTITION BY {keys[0]}, {keys[1]}"])
        order = self.choose(["", f"ORDER BY {self.format_order(keys[2:3])}", f"ORDER BY {self.format_order(keys[2:])}"])
        window = f" OVER ({partition} {order})"
        if sql_type == "bigint" and self.draw(0.3):
            return f"{self.choose(['rank', 'dense_rank'])}(){window}"
        return self.create_aggregate(scope.values or (("1::bigint", "bigint"),), sql_type, window)

    def create_condition(self, scope, depth=0, may_test_membership=True):
        if self.draw(0.2):
            first, second = (self.create_condition(scope, depth, may_test_membership) for _ in range(2))
            return f"({first} {self.choose(['AND', 'OR'])} {second})"
        sql_type = self.choose_type()
        operand = self.choose_value(scope.values, sql_type)
        if depth > 0 and self.draw(0.6, "subquery"):
            return self.create_subquery_test(scope, sql_type, depth - 1, may_test_membership)
        if scope.ungrouped_values is not None and self.draw(0.5):
            operand = self.create_aggregate(scope.ungrouped_values, sql_type)

        def compare_operand(other):
            first, second = self.random.sample([operand, other], 2)
            return f"({first} {self.choose(COMPARISONS)} {second})"

        constants, may_divide = [self.create_constant(sql_type) for _ in range(2)], "::" not in operand
        return self.choose(
            [
                *[compare_operand(constants[0])] * 3,
                f"({compare_operand(constants[0])} AND {compare_operand(self.choose(constants))})",
                compare_operand(self.choose_value(scope.values, sql_type)),
                *[f"({operand} = 0 OR 6 / {operand} > 2)"] * (sql_type == "bigint" and may_divide),
                f"({operand} IS {self.choose(['', 'NOT ', 'NOT '])}NULL)",
                f"({operand} {self.choose(['', 'NOT '])}IN ({', '.join(constants)}))",
                f"({operand} IN (nullif({self.choose_value(scope.values, sql_type)}, {constants[0]}), {constants[1]}))",
            ]
        )

    def create_subquery_test(self, scope, sql_type, depth, may_test_membership):
        negation, draw = self.choose(["", "", "NOT "]), 1 if self.draw(0, "exists") else self.random.random()
        operand = self.create_expression(scope, sql_type)
        if draw < 0.25:
            return f"({operand} {self.choose(COMPARISONS)} {self.create_scalar_subquery(scope, sql_type, depth)})"
        is_membership = may_test_membership and draw < 0.6
        inner_scope = scope.create_inner(self.draw(0.1 if is_membership and negation else 0.75))
        query = self.create_query(inner_scope, [self.choose(NAMES[sql_type])], depth)
        return f"({operand} {negation}IN ({query}))" if is_membership else f"{negation}EXISTS ({query})"

    def create_scalar_subquery(self, outer_scope, sql_type, depth):
        if sql_type == "bigint" and self.draw(0.2):
            return f"(SELECT sum(a)::bigint FROM generate_series({self.choose([0, 1])}, {self.choose([0, 1, 2])}) a)"
        if self.draw(0.2):
            # `id` is unique, and no table of the outer query has the alias.
            value = self.create_expression(Scope(tuple((f"z.{name}", TYPES[name]) for name in TYPES)), sql_type)
            key = self.choose_value([pair for pair in outer_scope.values if pair[0][1:2] == "."], "bigint")
            return f"(SELECT {value} FROM {self.choose(list(TABLES))} z WHERE z.id = {key})"
        clauses, scope = self.create_source(outer_scope.create_inner(self.draw(0.7)), depth, ["="] * 30)
        scope = replace(scope, values=(), ungrouped_values=scope.values)
        value = self.create_aggregate(scope.ungrouped_values, sql_type)
        value = self.choose([value, value, f"coalesce({value}, {self.create_constant(sql_type)})"])
        return f"(SELECT {value} {clauses}{f' HAVING {self.create_condition(scope)}' * self.draw(0.15)})"

    def create_link(self, left_values, right_values, comparisons=()):
        left, sql_type = self.choose(left_values)
        operands = [left, self.choose_value(right_values, sql_type)]
        if sql_type == "bigint" and self.draw(0.1):
            operands[self.choose([0, 1])] += " + 1"
        self.random.shuffle(operands)
        return f"({operands[0]} {self.choose([*JOIN_COMPARISONS, *comparisons])} {operands[1]})"

    def create_table(self, scope, alias, depth, is_first):
        """Returns the text for FROM, and the names of the columns."""
        if scope.with_queries and self.draw(0.5, "with query"):
            table, names = self.choose(scope.with_queries)
            return f"{table} {alias}", names
        if depth > 0 and scope.outer_values and self.draw(0, "correlated table"):
            inner_scope = replace(scope, outer_values=scope.outer_values * (self.draw(0.8) == is_first))
            return f"({self.create_query(inner_scope, ['id', 'n'], depth - 1)}) {alias}", ["id", "n"]
        if self.draw(0, "table") or not self.draw(0.55 * (depth > 0), "derived table" if depth > 0 else None):
            return f"{self.choose(list(TABLES))} {alias}", list(TYPES)
        names = self.random.sample(list(TYPES), self.choose([1, 2, 2, 3]))
        inner_scope = replace(scope, outer_values=scope.outer_values * self.draw(0.4))
        return f"({self.create_query(inner_scope, names, depth - 1)}) {alias}", names

    def create_from(self, scope, depth):
        """Returns the text, the values of the columns, and the terms that WHERE needs for the cross joins."""
        join_feature = (
            "correlated table" if depth > 0 and scope.outer_values and "join" not in self.features else "join"
        )
        aliases = self.random.sample(ALIASES, self.choose([2, 2, 3]) if self.draw(0.5, join_feature) else 1)
        text, values, unqualified_names, links = "", [], [], []
        for alias in aliases:
            table, names = self.create_table(scope, alias, depth, is_first=not text)
            table_values = [(f"{alias}.{name}", TYPES[name]) for name in names]
            common_names = [name for name in names if unqualified_names.count(name) == 1]
            if not text:
                text = table
            elif common_names and self.draw(0.15, "using"):
                key = self.choose(common_names)
                text += f" {self.choose(['JOIN', 'LEFT JOIN'])} {table} USING ({key})"
                unqualified_names.remove(key)
            elif self.draw(0.12):
                text += f" {',' if alias == aliases[-1] else 'CROSS JOIN'} {table}"
                links.append(self.create_link(values, table_values))
            else:
                kind = "JOIN" if self.draw(0, "inner join") else self.choose(JOINS)
                # PostgreSQL needs an equality for a full join.
                equalities = ["="] * 1000 * (kind == "FULL JOIN")
                terms = [self.create_link(values, table_values, equalities) for _ in range(self.choose([1, 1, 2]))]
                if self.draw(0.25):
                    term_values = tuple(self.choose([values, table_values, values + table_values]))
                    terms.append(self.create_condition(replace(scope, values=term_values), depth * self.draw(0.3)))
                text += f" {kind} {table} ON {' AND '.join(terms)}"
            values += table_values
            unqualified_names += names
        values += [(name, TYPES[name]) for name in TYPES if unqualified_names.count(name) == 1]
        return text, tuple(values), links

    def create_source(self, scope, depth, comparisons=()):
        """Returns FROM and WHERE, and their scope."""
        text, values, terms = self.create_from(scope, depth)
        scope = replace(scope, values=values)
        aliases = {value.split(".")[0] for value, _ in values if "." in value}
        outer_values = [value for value in scope.outer_values if value[0][0] not in aliases and value[0][1:2] == "."]
        if outer_values:
            has_other_links = self.draw(0.1, "same name") or (depth > 0 and self.draw(0, "correlated table"))
            link_count = 0 if has_other_links else self.choose([1, 1, 2])
            terms += [self.create_link(outer_values, values, comparisons) for _ in range(link_count)]
            if self.draw(0.1, "same name"):
                name = self.choose(list(TYPES))
                columns = [(text, sql_type) for text, sql_type in values if text.endswith(f".{name}")]
                terms += [self.create_link([column], outer_values, comparisons) for column in columns]
            terms += [self.create_condition(Scope(tuple(outer_values)))] * self.draw(0.1)
        terms += [self.create_link(values, values)] * self.draw(0.1)
        terms += [self.create_condition(scope, depth)] * self.draw(
            0.5, "subquery" if depth > 0 and not outer_values else None
        )
        self.random.shuffle(terms)
        return f"FROM {text}" + f" WHERE {' AND '.join(terms)}" * bool(terms), scope

    def format_order(self, keys):
        return ", ".join(key + self.choose(["", "", " DESC", " DESC", " NULLS FIRST"]) for key in keys)

    def create_query(self, scope, names, depth, is_statement=False):
        if depth > 0 and not scope.outer_values and self.draw(0.15):
            self.with_query_count += 1
            table, column_names = f"query{self.with_query_count}", self.random.sample(list(TYPES), self.choose([2, 3]))
            definition = f"WITH {table} AS ({self.create_query(scope, column_names, depth - 1)})"
            scope = replace(scope, with_queries=(*scope.with_queries, (table, column_names)))
            return f"{definition} {self.create_select(scope, names, depth, is_statement)}"
        if depth > 0 and not scope.outer_values and self.draw(0.1):
            left, right = (self.create_query(scope, names, depth - 1) for _ in range(2))
            order = f" ORDER BY {self.format_order(names)}" * is_statement
            return f"({left}) {self.choose(['UNION', 'UNION ALL', 'INTERSECT', 'EXCEPT'])} ({right}){order}"
        return self.create_select(scope, names, depth, is_statement)

    def create_select(self, scope, names, depth, is_statement):
        # Most correlated queries leave out what is refused in them.
        is_plain = bool(scope.outer_values) and self.draw(0.85)
        clauses, scope = self.create_source(scope, depth)
        keys = []
        if self.draw(0.4, "group") and not self.draw(0, "ungrouped"):
            key_types = [self.choose_type() for _ in range(self.choose([0, 1, 1, 2, 2, 3]) or is_plain)]
            keys = [(self.create_expression(scope, sql_type, depth), sql_type) for sql_type in key_types]
            if self.draw(0, "bare key"):
                keys = [(self.choose_value(scope.values, sql_type), sql_type) for sql_type in key_types]
            keys = [key for key in keys if "::" not in key[0] or "(" in key[0]]
            scope = replace(scope, values=tuple(keys), ungrouped_values=scope.values)
        items = [self.create_expression(scope, TYPES[name], depth * (not is_plain)) for name in names]
        if not is_plain and self.draw(0.12):
            items[-1] = self.create_window(scope, TYPES[names[-1]])
        positions = [str(index + 1) for index in range(len(names))]
        if keys:
            texts = [text for text, _ in keys] + [self.choose(keys)[0]] * self.draw(0.1, "repeated key")
            texts = [positions[items.index(text)] if text in items and self.draw(0.3) else text for text in texts]
            if self.draw(0.03 if is_plain else 0.2, "rollup"):
                start = self.choose([0, 0, len(texts) - 1])
                # The parser takes the first parenthesis of a key for that of a list, also before SELECT.
                levels = [f"({text})" if text.startswith("(") else text for text in texts[start:]]
                texts[start:] = [f"ROLLUP ({', '.join(levels)})"]
            clauses += f" GROUP BY {', '.join(texts)}"
        if scope.ungrouped_values is not None and self.draw(0.3, "having"):
            clauses += f" HAVING {self.create_condition(scope, depth * self.draw(0.3))}"
        distinct = "DISTINCT " * self.draw(0.2, "distinct")
        has_limit = not is_plain and self.draw(0.15, None if is_statement else "limit")
        sort_keys = [self.choose(names)] * self.draw(0.3)
        if not distinct and self.draw(0.5):
            sort_keys.insert(0, self.create_expression(scope, self.choose_type()))
        bare_names = [text for text, sql_type in scope.values if text in NAMES["bigint"]]
        if not distinct and bare_names and self.draw(0.05, "sort key"):
            sort_keys.insert(0, f"(- {self.choose(bare_names)})")
        if not distinct and sort_keys and not is_plain and self.draw(0.1):
            distinct = f"DISTINCT ON ({sort_keys[0]}) "
        if is_statement or has_limit or "ON" in distinct:
            clauses += f" ORDER BY {self.format_order(sort_keys + positions)}"
        if has_limit:
            clauses += f" LIMIT {self.choose([0, 1, 1, 2, 4, '2 OFFSET 1'])}"
        outputs = [
            item if item.split(".")[-1] == name and "(" not in item and self.draw(0.8) else f"{item} AS {name}"
            for item, name in zip(items, names, strict=True)
        ]
        return f"SELECT {distinct}{', '.join(outputs)} {clauses}"

    def create_chain(self):
        """Each query groups a join of the one before it, so what a planner infers about keys reaches the next."""
        table, names = self.choose(list(TABLES)), NAMES["bigint"]
        key = self.choose(names)
        definitions = [f"step0 AS (SELECT {key} AS id, count(*) AS n, max(m) AS m FROM {table} GROUP BY {key})"]
        for index in range(self.choose([1, 1, 2])):
            left, right = ([(f"{alias}.{name}", "bigint") for name in names] for alias in "ab")
            source = f"step{index} a {self.choose(JOINS[:-1])} {table} b ON {self.create_link(left, right)}"
            first, second = self.choose(["a.id", "a.id", "a.n"]), self.choose(left + right)[0]
            items = f"{first} AS id, {second} AS n, {self.create_aggregate(tuple(left + right), 'bigint')} AS m"
            definitions.append(f"step{index + 1} AS (SELECT {items} FROM {source} GROUP BY {first}, {second})")
        scope = Scope(with_queries=((f"step{len(definitions) - 1}", names),))
        query = self.create_select(scope, self.random.sample(names, self.choose([1, 2])), 0, is_statement=True)
        return f"WITH {', '.join(definitions)} {query}"

    def create_statement(self):
        self.features = self.choose(FEATURE_SETS)
        if "chain" in self.features:
            return self.create_chain()
        names = self.random.sample(list(TYPES), self.choose([1, 2, 2, 3]))
        depth = 2 if self.features & {"derived table", "correlated table"} else self.choose([0, 1, 1, 1, 2, 2])
        return self.create_query(Scope(), names, depth, is_statement=True)
