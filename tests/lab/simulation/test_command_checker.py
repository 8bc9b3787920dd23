import math
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from cellcascade.generation.manifest import Release
from cellcascade.generation.rollout import Rollout, TowerSet, Wave
from cellcascade.lab.simulation.command_checker import (
    EXCLUSION,
    MODELS,
    PAUSE,
    Command,
    CommandChecker,
    Observation,
    format_waves_subject,
)
from cellcascade.lab.simulation.network import MAX_DELAY_S

RESUMED = Release(sequence=9, head=9, released=9)


def build_command(value, start_s, confirmed_s=math.inf, last_served_s=None, open_handler_count=0):
    client = SimpleNamespace(last_served_s=last_served_s or start_s, open_handler_count=open_handler_count)
    return Command(value, client, start_s, confirmed_s)


def build_checker(subject, *commands):
    checker = CommandChecker()
    checker.commands[subject] += commands
    for number in (9, 4, 5, 2, 8):
        checker.record_proposal(number, is_revocable=number == 8)
    return checker


@pytest.mark.parametrize(
    ("resume", "is_lost"),
    [
        (build_command(False, 1, 2), True),
        (build_command(False, 1), True),
        (build_command(False, 1, 20.5), False),
        (build_command(False, 1, open_handler_count=1), False),
        (build_command(False, 1, last_served_s=21 - MAX_DELAY_S), False),
        (build_command(False, 30), False),
    ],
)
def test_only_a_concurrent_or_later_command_may_replace_a_confirmed_one(resume, is_lost):
    checker = build_checker(PAUSE, resume, build_command(True, 20, 21))
    assert bool(checker.list_lost_commands(Observation(40, RESUMED, 1))) == is_lost


@pytest.mark.parametrize(("read_start_s", "is_lost"), [(20.5, False), (22, True)])
def test_query_must_show_the_pins_that_were_confirmed_before_it(read_start_s, is_lost):
    checker = build_checker("pin 4", build_command(True, 20, 21))
    assert bool(checker.list_lost_commands(Observation(read_start_s, RESUMED, 1))) == is_lost


@pytest.mark.parametrize(("lineage", "is_lost"), [(9, True), (4, True), (5, False), (2, False)])
def test_released_weights_descend_from_the_confirmed_rollback_or_a_later_command(lineage, is_lost):
    checker = build_checker(MODELS, build_command(5, 20, 21), build_command(0, 30), build_command(8, 35, 36))
    assert bool(checker.list_lost_commands(Observation(40, RESUMED, lineage))) == is_lost


def test_command_from_before_an_exclusion_must_return_with_its_hub():
    checker = build_checker(PAUSE, build_command(True, 20, 21))
    checker.commands[EXCLUSION].append(build_command(True, 30, 31))
    assert not checker.list_lost_commands(Observation(40, RESUMED, 1))
    assert checker.list_lost_commands(Observation(40, RESUMED, 1), are_hubs_back=True)
    checker.waive_excluded_commands()
    assert not checker.list_lost_commands(Observation(40, RESUMED, 1), are_hubs_back=True)
    checker.commands[PAUSE].append(build_command(True, 50, 51))
    assert checker.list_lost_commands(Observation(60, RESUMED, 1))


def test_command_from_before_an_exclusion_is_waived_only_once_every_hub_that_stored_it_is_lost():
    checker = build_checker(PAUSE, command := build_command(True, 20, 21))
    command.hub_ids = {"excluded", "other"}
    checker.commands[EXCLUSION].append(build_command(True, 30, 31))
    checker.record_hub_loss("excluded")
    checker.waive_excluded_commands()
    assert checker.list_lost_commands(Observation(40, RESUMED, 1), are_hubs_back=True)
    assert checker.count_waived_commands() == 0
    checker.record_hub_loss("other")
    assert not checker.list_lost_commands(Observation(40, RESUMED, 1), are_hubs_back=True)
    assert checker.count_waived_commands() == 1


def test_command_of_a_forced_epoch_may_be_missing_only_until_the_excluded_hubs_store_it():
    checker = build_checker(PAUSE, build_command(True, 20, 21))
    checker.record_epoch(10, 2_000_001, lacks_excluded_hub=True)
    assert not checker.list_lost_commands(Observation(40, RESUMED, 1))
    assert checker.list_lost_commands(Observation(40, RESUMED, 1), are_hubs_back=True)
    assert checker.list_lost_commands(Observation(40, replace(RESUMED, min_generation=2_000_001), 1))
    checker.record_epoch(30, 2_000_001, lacks_excluded_hub=False)
    assert checker.list_lost_commands(Observation(40, RESUMED, 1))


@pytest.mark.parametrize(("first_generation", "wave_count", "is_lost"), [(4, 1, True), (4, 2, False), (5, 1, False)])
def test_open_rollout_has_its_confirmed_waves(first_generation, wave_count, is_lost):
    checker = build_checker(format_waves_subject(4), build_command(2, 20, 21))
    waves = (Wave("", 1),) * wave_count
    rollout = Rollout(generation=9, first_generation=first_generation, waves=waves, towers=TowerSet())
    assert bool(checker.list_lost_commands(Observation(40, replace(RESUMED, rollout=rollout), 1))) == is_lost
