import pytest

from cellcascade.cli.rollouts import build_rollout_plan, promote_import
from cellcascade.errors import InputError
from cellcascade.generation.operator_messages import RolloutPlan
from tests.core.support import build_fleet

FLEET = build_fleet(regions=("west", "east"))


def build_plan(canary=None, shadow=None, is_held=False, skip_canary=False):
    return build_rollout_plan(FLEET, canary, shadow, is_held=is_held, skip_canary=skip_canary)


def test_options_become_a_plan():
    assert build_plan(skip_canary=True) is None
    assert build_plan(is_held=True) == RolloutPlan("", is_held=True)
    assert build_plan("region=west") == RolloutPlan("region=west")
    assert build_plan(shadow="region=west") == RolloutPlan("region=west", is_shadow=True)


@pytest.mark.parametrize(
    ("options", "message"),
    [
        ({"canary": ""}, "expected LABEL=VALUE"),
        ({"shadow": ""}, "expected LABEL=VALUE"),
        ({"canary": "region=south"}, "the values are east, west"),
        ({"shadow": "region=west", "is_held": True}, "--shadow excludes"),
        ({"is_held": True, "skip_canary": True}, "--skip-canary excludes"),
    ],
)
def test_invalid_options_name_the_cause(options, message):
    with pytest.raises(InputError, match=message):
        build_plan(**options)


def test_empty_selector_does_not_promote_to_all_towers():
    with pytest.raises(InputError, match="the selector is empty"):
        promote_import("")
