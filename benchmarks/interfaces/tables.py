"""Random rows, and tables whose expected content is kept in memory."""

import itertools
import random
import sys
from typing import Any

from callers import Http, create_transaction
from cluster import Cluster

Key = tuple[int, str, int]
NAMES = ["Zoë Müller", "佐藤 花子", 'Ann "Nan" O\'Neil', "José Núñez", "Olu Adé 🎟", "Kim Lee"]
ROWS_PER_TRANSACTION = 1000
TABLE_NUMBERS = itertools.count()


def create_order(generator: random.Random, size_bytes: int = 300) -> dict[str, Any]:
    """A nested JSON value of about `size_bytes`, with floats, escapes, non-ASCII text and a 16-digit integer."""

    def create_item() -> dict[str, Any]:
        price = generator.randrange(500, 50_000) / 100 + 0.005
        return {"seat": generator.randrange(5000), "price": price, "code": generator.randbytes(6).hex()}

    return {
        "cart": generator.randbytes(8).hex(),
        "count": generator.randrange(1000),
        "customer": {"name": generator.choice(NAMES), "is_member": generator.random() < 0.5, "phone": None},
        "created_us": 1_800_000_000_000_000 + generator.randrange(10**12),
        "items": [create_item() for _ in range(max(1, (size_bytes - 150) // 55))],
    }


class Table:
    """A key is `(group, section, number)`, and a group's rows have the value of `group` in the field `group`."""

    def __init__(self, cluster: Cluster, generator: random.Random) -> None:
        self.name = f"table_{next(TABLE_NUMBERS)}"
        self.cluster = cluster
        self.generator = generator
        self.http = Http(cluster)
        self.rows: dict[Key, Any] = {}
        self.groups: list[list[Key]] = []
        self.indexes: list[str] = []
        self.http.send_request("PUT", f"tables/{self.name}")

    def add_group(self, row_count: int, size_bytes: int = 300) -> list[Any]:
        """Adds rows to the expected content, without writing them, and returns them in key order."""
        group = len(self.groups)
        keys = sorted((group, f"section-{self.generator.randrange(40)}", number) for number in range(row_count))
        self.groups.append(keys)
        self.rows |= {key: create_order(self.generator, size_bytes) | {"group": group} for key in keys}
        return self.get_rows(keys)

    def write_groups(self, group_count: int, row_count: int, size_bytes: int = 300) -> None:
        rows = [row for _ in range(group_count) for row in self.add_group(row_count, size_bytes)]
        self.generator.shuffle(rows)
        step = min(ROWS_PER_TRANSACTION, max(1, 2_000_000 // size_bytes))
        for offset in range(0, len(rows), step):
            self.write_rows(rows[offset : offset + step])

    def write_rows(self, rows: list[Any], idempotency_key: str | None = None) -> int:
        """Returns the position of the transaction."""
        transaction = create_transaction(self.name, {"call": "create", "rows": rows})
        self.http.connection.close()
        verdict = self.http.send_request("POST", "transactions", transaction | {"idempotency_key": idempotency_key})
        return verdict["position"]

    def increment_rows(self, keys: list[Key]) -> int:
        """Adds 1 to the field `count` of each row. Returns the position of the transaction."""
        for key in keys:
            self.rows[key]["count"] += 1
        transaction = create_transaction(self.name, {"call": "increment", "keys": keys, "path": "count"})
        self.http.connection.close()
        return self.http.send_request("POST", "transactions", transaction)["position"]

    def choose_group(self) -> list[Key]:
        """Group i is drawn with a probability proportional to 1 / (i + 1)."""
        return self.groups[int((len(self.groups) + 1) ** self.generator.random()) - 1]

    def get_rows(self, keys: list[Key]) -> list[Any]:
        return [[list(key), self.rows[key]] for key in keys]

    def check_content(self, index: str | None = None) -> None:
        """An index must be on the field `group`, so that it has the order of the keys."""
        call = {"call": "scan", "table": self.name, "prefix": [], "index": index}
        [[_, rows]] = self.http.execute_calls([call])
        if rows != self.get_rows(sorted(self.rows)):
            sys.exit(f"{self.name} (index {index}) does not have the {len(self.rows)} expected rows")
