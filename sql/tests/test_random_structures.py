"""Random statements that stress the planner give PostgreSQL's rows, or a refusal that names the form."""

import random

import pytest
from allowlist import SCALE, SEED, count_equal_results, load_table
from structure_generator import TABLES, StructureGenerator, create_rows


@pytest.fixture(scope="module", autouse=True)
def load_tables(cluster, postgres):
    generator = random.Random(SEED)
    for table, row_count in TABLES.items():
        load_table(
            cluster, postgres, table, "id bigint, n bigint, m bigint, name text", create_rows(generator, row_count)
        )


@pytest.mark.parametrize("part", range(2 * SCALE))
def test_random_structures(connection, postgres, part):
    generator = StructureGenerator(f"{SEED} {part}")
    statements = [generator.create_statement() for _ in range(250)]
    assert count_equal_results(connection, postgres, statements, may_fail=False) >= 80
