"""Two cache tiers in a directory that engines share, for vLLM on a CPU.

PromptStore is vLLM's own SharedStorageConnector, which decides what matches. Only its copying is replaced, since that needs a GPU.
BlockStore is ours, on vLLM's interface for connectors. Like later releases' OffloadingConnector, it names blocks by
vLLM's own hashes, and a request waits in the queue while its blocks load.
"""

import os
from dataclasses import dataclass, field
from pathlib import Path

import torch
from vllm.config import VllmConfig
from vllm.distributed.kv_transfer.kv_connector.v1.base import KVConnectorBase_V1, KVConnectorMetadata, KVConnectorRole
from vllm.distributed.kv_transfer.kv_connector.v1.shared_storage_connector import SharedStorageConnector
from vllm.v1.core.kv_cache_manager import KVCacheBlocks
from vllm.v1.core.sched.output import SchedulerOutput
from vllm.v1.request import Request


class Memory:
    """An engine's KV memory. Each layer's has a key and a value for each block."""

    def __init__(self, layers: dict[str, torch.Tensor]) -> None:
        self.layers = list(layers.values())

    def save(self, blocks: list[int], path: Path) -> None:
        part = path.with_suffix(f".{os.getpid()}")
        part.write_bytes(torch.stack([layer[:, blocks] for layer in self.layers]).view(torch.uint8).numpy().tobytes())
        part.rename(path)  # so that the other engine never finds half of it

    def load(self, blocks: list[int], path: Path) -> None:
        saved = torch.frombuffer(bytearray(path.read_bytes()), dtype=self.layers[0].dtype).view(
            len(self.layers), 2, len(blocks), -1
        )
        for layer, values in zip(self.layers, saved, strict=True):
            layer[:, blocks] = values


class PromptStore(SharedStorageConnector):  # type: ignore[misc]  # vLLM's own types are not checked
    def register_kv_caches(self, kv_caches: dict[str, torch.Tensor]) -> None:
        self.memory = Memory(kv_caches)

    def start_load_kv(self, _context: object, **_: object) -> None:
        self.copy(store=False)

    def wait_for_save(self) -> None:
        self.copy(store=True)

    def copy(self, store: bool) -> None:
        for request in self._get_connector_metadata().requests:
            blocks = (request.slot_mapping[:: self._block_size] // self._block_size).tolist()
            if blocks and request.is_store == store:
                path = Path(self._generate_filename_debug("all", request.token_ids, request.mm_hashes))
                (self.memory.save if store else self.memory.load)(blocks, path)


@dataclass
class Copies(KVConnectorMetadata):  # type: ignore[misc]  # as above
    """What a worker is to do in one step. A block of KV memory is paired with its file."""

    loads: dict[str, list[tuple[int, Path]]] = field(default_factory=dict)
    saves: list[tuple[int, Path]] = field(default_factory=list)


class BlockStore(KVConnectorBase_V1):  # type: ignore[misc]  # as above
    def __init__(self, vllm_config: VllmConfig, role: KVConnectorRole) -> None:
        super().__init__(vllm_config, role)
        self.block_tokens: int = vllm_config.cache_config.block_size
        self.directory = Path(vllm_config.kv_transfer_config.get_from_extra_config("shared_storage_path", None))
        self.requests: dict[str, Request] = {}
        # For each request, the blocks that it has, and how many of them KV memory held when it came.
        self.blocks: dict[str, list[int]] = {}
        self.held: dict[str, int] = {}
        self.next = Copies()
        self.loaded: set[str] = set()

    def path(self, request: Request, block: int) -> Path:
        name: str = request.block_hashes[block].hex()
        return self.directory / name

    # The scheduler's half.

    def get_num_new_matched_tokens(self, request: Request, num_computed_tokens: int) -> tuple[int, bool]:
        first = end = self.held[request.request_id] = num_computed_tokens // self.block_tokens
        while end < (request.num_tokens - 1) // self.block_tokens and self.path(request, end).exists():
            end += 1
        return (end - first) * self.block_tokens, end > first

    def update_state_after_alloc(self, request: Request, blocks: KVCacheBlocks, num_external_tokens: int) -> None:
        self.requests[request.request_id] = request
        if num_external_tokens:
            first, ids = self.held[request.request_id], blocks.get_block_ids()[0]
            wanted = range(first, first + num_external_tokens // self.block_tokens)
            self.next.loads[request.request_id] = [(ids[at], self.path(request, at)) for at in wanted]

    def build_connector_meta(self, scheduler_output: SchedulerOutput) -> Copies:
        for new in scheduler_output.scheduled_new_reqs:
            self.blocks[new.req_id] = list(new.block_ids[0])
        running = scheduler_output.scheduled_cached_reqs
        for request_id, added, resumed in zip(
            running.req_ids, running.new_block_ids, running.resumed_from_preemption, strict=True
        ):
            self.blocks[request_id] = ([] if resumed else self.blocks[request_id]) + (added[0] if added else [])
        for request_id, tokens in scheduler_output.num_scheduled_tokens.items():
            request = self.requests[request_id]
            filled = range(
                request.num_computed_tokens // self.block_tokens,
                (request.num_computed_tokens + tokens) // self.block_tokens,
            )
            self.next.saves += [(self.blocks[request_id][at], self.path(request, at)) for at in filled]
        copies, self.next = self.next, Copies()
        return copies

    def request_finished(self, request: Request, _blocks: list[int]) -> tuple[bool, None]:
        for known in (self.requests, self.blocks, self.held):
            known.pop(request.request_id, None)
        return False, None

    # The worker's half.

    def register_kv_caches(self, kv_caches: dict[str, torch.Tensor]) -> None:
        self.memory = Memory(kv_caches)

    def start_load_kv(self, _context: object, **_: object) -> None:
        for request_id, blocks in self._get_connector_metadata().loads.items():
            for block, path in blocks:
                self.memory.load([block], path)
            self.loaded.add(request_id)

    def get_finished(self, _finished: set[str]) -> tuple[None, set[str]]:
        loaded, self.loaded = self.loaded, set()
        return None, loaded

    def wait_for_save(self) -> None:
        for block, path in self._get_connector_metadata().saves:
            self.memory.save([block], path)

    def wait_for_layer_load(self, _layer: str) -> None:
        pass

    def save_kv_layer(self, *_: object, **__: object) -> None:
        pass
