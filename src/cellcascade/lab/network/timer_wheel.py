"""Reads a relay's packets and sends the due ones, once per tick."""

import asyncio
import math
import time
from collections import defaultdict
from collections.abc import Callable
from typing import Any

from cellcascade.lab.ticker import TICK_NS, Ticker, sleep_until_tick

TICKS_PER_S = 1e9 / TICK_NS
MAX_POLLS_PER_TICK = 64
TICKS_PER_YIELD = 8
"""The event loop of a relay that carries packets has only control messages to handle."""


class TimerWheel(Ticker):
    """Sends each packet at the first tick that is not before its CLOCK_MONOTONIC time. A failed send is a loss."""

    def __init__(self) -> None:
        super().__init__()
        self._sends_by_tick: defaultdict[int, list[tuple[Callable[..., object], tuple[Any, ...]]]] = defaultdict(list)
        self._next_tick = time.monotonic_ns() // TICK_NS

    def schedule_send(self, due_s: float, send: Callable[..., object], *arguments: Any) -> None:
        self._sends_by_tick[max(math.ceil(due_s * TICKS_PER_S), self._next_tick)].append((send, arguments))

    async def run_ticks(self) -> None:
        while True:
            for _ in range(TICKS_PER_YIELD):
                sleep_until_tick()
                self._handle_tick()
            await asyncio.sleep(0)

    def _handle_tick(self) -> None:
        self._send_due_packets()
        for _ in range(MAX_POLLS_PER_TICK):
            if not self.poll_readers():
                break
        self._send_due_packets()

    def _send_due_packets(self) -> None:
        first_tick, self._next_tick = self._next_tick, time.monotonic_ns() // TICK_NS
        for tick in range(first_tick, self._next_tick + 1):
            for send, arguments in self._sends_by_tick.pop(tick, ()):
                try:
                    send(*arguments)
                except OSError:
                    continue
