"""A statement gives the exact result or an error."""

from datetime import UTC, datetime
from decimal import Decimal
from unittest.mock import ANY

import psycopg
import pytest


def create_refunds(unsampled_value):
    return {key: unsampled_value if key == 15 else {"cents": 100, "price": 1.5} for key in range(30)}


def test_key_parts_fields_and_the_whole_row_are_columns(connection, create_table, cluster):
    value = '{"name": "caf\\u00e9", "n": 1, "n": 2, "price": 19.90, "ok": true, "tags": [1, 2], "none": null}'
    table = create_table({(7, "A", True): value, (8,): "[]"})
    cursor = connection.execute(f"SELECT * FROM {table} ORDER BY 1")
    names = "_key1 _key2 _key3 name n price ok tags none _key _value _version _expires_at"
    assert " ".join(column.name for column in cursor.description) == names
    assert cursor.fetchall() == [
        (7, "A", True, "café", 2, Decimal("19.90"), True, "[1, 2]", None, '[7,"A",true]', value, ANY, None),
        (8, None, None, None, None, None, None, None, None, "[8]", "[]", ANY, None),
    ]
    cluster.run_command("put", table, "9", "{}", "--ttl-ms=3600000")
    query = f"SELECT _expires_at, _version = (SELECT max(_version) FROM {table}) FROM {table} WHERE _key1 = 9"
    ((expires_at, is_newest),) = connection.execute(query).fetchall()
    assert is_newest and 3000 < (expires_at - datetime.now(UTC)).total_seconds() < 3700


@pytest.mark.parametrize(
    ("column", "text"),
    [("cents", '"9800"'), ("cents", "98.5"), ("cents", "1e19"), ("cents", "[]"), ("price", "1.005"), ("price", "true")],
)
def test_a_value_that_does_not_fit_names_its_row(fetch_rows, create_table, column, text):
    table = create_table(create_refunds(f'{{"{column}": {text}}}'))
    with pytest.raises(psycopg.DataError, match=rf'row \[15\] of table "{table}", "{column}" is not'):
        fetch_rows(f"SELECT sum({column}) FROM {table}")
    assert fetch_rows(f"SELECT _value->'{column}' FROM {table} WHERE _key1 = 15") == [(text,)]


@pytest.mark.parametrize("indexes", [[], [["cents"]]])
@pytest.mark.parametrize("text", ['"9800"', "true", "{}"])
@pytest.mark.parametrize("condition", ["cents = 9800", "cents BETWEEN 5000 AND 10000"])
def test_pushdown_does_not_hide_a_value_of_another_type(fetch_rows, create_table, indexes, text, condition):
    table = create_table(create_refunds(f'{{"cents": {text}}}'), indexes=indexes)
    with pytest.raises(psycopg.DataError, match=r"row \[15\]"):
        fetch_rows(f"SELECT count(*) FROM {table} WHERE {condition}")


def test_mixed_types_in_the_sample_do_not_become_text(fetch_rows, create_table):
    table = create_table({1: {"cents": 5}, 2: {"cents": "9800"}, 3: {"cents": 10000}, "4": {}})
    with pytest.raises(psycopg.DataError, match=r'row \[2\].* but "9800"'):
        fetch_rows(f"SELECT max(cents) FROM {table}")
    with pytest.raises(psycopg.DataError, match=r'row \["4"\]'):
        fetch_rows(f"SELECT count(*) FROM {table} WHERE _key1 = 4")


def test_a_field_that_was_not_sampled_is_never_mistaken(fetch_rows, create_table):
    refunds = create_table(create_refunds({"id": 2}))
    orders = create_table({1: {"id": 1}, 2: {"id": 2}}, "_orders")
    with pytest.raises(psycopg.errors.UndefinedColumn, match="_value->>"):
        fetch_rows(f"SELECT id FROM {refunds}")
    # SQL would resolve the inner `id` to the outer table, and so return every order.
    with pytest.raises(psycopg.ProgrammingError, match=r"ambiguous.* row \[15\]"):
        fetch_rows(f"SELECT id FROM {orders} o WHERE EXISTS (SELECT 1 FROM {refunds} WHERE id < cents)")
    assert fetch_rows(f"SELECT o.id FROM {orders} o JOIN {refunds} r ON (r._value->>'id')::int = o.id") == [(2,)]


def test_names_are_case_sensitive(fetch_rows, create_table):
    table = create_table({1: {"eventId": 1, "eventid": 2, "a.b": 3, "a": {"b": 4}}}, indexes=[["a.b"]])
    assert fetch_rows(f'SELECT eventId, eventid, "a.b" FROM {table} WHERE "a.b" = 3') == [(1, 2, 3)]
    with pytest.raises(psycopg.errors.UndefinedColumn):
        fetch_rows(f"SELECT EVENTID FROM {table}")


def test_money_stays_exact(fetch_rows, create_table):
    row = '{"price": 0.1, "big": 9223372036854775807, "time": 99999999999999.0123456789}'
    table = create_table(dict.fromkeys(range(3), row))
    assert fetch_rows(f"SELECT sum(price), sum(price * 0.07), sum(big), sum(DISTINCT big) FROM {table}") == [
        (Decimal("0.3"), Decimal("0.021"), 3 * (2**63 - 1), 2**63 - 1)
    ]
    assert fetch_rows(f"SELECT sum(big) OVER () FROM {table} LIMIT 1") == [(3 * (2**63 - 1),)]
    assert fetch_rows(f"SELECT avg(time)::numeric(38, 10) FROM {table}") == [(Decimal("99999999999999.0123456789"),)]
    assert fetch_rows(f"SELECT sum(time)::numeric(38, 10) FROM {table}") == [(Decimal("299999999999997.0370370367"),)]
    assert fetch_rows(f"SELECT max(time) FROM {table}") == [(Decimal("99999999999999.0123456789"),)]
    for expression in ("big + 1", "big * 2", "-2 - big"):
        with pytest.raises(psycopg.DataError, match=r"(?i)overflow|cast"):
            fetch_rows(f"SELECT {expression} FROM {table}")


@pytest.mark.parametrize("placeholder", ["%t", "%b"])
def test_a_compared_number_is_not_rounded(fetch_rows, create_table, placeholder):
    table = create_table({1: {"price": 0.1, "cents": 12}})
    assert fetch_rows(f"SELECT 1 FROM {table} WHERE price = '0.101' OR price IN ('0.102', '0.103')") == []
    assert fetch_rows(f"SELECT 1 FROM {table} WHERE price > {placeholder}", [Decimal("0.099")]) == [(1,)]
    assert fetch_rows(f"SELECT 1 FROM {table} WHERE cents = {placeholder}", [Decimal("12.4")]) == []


def test_json_operators(fetch_rows, create_table):
    table = create_table({1: '{"a": {"b": 1, "b": [1.10, "x\\n", null]}, "text": "plain"}'})
    query = f"SELECT a->'b'->>0, a->'b'->>1, a->'b'->1, a->'b'->>(-1), a->'b'->2, a->'b'->>3, a->>'c' FROM {table}"
    assert fetch_rows(query) == [("1.10", "x\n", '"x\\n"', None, "null", None, None)]
    with pytest.raises(psycopg.DataError, match="plain"):
        fetch_rows(f"SELECT (_value->>'text')::bigint FROM {table}")
    with pytest.raises(psycopg.DataError, match="is not JSON"):
        fetch_rows(f"SELECT text->>'a' FROM {table}")


def test_byte_values_and_empty_tables(fetch_rows, create_table, cluster):
    table = create_table({})
    assert fetch_rows(f"SELECT * FROM {table}") == []
    cluster.run_command("put", table, "1", "abc", "--bytes")
    assert fetch_rows(f"SELECT _value FROM {table}") == [(b"abc",)]


def test_text_is_not_rounded_to_compare_it_with_a_number(fetch_rows, create_table):
    table = create_table({1: {"price": 1.54, "cents": 10}})
    assert fetch_rows(f"SELECT 1 FROM {table} WHERE (_value->>'price')::numeric > 1.5") == [(1,)]
    assert fetch_rows(f"SELECT greatest(price, '1.545') FROM {table}") == [(Decimal("1.545"),)]
    for expression in (
        "t > 5",
        "t > 1.5",
        "CASE t WHEN 1.5 THEN 1 END",
        "coalesce(t, 0.0)",
        "nullif(t, 1.5)",
        "t IN (SELECT 1.5)",
    ):
        with pytest.raises(psycopg.ProgrammingError, match="cast it"):
            fetch_rows(f"SELECT {expression} FROM (SELECT _value->>'price' AS t FROM {table})")
    with pytest.raises(psycopg.NotSupportedError, match="cast them"):
        fetch_rows(f"SELECT 1 FROM (SELECT _value->>'price' AS t FROM {table}) a JOIN (SELECT 1.5 AS t) b USING (t)")


def test_declared_fields_are_columns_of_their_types(fetch_rows, create_table, cluster):
    table = create_table(create_refunds({"cents": 1, "price": 1.005, "note": "rare"}), indexes=[["cents"]])
    cluster.run_command("set-schema", table, "cents:decimal(1)", "price:decimal(3)", "note:string?", "tax:integer?")
    query = f"SELECT sum(price), max(note), max(tax), min(cents) / 2 FROM {table}"
    assert fetch_rows(query) == [(Decimal("44.505"), "rare", None, Decimal("0.5"))]
