"""The catalog has the values of a PostgreSQL database with the same tables, or gives an error."""

import subprocess

import psycopg
import pytest
import sqlalchemy
from allowlist import load_table
from psycopg import errors

from harness.servers import ENVIRONMENT

# Any two databases differ in their ids, and in the names of the database and of its owner.
INSTANCE_COLUMNS = """oid attrelid reltoastrelid nspowner datname tableowner schema_owner
    catalog_name table_catalog udt_catalog""".split()
# The column is of PostgreSQL 16, and the reference is older.
NEWER_COLUMNS = ["daticurules"]
COLUMNS = "id bigint, price numeric, email text, paid boolean"
BUILT_IN_COLUMNS = "_key text, _value text, _version bigint, _expires_at timestamptz"
IS_LISTED = "IN ('audits', 'invoices')"


@pytest.fixture(scope="module", autouse=True)
def load_tables(cluster, postgres):
    rows = [{"id": 1, "price": 1.5, "email": "a", "paid": True}]
    load_table(cluster, postgres, "invoices", f"_key1 bigint, {COLUMNS}, {BUILT_IN_COLUMNS}", rows)
    load_table(cluster, postgres, "audits", f"_key1 bigint, id bigint, {BUILT_IN_COLUMNS}", [{"id": 1}])


@pytest.mark.parametrize(
    ("table", "condition"),
    [
        ("pg_class", f"relname {IS_LISTED}"),
        ("pg_attribute", "attrelid = 'invoices'::regclass AND attnum > 0"),
        ("pg_tables", f"tablename {IS_LISTED}"),
        ("pg_namespace", "nspname = ANY (current_schemas(true))"),
        ("pg_database", "datname = current_database()"),
        ("information_schema.schemata", "schema_name IN ('public', 'pg_catalog')"),
        ("information_schema.tables", f"table_name {IS_LISTED}"),
        ("information_schema.columns", f"table_name {IS_LISTED}"),
        ("information_schema.views", "table_schema = 'public'"),
    ],
)
def test_each_column_has_the_same_values(connection, fetch_rows, postgres, table, condition):
    names = [column.name for column in connection.execute(f"SELECT * FROM {table}").description]
    items = ", ".join(name for name in names if name not in INSTANCE_COLUMNS + NEWER_COLUMNS)
    query = f"SELECT {items} FROM {table} WHERE {condition}"
    assert sorted(fetch_rows(query), key=repr) == sorted(postgres.execute(query).fetchall(), key=repr)


@pytest.mark.parametrize(
    "query",
    [
        f"""SELECT t.table_name, (SELECT count(*) FROM information_schema.columns c WHERE c.table_name = t.table_name
            AND c.column_name = 'email') FROM information_schema.tables t WHERE t.table_name {IS_LISTED} ORDER BY 1""",
        """SELECT attname, pg_catalog.format_type(atttypid, atttypmod), (SELECT typname FROM pg_type t
           WHERE t.oid = atttypid) FROM pg_attribute WHERE attrelid = 'public.INVOICES'::regclass AND attnum > 0
           ORDER BY attnum""",
        "SELECT RELNAME, pg_table_is_visible(oid), pg_table_is_visible(1) FROM PG_CLASS WHERE relname = 'audits'",
        "SELECT typname, oid::regtype::text FROM pg_type WHERE oid = to_regtype('double precision')",
        "SELECT typname FROM pg_type WHERE oid = to_regtype('hstore')",
        "SELECT relname FROM pg_class WHERE relname = 'audits' AND relkind <> ALL (ARRAY['v', 'm'])",
        "SELECT count(*) FROM pg_policy",
        "SELECT polname, array(SELECT 1) FROM pg_policy",
    ],
)
def test_a_query_has_the_same_rows(fetch_rows, postgres, query):
    assert fetch_rows(query) == postgres.execute(query).fetchall()


@pytest.mark.parametrize(
    "query",
    [
        "SELECT pg_relation_size(oid) FROM pg_class",
        "SELECT has_table_privilege(oid, 'INSERT') FROM pg_class",
        "SELECT current_user FROM pg_namespace",
        "SELECT oid::regclass FROM pg_class",
        "SELECT format_type(1043, 14) FROM pg_class",
        "SELECT rolname FROM pg_roles",
        "SELECT count(*) FROM pg_type WHERE typtype = 'base'",
        "SELECT count(*) FROM (SELECT typtype FROM pg_type) t (kind) WHERE kind = 'base'",
        "SELECT count(*) FROM pg_am a (id, name, handler, kind) WHERE kind = 'index'",
        "SELECT 1 WHERE 'base' IN (SELECT typtype FROM pg_type)",
        "SELECT typtype FROM pg_type INTERSECT SELECT 'base'",
        "SELECT count(*) FROM pg_class c WHERE c.relkind IN ('view', 'r')",
        "SELECT CASE kind WHEN 'base' THEN 1 END FROM (SELECT coalesce(typtype, 'x') AS kind FROM pg_type) t",
        "SELECT array_agg(polname) FROM pg_policy",
        "WITH pg_policy AS (SELECT 1 AS n) SELECT n + 1 FROM pg_policy",
        "SELECT (SELECT count(*) FROM audits) FROM pg_class",
    ],
)
def test_a_value_that_is_not_known_is_refused(fetch_rows, query):
    with pytest.raises(errors.FeatureNotSupported):
        fetch_rows(query)


def test_a_missing_relation_is_an_error(fetch_rows):
    with pytest.raises(psycopg.ProgrammingError, match="does not exist"):
        fetch_rows("SELECT relname FROM pg_class WHERE oid = %s::regclass", ["missing"])


def test_psql_describes_a_table_as_in_postgres(connection_string, postgres):
    def describe_table(connection_string):
        command = ["psql", "--no-psqlrc", connection_string, "--command", "\\d invoices"]
        return subprocess.check_output(command, env=ENVIRONMENT, text=True)

    assert describe_table(connection_string) == describe_table(f"host={postgres.info.host} user=test dbname=postgres")


@pytest.mark.parametrize("command", ["\\l", "\\dn", "\\d", "\\di", "\\dv", "\\dt public.a*"])
def test_psql_lists_objects(connection_string, command):
    subprocess.run(["psql", "--no-psqlrc", connection_string, "--command", command], env=ENVIRONMENT, check=True)


def test_sqlalchemy_connects_and_lists_tables(connection_string, connection):
    engine = sqlalchemy.create_engine("postgresql+psycopg://", creator=lambda: psycopg.connect(connection_string))
    with engine.connect() as engine_connection:
        assert engine_connection.execute(sqlalchemy.text("SELECT email FROM invoices")).all() == [("a",)]
        inspector = sqlalchemy.inspect(engine_connection)
        assert {"audits", "invoices"} <= set(inspector.get_table_names())
        assert inspector.has_table("audits") and not inspector.has_table("missing")
    assert engine.dialect.server_version_info[0] == connection.info.server_version // 10_000
    engine.dispose()


def test_a_savepoint_can_be_released_but_not_rolled_back_to(connection):
    with pytest.raises(errors.NoActiveSqlTransaction, match="transaction block"):
        connection.execute("SAVEPOINT first")
    connection.execute("BEGIN; SAVEPOINT first; SAVEPOINT second; RELEASE FIRST")
    with pytest.raises(psycopg.ProgrammingError, match="no savepoint second"):
        connection.execute("RELEASE second")
    connection.execute("ROLLBACK; BEGIN; SAVEPOINT first")
    with pytest.raises(errors.FeatureNotSupported):
        connection.execute("ROLLBACK TO first")
