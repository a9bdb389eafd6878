"""A repeated hold whose verdict has lost its results, as after a restore or a purge."""

from dataclasses import replace

import pytest

import slotdb
from ticketing.box_office import BoxOffice, RejectedError
from ticketing.model import HeldSeatsRequest, QuantityRequest


async def test_repeated_hold_finds_its_seats(box_office: BoxOffice, monkeypatch: pytest.MonkeyPatch) -> None:
    await box_office.hold_best_seats(QuantityRequest(request_id="request-0", customer="Ada", quantity=1))
    request = QuantityRequest(request_id="request-1", customer="Ada", quantity=2)
    hold = await box_office.hold_best_seats(request)
    commit = slotdb.AsyncTransactionBuilder.commit

    async def commit_without_results(builder: slotdb.AsyncTransactionBuilder) -> slotdb.Verdict:
        return replace(await commit(builder), results=[], results_lost=True)

    monkeypatch.setattr(slotdb.AsyncTransactionBuilder, "commit", commit_without_results)
    assert await box_office.hold_best_seats(request) == hold
    release = HeldSeatsRequest(request_id="request-2", customer="Ada", seats=hold.seats, hold_id=hold.hold_id)
    await box_office.release_hold(release)
    with pytest.raises(RejectedError, match="no longer active"):
        await box_office.hold_best_seats(request)
