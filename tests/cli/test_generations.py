from cellcascade.cli.releases import fetch_generation_rows
from cellcascade.generation import operator_messages
from tests.core.support import build_pair
from tests.core.virtual_core import run_on_core


@run_on_core()
async def test_released_generation_is_listed_despite_a_commit_between_the_calls(core, monkeypatch):
    get_status = core.client.get_status

    async def publish_and_get_status():
        monkeypatch.undo()
        await core.client.publish_models(build_pair(1), True, True)
        return await get_status()

    monkeypatch.setattr(core.client, "get_status", publish_and_get_status)

    rows = await fetch_generation_rows(core.client, 20)

    assert [(row["number"], row["stage"]) for row in rows] == [(2, "released"), (1, "rollback_target")]


@run_on_core()
async def test_limit_reaches_generations_beyond_one_query(core, monkeypatch):
    monkeypatch.setattr(operator_messages, "MAX_LISTED_GENERATIONS", 2)
    for seed in range(1, 4):
        await core.client.publish_models(build_pair(seed), True, True)

    assert [row["number"] for row in await fetch_generation_rows(core.client, 1000)] == [4, 3, 2, 1]
