"""Stand-ins for the little that vLLM needs of two packages that are not installed."""

import sys
from importlib.machinery import ModuleSpec
from importlib.util import module_from_spec
from typing import Self

import numpy
import torch


class Instrumentator:
    """The real one adds http_* series. vLLM mounts /metrics, with all its vllm:* series, by itself."""

    def __init__(self, **_: object) -> None:
        pass

    def add(self) -> Self:
        return self

    def instrument(self, _app: object) -> Self:
        return self

    def expose(self, _app: object, **_: object) -> Self:
        return self


def apply_token_bitmask_inplace(logits: torch.Tensor, bitmask: torch.Tensor, indices: list[int] | None = None) -> None:
    """vLLM applies every grammar's mask with this function of xgrammar. The masks come from the real llguidance."""
    bits = numpy.unpackbits(bitmask.numpy().view(numpy.uint8), axis=1, bitorder="little")
    for row in range(len(logits)) if indices is None else indices:
        logits[row].masked_fill_(torch.from_numpy(bits[row, : logits.shape[1]] == 0), -torch.inf)


def provide(package: str, **members: object) -> None:
    module = module_from_spec(ModuleSpec(package, None))
    vars(module).update(members)
    sys.modules[package] = module


def install() -> None:
    provide("prometheus_fastapi_instrumentator", Instrumentator=Instrumentator)
    provide("xgrammar", apply_token_bitmask_inplace=apply_token_bitmask_inplace)
