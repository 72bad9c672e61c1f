"""vLLM's command line, on a CPU. `launch.py serve ...` and `launch.py bench ...` take vLLM's own arguments."""

import os
import random
import signal
import socket
import sys
import threading

import vllm.envs
import vllm.platforms
import vllm.utils

import absent

absent.install()
# The package was built for CUDA, so it would not choose the CPU platform that it contains.
vllm.platforms.builtin_platform_plugins.clear()
vllm.platforms.builtin_platform_plugins["cpu"] = lambda: "vllm.platforms.cpu.CpuPlatform"
# vLLM forks its engine's core on a GPU. On a CPU it would spawn it, and so import everything twice.
vllm.envs.environment_variables["VLLM_WORKER_MULTIPROC_METHOD"] = lambda: "fork"


held_ports: list[socket.socket] = []


def hold(port: int) -> bool:
    """Binds the port for as long as this process lives, so that no other launch chooses it. A listener with SO_REUSEADDR can still have it."""
    holder = socket.socket()
    try:
        holder.bind(("", port))
    except OSError:
        holder.close()
        return False
    if sys.platform == "linux":
        holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        held_ports.append(holder)
    else:  # where a held port would stop vLLM's own listener
        holder.close()
    return True


def quiet_port(count: int = 1) -> int:
    """The first of so many in a row. vLLM binds a port long after choosing it, and waits for ever if another engine has taken it by then."""
    while True:
        port = random.SystemRandom().randrange(12_000, 30_000)
        if all(hold(port + offset) for offset in range(count)):
            return port


def end_with_the_test() -> None:
    """The test holds standard input open. However it ends, this process group then ends too."""
    while os.read(0, 1):
        pass
    os.killpg(0, signal.SIGKILL)


def main() -> None:
    threading.Thread(target=end_with_the_test, daemon=True).start()
    vllm.utils._get_open_port = quiet_port
    # A connector listens on one port for each data-parallel rank, counting up from this one.
    os.environ.update(VLLM_NIXL_SIDE_CHANNEL_HOST="127.0.0.1", VLLM_NIXL_SIDE_CHANNEL_PORT=str(quiet_port(count=8)))
    if sys.argv[1] == "serve":
        from vllm import ModelRegistry
        from vllm.model_executor.models.qwen3 import Qwen3ForCausalLM

        # Given only the class's name, vLLM starts one more interpreter to inspect it, which takes seconds.
        ModelRegistry.register_model("Qwen3ForCausalLM", Qwen3ForCausalLM)
    if os.environ.get("UNMERGED_STEPS"):
        import unmerged

        unmerged.install()
    from vllm.entrypoints.cli.main import main as vllm_main

    vllm_main()


if __name__ == "__main__":
    main()
