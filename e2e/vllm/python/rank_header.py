"""Gives vLLM 0.10.2 the X-data-parallel-rank header of later releases, with `--middleware rank_header.RankHeader`.

Its engine can already be told a rank, and rejects one that it lacks. Only its server does not pass one on.
"""

from contextvars import ContextVar

from starlette.datastructures import Headers
from starlette.types import ASGIApp, Receive, Scope, Send
from vllm.v1.engine.async_llm import AsyncLLM

named_rank: ContextVar[int | None] = ContextVar("named_rank", default=None)
generate = AsyncLLM.generate


def generate_on_named_rank(*args: object, **kwargs: object) -> object:
    return generate(*args, **kwargs, data_parallel_rank=named_rank.get())


class RankHeader:
    def __init__(self, app: ASGIApp) -> None:
        self.app = app
        AsyncLLM.generate = generate_on_named_rank

    async def __call__(self, scope: Scope, receive: Receive, send: Send) -> None:
        if scope["type"] == "http":
            rank = Headers(scope=scope).get("X-data-parallel-rank")
            named_rank.set(None if rank is None else int(rank))
        await self.app(scope, receive, send)
