//! The catalog's tables that depend on the snapshot. `tests/test_catalog.py` compares each column with PostgreSQL's.

use super::COLUMN_LIST;
use crate::engine::syntax::TABLE_LIST;

/// The name of each, the tables that it reads, and its query.
pub const VIEWS: [(&str, &[&str], &str); 9] = [
    (
        "pg_namespace",
        &[],
        "SELECT * FROM (VALUES (11, 'pg_catalog', 10), (2200, 'public', 10)) namespaces (oid, nspname, nspowner)",
    ),
    (
        "pg_database",
        &[],
        "SELECT 5 AS oid, current_database() AS datname, 10 AS datdba, 6 AS encoding, 'c' AS datlocprovider,
           false AS datistemplate, true AS datallowconn, -1 AS datconnlimit, 1663 AS dattablespace,
           'C.UTF-8' AS datcollate, 'C.UTF-8' AS datctype, NULL AS daticulocale, NULL AS daticurules, NULL AS datacl",
    ),
    (
        "pg_class",
        &[TABLE_LIST],
        r#"SELECT "(oid)" AS oid, "(name)" AS relname, 2200 AS relnamespace, 0 AS reloftype, 10 AS relowner, 2 AS relam,
           0 AS reltablespace, 0 AS reltoastrelid, false AS relhasindex, false AS relisshared, 'p' AS relpersistence,
           'r' AS relkind, 0 AS relchecks, false AS relhasrules, false AS relhastriggers, false AS relhassubclass,
           false AS relrowsecurity, false AS relforcerowsecurity, true AS relispopulated, 'd' AS relreplident,
           false AS relispartition, 0 AS relrewrite, NULL AS relacl, NULL AS reloptions, NULL AS relpartbound
           FROM "(tables)""#,
    ),
    (
        "pg_attribute",
        &[COLUMN_LIST, "pg_type"],
        r#"SELECT table_oid AS attrelid, name AS attname, type_oid AS atttypid, typlen AS attlen, number AS attnum,
           0 AS attndims, -1 AS atttypmod, typbyval AS attbyval, typalign AS attalign, typstorage AS attstorage,
           '' AS attcompression, false AS attnotnull, false AS atthasdef, false AS atthasmissing, '' AS attidentity,
           '' AS attgenerated, false AS attisdropped, true AS attislocal, 0 AS attinhcount,
           typcollation AS attcollation, NULL AS attacl, NULL AS attoptions, NULL AS attfdwoptions
           FROM "(columns)" JOIN pg_type ON oid = type_oid"#,
    ),
    (
        "pg_tables",
        &[TABLE_LIST],
        r#"SELECT 'public' AS schemaname, "(name)" AS tablename, pg_catalog.pg_get_userbyid(10) AS tableowner,
           NULL AS tablespace, false AS hasindexes, false AS hasrules, false AS hastriggers, false AS rowsecurity
           FROM "(tables)""#,
    ),
    (
        "information_schema.schemata",
        &["pg_namespace"],
        "SELECT current_database() AS catalog_name, nspname AS schema_name,
           pg_catalog.pg_get_userbyid(nspowner) AS schema_owner FROM pg_namespace",
    ),
    (
        "information_schema.tables",
        &[TABLE_LIST],
        r#"SELECT current_database() AS table_catalog, 'public' AS table_schema, "(name)" AS table_name,
           'BASE TABLE' AS table_type, 'NO' AS is_typed FROM "(tables)""#,
    ),
    (
        "information_schema.views",
        &[],
        "SELECT NULL AS table_catalog, NULL AS table_schema, NULL AS table_name, NULL AS view_definition WHERE false",
    ),
    (
        "information_schema.columns",
        &[TABLE_LIST, COLUMN_LIST, "pg_type"],
        r#"SELECT current_database() AS table_catalog, 'public' AS table_schema, "(name)" AS table_name,
           name AS column_name, number AS ordinal_position, NULL AS column_default, 'YES' AS is_nullable,
           pg_catalog.format_type(oid, -1) AS data_type, NULL::integer AS character_maximum_length,
           CASE typname WHEN 'text' THEN 1073741824 END AS character_octet_length,
           CASE typname WHEN 'int8' THEN 64 END AS numeric_precision,
           CASE typname WHEN 'int8' THEN 2 WHEN 'numeric' THEN 10 END AS numeric_precision_radix,
           CASE typname WHEN 'int8' THEN 0 END AS numeric_scale,
           CASE typname WHEN 'timestamptz' THEN 6 END AS datetime_precision, NULL AS interval_type,
           NULL AS collation_name, NULL AS domain_name, current_database() AS udt_catalog, 'pg_catalog' AS udt_schema,
           typname AS udt_name, 'NO' AS is_identity, 'NEVER' AS is_generated
           FROM "(tables)" JOIN "(columns)" ON table_oid = "(oid)" JOIN pg_type ON oid = type_oid"#,
    ),
];
