"""Ownership of background tasks."""

import asyncio
from collections.abc import Callable, Coroutine
from typing import Any


class TaskSet:
    """Holds running tasks, which the event loop references only weakly."""

    def __init__(self, on_failure: Callable[[BaseException], None] | None = None) -> None:
        self._tasks: set[asyncio.Task[Any]] = set()
        self._on_failure = on_failure

    def start_task(self, coroutine: Coroutine[Any, Any, Any]) -> asyncio.Task[Any]:
        task = asyncio.create_task(coroutine)
        self._tasks.add(task)
        task.add_done_callback(self._remove_task)
        return task

    async def cancel_tasks(self) -> None:
        """Cancels the tasks, and waits until they have ended."""
        # A task that is cancelled before its first step would skip its cleanup.
        await asyncio.sleep(0)
        while self._tasks:
            for task in self._tasks:
                task.cancel()
            await asyncio.wait(self._tasks)

    def _remove_task(self, task: asyncio.Task[Any]) -> None:
        self._tasks.remove(task)
        if self._on_failure and not task.cancelled() and (error := task.exception()):
            self._on_failure(error)
