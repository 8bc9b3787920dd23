"""The rolling upgrade from release 0.4.3. It has its own file, because only files of these tests run in parallel."""

import pytest

from tests.upgrade.test_rolling_upgrade import check_upgrade

pytestmark = pytest.mark.cluster


@pytest.mark.timeout(900)
def test_no_answer_changes_and_nothing_is_lost(tmp_path):
    check_upgrade(tmp_path, "0.4.3")
