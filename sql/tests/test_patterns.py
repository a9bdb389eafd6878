"""Random regular expressions match and replace as in PostgreSQL."""

import random

from allowlist import SCALE, SEED, count_equal_results

ATOMS = ["a", "b", "é", ".", "[ab]", "[^a]", "\\d"]
QUANTIFIERS = ["", "*", "+", "?", "{2}", "{1,3}"]


def create_query(generator):
    atoms = generator.choices(ATOMS, k=generator.randint(1, 3))
    atoms[generator.randrange(len(atoms))] += generator.choice(QUANTIFIERS)
    pattern = generator.choice(["", "", "^"]) + "".join(atoms) + generator.choice(["", "", "$"])
    texts = ", ".join(f"('{''.join(generator.choices('aabé1', k=generator.randint(0, 9)))}')" for _ in range(10))
    calls = [f"t ~ '{pattern}'", *(f"regexp_replace(t, '{pattern}', '-', '{flags}')" for flags in ("", "g"))]
    return f"SELECT t, {generator.choice(calls)} FROM (VALUES {texts}) v(t)"


def test_random_patterns(connection, postgres):
    generator = random.Random(SEED)
    queries = [create_query(generator) for _ in range(400 * SCALE)]
    assert count_equal_results(connection, postgres, queries, may_fail=False) >= 300 * SCALE
