"""Ask one question with the official Python client, and print what it saw as JSON lines.

The request is the first argument. The address and key come from the environment.
"""

import json
import sys
import uuid
from typing import Any

import openai


def report(**fields: object) -> None:
    print(json.dumps(fields), flush=True)


def main(request: dict[str, Any]) -> None:
    completions = openai.OpenAI().chat.completions
    with completions.stream(
        **request,
        stream_options={"include_usage": True},
        extra_headers={"Idempotency-Key": uuid.uuid4().hex},
    ) as stream:
        for event in stream:
            if event.type == "content.delta":
                report(delta=event.delta)
        whole = stream.current_completion_snapshot
    report(whole=whole.model_dump(mode="json", warnings=False))


if __name__ == "__main__":
    main(json.loads(sys.argv[1]))
