"""State that background jobs keep between calls."""

import itertools
from collections.abc import Callable
from functools import cached_property
from typing import Generic, ParamSpec, TypeVar

Arguments = ParamSpec("Arguments")
ValueT = TypeVar("ValueT")

_ids = itertools.count()


class BackgroundObject(Generic[ValueT]):
    """The result of `factory(*args)`, which is created where jobs run and lives as long as this handle.

    A new background process creates it again, so a job may not rely on what earlier jobs did to it.
    """

    def __init__(self, factory: Callable[Arguments, ValueT], *args: Arguments.args, **kwargs: Arguments.kwargs) -> None:
        self.id = next(_ids)
        self.factory: Callable[..., ValueT] = factory
        self.args, self.kwargs = args, kwargs

    @cached_property
    def value(self) -> ValueT:
        """Only a job may read this."""
        return self.factory(*self.args, **self.kwargs)
