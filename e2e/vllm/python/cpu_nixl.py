"""vLLM's own NixlConnector, on a CPU. Only the NIXL library beneath it is replaced, by reads over a local socket.

So vLLM's code decides when blocks are held, fetched and freed. As with RDMA, a read gets whatever the memory holds.
"""

import ctypes
import os
import queue
import threading
import time
from dataclasses import dataclass
from multiprocessing.connection import Client, Listener
from pathlib import Path

from vllm.distributed.kv_transfer.kv_connector.v1 import nixl_connector

# An address and a length, and then what NIXL needs to tell devices apart.
Region = tuple[int, ...]
# While a file of this name is in a worker's directory, nothing can be read from it. engine.go has the same name.
STALL = Path("stall-transfers")


@dataclass
class Transfer:
    agent: str
    into: list[Region]
    sources: list[Region]
    notice: bytes
    state: str = "PROC"


class Agent:
    """The part of nixl_agent that vLLM 0.10.2 calls."""

    def __init__(self, name: str, _config: object) -> None:
        self.path = os.path.abspath(f"nixl-{name[:8]}")
        self.notices: queue.SimpleQueue[bytes] = queue.SimpleQueue()
        threading.Thread(target=self.serve, args=(Listener(self.path, backlog=256),), daemon=True).start()

    def serve(self, listener: Listener) -> None:
        while True:
            try:
                with listener.accept() as reader:
                    sources, notice = reader.recv()
                    while STALL.exists():
                        time.sleep(0.01)
                    reader.send([ctypes.string_at(address, length) for address, length, *_ in sources])
                    self.notices.put(notice)
            except (OSError, EOFError):
                continue  # a reader that has died sends no notice

    def read(self, transfer: Transfer) -> None:
        try:
            with Client(transfer.agent) as holder:
                holder.send((transfer.sources, transfer.notice))
                for (address, length, *_), data in zip(transfer.into, holder.recv(), strict=True):
                    ctypes.memmove(address, data, length)
            transfer.state = "DONE"
        except (OSError, EOFError):
            transfer.state = "ERR"

    def get_agent_metadata(self) -> bytes:
        return self.path.encode()

    def add_remote_agent(self, metadata: bytes) -> str:
        return metadata.decode()

    def get_reg_descs(self, regions: list[Region], _memory: str) -> list[Region]:
        return regions

    get_xfer_descs = get_reg_descs

    def register_memory(self, _regions: list[Region]) -> None:
        pass

    def prep_xfer_dlist(self, agent: str, regions: list[Region]) -> tuple[str, list[Region]]:
        return agent, regions

    def make_prepped_xfer(
        self,
        _operation: str,
        local: tuple[str, list[Region]],
        local_ids: list[int],
        remote: tuple[str, list[Region]],
        remote_ids: list[int],
        notif_msg: bytes,
    ) -> Transfer:
        return Transfer(remote[0], [local[1][i] for i in local_ids], [remote[1][i] for i in remote_ids], notif_msg)

    def transfer(self, transfer: Transfer) -> None:
        threading.Thread(target=self.read, args=(transfer,), daemon=True).start()

    def send_notif(self, agent: str, notif_msg: bytes) -> None:
        self.transfer(Transfer(agent, [], [], notif_msg))

    def check_xfer_state(self, transfer: Transfer) -> str:
        if transfer.state == "PROC":
            time.sleep(0.001)  # vLLM asks in a loop, which would keep the reading thread from the interpreter
        return transfer.state

    def release_xfer_handle(self, _transfer: Transfer) -> None:
        pass

    def get_new_notifs(self) -> dict[str, list[bytes]]:
        return {"readers": [self.notices.get() for _ in range(self.notices.qsize())]}


class CpuNixlConnector(nixl_connector.NixlConnector):  # type: ignore[misc]  # vLLM's own types are not checked
    def __init__(self, config: object, role: object) -> None:
        nixl_connector.NixlWrapper = Agent
        nixl_connector._NIXL_SUPPORTED_XPUS["cpu"] = ("cpu",)
        super().__init__(config, role)
        if self.connector_worker:
            self.connector_worker.use_host_buffer = False  # the KV memory is in the host's already
        if self.connector_scheduler:
            self.connector_scheduler.use_host_buffer = False
