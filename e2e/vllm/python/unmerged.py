"""Gives each step its own chunk, as vLLM does whenever its API server keeps up with its engine.

A server that falls behind merges steps, and several parsers then give other output. Two runs of one request could not be compared.
"""

import asyncio
from collections import deque
from typing import Any

from vllm.v1.engine import async_llm


class Collector:
    """Stands in for vLLM's RequestOutputCollector."""

    def __init__(self, output_kind: object) -> None:
        self.output_kind = output_kind
        self.outputs: deque[Any] = deque()
        self.ready = asyncio.Event()

    def put(self, output: object) -> None:
        self.outputs.append(output)
        self.ready.set()

    def get_nowait(self) -> Any:
        output = self.outputs.popleft() if self.outputs else None
        if isinstance(output, Exception):
            raise output
        return output

    async def get(self) -> Any:
        while not self.outputs:
            self.ready.clear()
            await self.ready.wait()
        return self.get_nowait()


def install() -> None:
    async_llm.RequestOutputCollector = Collector
