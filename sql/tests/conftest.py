import json
import re
import subprocess

import psycopg
import pytest

from harness.servers import ENVIRONMENT, SLOTDB_SQL, TIMEOUT_SECONDS, run_cluster, run_postgres, run_sql_server


@pytest.fixture(scope="session")
def cluster(tmp_path_factory):
    with run_cluster(tmp_path_factory.mktemp("cluster")) as cluster:
        yield cluster


@pytest.fixture(scope="session")
def postgres():
    with run_postgres() as postgres:
        yield postgres


@pytest.fixture(scope="session")
def connection_string(cluster):
    """A server that samples 10 rows at each end, so a table of 30 rows has rows that are not sampled."""
    with run_sql_server(*cluster.flags, "--sample-rows=10") as connection_string:
        yield connection_string


@pytest.fixture
def connection(connection_string):
    with psycopg.connect(connection_string, autocommit=True) as connection:
        yield connection


@pytest.fixture
def fetch_rows(connection):
    return lambda *arguments, **options: connection.execute(*arguments, **options).fetchall()


@pytest.fixture
def put_rows(cluster):
    def put_rows(table, rows):
        """`rows` maps each key to a value, or to its JSON text."""
        mutations = [
            f'{{"op": "put", "table": "{table}", "key": {json.dumps(key)}, '
            f'"value": {value if isinstance(value, str) else json.dumps(value)}}}'
            for key, value in rows.items()
        ]
        for start in range(0, len(mutations), 1000):
            text = f'{{"mutations": [{",".join(mutations[start : start + 1000])}]}}'
            cluster.run_command("transaction", input_text=text)

    return put_rows


@pytest.fixture
def create_table(cluster, put_rows, request):
    def create_table(rows, suffix="", indexes=()):
        table = re.sub(r"\W", "_", request.node.name)[:100] + suffix
        cluster.run_command("create-table", table)
        for paths in indexes:
            cluster.run_command("create-index", table, "by_" + "_".join(paths), *paths)
        put_rows(table, rows)
        return table

    return create_table


@pytest.fixture
def run_query(cluster):
    def run_query(*arguments):
        command = [SLOTDB_SQL, "query", *cluster.flags, *arguments]
        return subprocess.run(command, env=ENVIRONMENT, capture_output=True, text=True, timeout=TIMEOUT_SECONDS)

    return run_query
