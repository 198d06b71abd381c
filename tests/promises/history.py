"""The record of a run: one JSON object per line, with its `event` and its time `t` in seconds."""

import json
import threading
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

Json = dict[str, Any]


class History:
    def __init__(self, path: Path) -> None:
        self.file = path.open("w", buffering=1)
        self.epoch = time.monotonic()
        self.lock = threading.Lock()

    def get_time(self) -> float:
        return time.monotonic() - self.epoch

    def record(self, event: str, **fields: Any) -> None:
        with self.lock:
            self.file.write(json.dumps({"event": event, "t": self.get_time(), **fields}) + "\n")


def read_history(path: Path) -> list[Json]:
    with path.open() as file:
        return [json.loads(line) for line in file if line.endswith("\n")]


def start_thread(function: Callable[..., object], *arguments: object) -> threading.Thread:
    thread = threading.Thread(target=function, args=arguments, daemon=True)
    thread.start()
    return thread
