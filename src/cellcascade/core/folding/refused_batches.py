"""Reports the hubs whose batches the core keeps refusing. Their deltas are saved, but none is folded."""

import contextlib
from collections.abc import Iterator

from cellcascade.errors import InputError
from cellcascade.link.rpc import CallError
from cellcascade.node.context import NodeContext

MIN_REFUSAL_COUNT = 3


class RefusedBatches:
    def __init__(self, context: NodeContext) -> None:
        self._context = context
        self._refusals: dict[str, tuple[int, str]] = {}
        """By hub ID, the number of refusals since its last valid batch, and the latest reason."""

    @contextlib.contextmanager
    def count_refusals(self, hub_id: str) -> Iterator[None]:
        """An invalid batch and an internal error count. A transient error, such as a lost quorum, does not."""
        try:
            yield
        except (CallError, OSError):
            raise
        except Exception as error:
            reason = str(error) if isinstance(error, InputError) else repr(error)
            self._refusals[hub_id] = self._refusals.get(hub_id, (0, ""))[0] + 1, reason
            self._update_condition()
            raise

    def clear_refusals(self, hub_id: str | None = None) -> None:
        """Forget the refusals of `hub_id`, or of all hubs."""
        self._refusals = {key: value for key, value in self._refusals.items() if hub_id not in (None, key)}
        self._update_condition()

    def _update_condition(self) -> None:
        hub_ids = [
            hub_id
            for hub_id, (count, _) in self._refusals.items()
            if count >= MIN_REFUSAL_COUNT and hub_id in self._context.fleet.hubs_by_id
        ]
        explanation = None
        if hub_ids:
            others = f" and of {len(hub_ids) - 1} other hubs" if len(hub_ids) > 1 else ""
            explanation = f"no delta of {hub_ids[0]}{others} is folded: {self._refusals[hub_ids[0]][1]}"
        self._context.set_condition("batches_refused", explanation)
