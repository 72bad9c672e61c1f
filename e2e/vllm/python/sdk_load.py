"""sdk_load.py FILE asks a site questions with the official OpenAI client, from several threads, until standard input closes.

FILE has a JSON list of chat requests. For each that it sends, it prints a JSON line with the request's place and what came back.
The address and key come from the environment.
"""

import itertools
import json
import sys
import threading
import time
import uuid
from pathlib import Path
from typing import Any

import openai

THREADS = 14
# With retries the client would hide a failure.
client = openai.OpenAI(max_retries=0)
printing = threading.Lock()


def ask(request: dict[str, Any], keyed: bool) -> dict[str, Any]:
    options = {name: value for name, value in request.items() if name != "stream"}
    options["extra_headers"] = {"Idempotency-Key": uuid.uuid4().hex} if keyed else {}
    if not request["stream"]:
        whole: dict[str, Any] = client.chat.completions.create(**options).model_dump(mode="json")
        return whole
    with client.chat.completions.stream(**options, stream_options={"include_usage": True}) as stream:
        return stream.get_final_completion().model_dump(mode="json", warnings=False)


def load(requests: list[dict[str, Any]], turns: "itertools.count[int]", stopped: threading.Event) -> None:
    while not stopped.is_set():
        turn = next(turns)
        result: dict[str, object] = {"request": turn % len(requests)}
        try:
            result["whole"] = ask(requests[turn % len(requests)], keyed=turn % 2 == 0)
        except openai.RateLimitError:
            result["refused"] = True
            time.sleep(0.5)
        except Exception as error:  # noqa: BLE001  # the test judges it
            result["error"] = repr(error)
        with printing:
            print(json.dumps(result), flush=True)


def main(path: Path) -> None:
    stopped = threading.Event()
    arguments = json.loads(path.read_text()), itertools.count(), stopped
    for _ in range(THREADS):
        threading.Thread(target=load, args=arguments).start()
    sys.stdin.read()
    stopped.set()


if __name__ == "__main__":
    main(Path(sys.argv[1]))
