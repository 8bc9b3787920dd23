import pytest

from cellcascade.lab.simulation.loop import VirtualLoop
from cellcascade.link.rpc import RejectedError
from tests.core.release.test_trials import scale_hub_logits
from tests.core.support import build_fleet
from tests.core.virtual_core import VirtualCore, run_stub_hub


def test_first_import_must_order_the_classes_of_its_models_alike():
    async def publish_inverted_pair():
        core = VirtualCore(loop, build_fleet(), run_stub_hub)
        with pytest.raises(RejectedError, match="must order their classes alike"):
            await core.client.publish_models(scale_hub_logits(-1))
        assert await core.client.publish_models(scale_hub_logits(-1), skip_validation=True) == 1

    loop = VirtualLoop(0)
    loop.run_coroutine(publish_inverted_pair())
