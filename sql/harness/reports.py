"""Orders and payments, and five reports over them in both dialects."""

import json
import random
from dataclasses import dataclass
from datetime import UTC, datetime, timedelta

from .servers import Cluster, Connection

EVENT_COUNT = 40
START_TIME = datetime(2027, 1, 1, tzinfo=UTC)


@dataclass
class Report:
    slotdb: str
    postgres: str


REPORTS = {
    "count": Report("SELECT count(*) FROM orders", "SELECT count(*) FROM orders"),
    "unindexed search": Report(
        "SELECT id, total_cents FROM orders WHERE email = 'customer-77@example.com' ORDER BY id",
        """SELECT id, (value->'total_cents')::bigint FROM orders
           WHERE value->>'email' = 'customer-77@example.com' ORDER BY id""",
    ),
    "indexed sum": Report(
        "SELECT count(*), sum(total_cents), sum(fee) FROM orders WHERE event = 7",
        """SELECT count(*), sum((value->'total_cents')::bigint), sum((value->'fee')::numeric(28, 2)) FROM orders
           WHERE (value->'event')::bigint = 7""",
    ),
    "revenue by event and day": Report(
        """SELECT event, substr(created_at, 1, 10)::date, sum(total_cents), sum(fee) FROM orders
           WHERE status = 'paid' GROUP BY 1, 2 ORDER BY 1, 2""",
        """SELECT (value->'event')::bigint, substr(value->>'created_at', 1, 10)::date,
                  sum((value->'total_cents')::bigint), sum((value->'fee')::numeric(28, 2)) FROM orders
           WHERE value->>'status' = 'paid' GROUP BY 1, 2 ORDER BY 1, 2""",
    ),
    "orders joined to payments": Report(
        """SELECT p.method, count(*), sum(o.total_cents - p.cents) FROM orders o
           LEFT JOIN payments p ON p.order_id = o.id GROUP BY 1 ORDER BY 1""",
        """SELECT p.value->>'method', count(*), sum((o.value->'total_cents')::bigint - (p.value->'cents')::bigint)
           FROM orders o LEFT JOIN payments p ON p.value->>'order_id' = o.id GROUP BY 1 ORDER BY 1""",
    ),
}


def load_orders(cluster: Cluster, postgres: Connection, order_count: int) -> None:
    """Gives both databases the same rows, and an index on the event. Nine of ten orders have a payment."""
    generator = random.Random(1)
    paths = {table: cluster.directory / f"{table}.jsonl" for table in ("orders", "payments")}
    with paths["orders"].open("w") as orders, paths["payments"].open("w") as payments:
        for index in range(order_count):
            order_id, total_cents = f"{generator.getrandbits(64):016x}", generator.randrange(2000, 60000)
            is_paid = generator.random() < 0.9
            order = {
                "id": order_id,
                "event": generator.randrange(EVENT_COUNT),
                "email": f"customer-{index % (order_count // 4)}@example.com",
                "status": "paid" if is_paid else "cancelled",
                "total_cents": total_cents,
                "fee": generator.randrange(1000) / 100,
                "created_at": (START_TIME + timedelta(seconds=generator.randrange(30 * 86400))).isoformat(),
                "seats": [["A", generator.randrange(500)] for _ in range(generator.randint(1, 4))],
            }
            print(json.dumps(order, separators=(",", ":")), file=orders)
            if is_paid:
                cents, method = total_cents - generator.choice([0, 0, 500]), generator.choice(["card", "bank", "gift"])
                payment = {"id": f"payment-{index}", "order_id": order_id, "cents": cents, "method": method}
                print(json.dumps(payment, separators=(",", ":")), file=payments)
    for table, path in paths.items():
        cluster.run_command("create-table", table)
        cluster.run_command("import", table, path, "--key=id")
        postgres.execute(f"CREATE TABLE {table} (id text GENERATED ALWAYS AS (value->>'id') STORED, value jsonb)")
        with path.open("rb") as file, postgres.cursor().copy(f"COPY {table} (value) FROM STDIN") as copy:
            while chunk := file.read(1 << 20):
                copy.write(chunk)
        postgres.execute(f"ALTER TABLE {table} ADD PRIMARY KEY (id)")
        path.unlink()
    cluster.run_command("create-index", "orders", "by_event", "event")
    postgres.execute("CREATE INDEX ON orders (((value->'event')::bigint))")
    postgres.execute("VACUUM ANALYZE")
