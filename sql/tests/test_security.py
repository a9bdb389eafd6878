"""The server is read-only, reaches no file, and admits only what a node admits."""

import subprocess

import psycopg
import pytest
from psycopg import errors

from harness.servers import ENVIRONMENT, SLOTDB, SLOTDB_SQL, TIMEOUT_SECONDS, run_cluster, run_sql_server, wait_until


@pytest.mark.parametrize(
    "template",
    [
        "COPY (SELECT 1) TO '{directory}/copy.csv'",
        "EXPLAIN ANALYZE COPY (SELECT 1) TO '{directory}/copy.csv'",
        "COPY {table} FROM '{directory}/private.csv'",
        "CREATE EXTERNAL TABLE other (a text) STORED AS TEXTFILE LOCATION '{directory}/private.csv'",
        "SELECT * FROM '{directory}/private.csv'",
        "SELECT * FROM read_csv('{directory}/private.csv')",
        "SELECT * INTO other FROM {table}",
        "CREATE VIEW other AS SELECT 1",
        "WITH removed AS (DELETE FROM {table} RETURNING *) SELECT * FROM removed",
        "WITH one AS (SELECT 1) INSERT INTO {table} (n) SELECT * FROM one",
        "UPDATE {table} SET n = 2",
        "DROP TABLE {table}",
    ],
    ids=range(12),
)
def test_only_queries_run(fetch_rows, connection, create_table, tmp_path, template):
    table = create_table({1: {"n": 1}})
    (tmp_path / "private.csv").write_text("a\nprivate\n")
    # The check of the statement's kind admits a query, so the check of the plan must refuse one that writes.
    if not template.startswith(("SELECT", "WITH")):
        message = "read-only"
    else:
        message = "read-only" if template.startswith("SELECT * INTO") else None
    for is_prepared in (False, True):
        with pytest.raises(psycopg.DatabaseError, match=message):
            connection.execute(template.format(directory=tmp_path, table=table), prepare=is_prepared)
    assert [path.name for path in tmp_path.iterdir()] == ["private.csv"]
    assert fetch_rows(f"SELECT n FROM {table}") == [(1,)]


@pytest.fixture(scope="module")
def security_directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("security")
    subprocess.check_output([SLOTDB, "security", "init", directory])
    return directory


def get_tls_flags(directory):
    return [f"--tls-certificate={directory}/node.pem", f"--tls-private-key={directory}/node.key"]


def test_another_address_requires_tls_and_tokens(security_directory):
    for flags in ([], get_tls_flags(security_directory), [f"--ca-certificate={security_directory}/ca.pem"]):
        command = [SLOTDB_SQL, "serve", "--listen=0.0.0.0:0", "--nodes=127.0.0.1:0", *flags]
        result = subprocess.run(command, env=ENVIRONMENT, capture_output=True, text=True, timeout=TIMEOUT_SECONDS)
        assert result.returncode == 1 and "is not a loopback address" in result.stderr


def test_the_password_is_a_token_with_its_limits(security_directory, tmp_path):
    command = [SLOTDB, "security", "add-token", security_directory, "finance", "--allow=orders=read"]
    token = subprocess.check_output(command, text=True).strip()
    with (
        run_cluster(tmp_path, 1, security_directory) as cluster,
        # The flags include the admin token, which no client may borrow.
        run_sql_server(*cluster.flags, *get_tls_flags(security_directory)) as connection_string,
    ):
        for table in ("orders", "salaries"):
            cluster.run_command("create-table", table)
            cluster.run_command("put", table, "1", f'{{"{table}_cents": 5}}')

        def connect(**options):
            options = {"sslmode": "verify-full", "sslrootcert": f"{security_directory}/ca.pem"} | options
            return psycopg.connect(connection_string, autocommit=True, **options)

        with pytest.raises(psycopg.OperationalError, match="requires TLS"):
            connect(sslmode="disable", password=token)
        with pytest.raises(psycopg.OperationalError, match="no password"):
            connect()
        for password in ("wrong", (security_directory / "peer.token").read_text().strip()):
            with pytest.raises(psycopg.OperationalError, match="token"):
                connect(password=password)

        with connect(password=token) as connection:
            assert connection.execute("SELECT orders_cents FROM orders").fetchall() == [(5,)]
            for query in ("SELECT count(*) FROM salaries", "DESCRIBE salaries", "EXPLAIN SELECT * FROM salaries"):
                with pytest.raises(errors.InsufficientPrivilege):
                    connection.execute(query)
            query = "SELECT column_name FROM information_schema.columns WHERE column_name LIKE '%cents'"
            assert connection.execute(query).fetchall() == [("orders_cents",)]

            def is_refused():
                try:
                    connection.execute("SELECT orders_cents FROM orders")
                except errors.InsufficientPrivilege:
                    return True

            subprocess.check_output([SLOTDB, "security", "remove-token", security_directory, "finance"])
            wait_until(is_refused)
