"""A buyer of the on-sale on the asyncio client, for `slotdb bench onsale --worker-command`.

`dev/slotdb-bench/src/worker/external.rs` describes the line protocol.
"""

import asyncio
import base64
import json
import selectors
import sys
import tempfile
import time
from typing import Any

import slotdb


def get_time_us() -> int:
    return time.time_ns() // 1000


async def execute_write(database: slotdb.AsyncDatabase, table: str, key: Any, value: Any, is_insert: bool) -> list[Any]:
    started_at = get_time_us()
    try:
        if is_insert:
            verdict = (await database.insert(table, key, value)).verdict
        else:
            transaction = database.transaction()
            for seat in key:
                transaction.create(table, tuple(seat), value)
            verdict = await transaction.commit()
        result = [verdict.intent_id, verdict.outcome, verdict.position] if verdict is not None else [None, "stored", 0]
    except slotdb.RefusedError:
        result = [None, "refused", 0]
    except slotdb.OutcomeUnknownError as error:
        result = [error.intent_id, "unknown", 0]
    return [started_at, get_time_us(), *result]


async def run_load(database: slotdb.AsyncDatabase, plan: dict[str, Any], load_start: int) -> list[list[Any]]:
    tasks = []
    for offset_us, table, key, value in plan["writes"]:
        is_insert = isinstance(key, str)
        if is_insert:
            key, value = base64.b64decode(key), base64.b64decode(value)
        await asyncio.sleep((load_start + offset_us - get_time_us()) / 1e6)
        tasks.append(asyncio.create_task(execute_write(database, table, key, value, is_insert)))
    results = await asyncio.gather(*tasks)
    await asyncio.sleep((load_start + plan["report_offset_us"] - get_time_us()) / 1e6)
    return results


def create_database(plan: dict[str, Any]) -> slotdb.AsyncDatabase:
    with tempfile.NamedTemporaryFile("w") as certificate_file:
        print(plan["ca_certificate_pem"], file=certificate_file, flush=True)
        return slotdb.AsyncDatabase(
            plan["addresses"],
            token=plan["token"],
            ca_certificate=plan["ca_certificate_pem"] and certificate_file.name,
            tls_server_name=plan["tls_server_name"],
            route=plan["route"],
            timeout=plan["timeout_ms"] / 1000,
        )


def run_worker() -> None:
    plan = json.loads(input())
    database = create_database(plan)
    asyncio.run(database.get_status())
    print("ready", flush=True)
    # The default selector rounds a timeout up to 1 ms, which would be added to every latency.
    with asyncio.Runner(loop_factory=lambda: asyncio.SelectorEventLoop(selectors.SelectSelector())) as runner:
        results = runner.run(run_load(database, plan, load_start=int(input())))
    print("results", json.dumps(results), flush=True)
    sys.stdin.read()


if __name__ == "__main__":
    run_worker()
