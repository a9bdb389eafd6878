"""The reports equal PostgreSQL's, through each interface."""

import subprocess

import duckdb
import pytest

from harness.reports import REPORTS, load_orders
from harness.servers import ENVIRONMENT


@pytest.fixture(scope="module")
def postgres(cluster, postgres):
    load_orders(cluster, postgres, 12_000)
    return postgres


@pytest.mark.parametrize("name", REPORTS)
def test_report(postgres, fetch_rows, connection_string, run_query, tmp_path, name):
    report = REPORTS[name]
    expected = postgres.execute(report.postgres).fetchall()
    assert expected and expected[0][-1] > 0
    assert fetch_rows(report.slotdb) == expected
    assert fetch_rows(report.slotdb, binary=True) == expected

    def run_psql(connection_string, text):
        command = ["psql", "--no-psqlrc", "--no-align", "--tuples-only", connection_string, "--command", text]
        return subprocess.check_output(command, env=ENVIRONMENT, text=True)

    assert run_psql(connection_string, report.slotdb) == run_psql(
        f"host={postgres.info.host} user=test dbname=postgres", report.postgres
    )

    result = run_query(report.slotdb, "--output", tmp_path / "report.parquet")
    assert result.returncode == 0, result.stderr
    assert duckdb.read_parquet(str(tmp_path / "report.parquet")).fetchall() == expected


def test_parquet_has_typed_columns(postgres, run_query, tmp_path):
    path = tmp_path / "orders.parquet"
    query = "SELECT id, event, fee, created_at::timestamp AS time, status = 'paid' AS is_paid, seats FROM orders"
    assert run_query(query, "--output", path).returncode == 0
    table = duckdb.read_parquet(str(path))
    assert " ".join(map(str, table.types)) == "VARCHAR BIGINT DECIMAL(28,2) TIMESTAMP BOOLEAN VARCHAR"
    expected = postgres.execute("SELECT count(*), sum((value->'fee')::numeric) FROM orders").fetchall()
    assert table.aggregate("count(DISTINCT id), sum(fee)").fetchall() == expected


def test_text_formats(run_query):
    query = "SELECT 'a,\"b' AS text, 0.10 AS price, NULL AS none"
    assert run_query(query, "--format=csv").stdout == 'text,price,none\n"a,""b",0.10,\n'
    assert run_query(query, "--format=jsonl").stdout == '{"text":"a,\\"b","price":0.10,"none":null}\n'
    assert '| a,"b | 0.10  |      |' in run_query(query).stdout


def test_a_failed_query_leaves_the_output_file_alone(run_query, create_table, tmp_path):
    table = create_table({1: {"cents": 1}, 2: {"cents": 2}, 3: {"cents": "3"}})
    path = tmp_path / "refunds.parquet"
    path.write_text("earlier")
    result = run_query(f"SELECT cents FROM {table}", "--output", path)
    assert result.returncode == 1 and "row [3]" in result.stderr
    assert list(tmp_path.iterdir()) == [path] and path.read_text() == "earlier"


@pytest.mark.parametrize("extension", ["jsonl", "parquet"])
def test_two_columns_with_one_name_are_refused(run_query, tmp_path, extension):
    result = run_query(
        "SELECT * FROM (SELECT 1 AS id) a, (SELECT 2 AS id) b", "--output", tmp_path / f"ids.{extension}"
    )
    assert result.returncode == 1 and 'several columns named "id"' in result.stderr
