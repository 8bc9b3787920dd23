from types import SimpleNamespace

import pytest

from cellcascade.generation.jumps import add_jump, list_admissible_bases

JUMPS = ((5, 100), (101, 200))


@pytest.mark.parametrize(("head", "expected"), [(2, [2, 1]), (100, [100, 5, 4, 3]), (200, [200, 101, 100, 5])])
def test_admissible_bases_continue_before_a_jump(head, expected):
    assert list_admissible_bases(head, JUMPS, {}) == expected


def test_jump_without_a_commit_is_replaced_by_the_next():
    assert add_jump(JUMPS, 101, 300) == ((5, 100), (101, 300))


def test_three_committed_jumps_are_kept_beside_a_pending_one():
    jumps = ()
    for last in range(10, 70, 10):
        jumps = add_jump(jumps, last, last + 10)
    assert list_admissible_bases(60, jumps, {}) == [60, 50, 40, 30] and len(jumps) == 4


def test_group_of_folds_counts_as_one_generation_also_after_a_jump():
    manifests = {number: SimpleNamespace(group_start=200) for number in range(201, 240)}
    assert list_admissible_bases(240, JUMPS, manifests) == [240, 239, 101, 100]
