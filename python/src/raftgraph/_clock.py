"""The estimate of cluster time."""

import time
from collections.abc import Callable

_MAX_DIVERGENCE_MS = 2000


class ClusterClock:
    """Estimates cluster time from the last reported value and the monotonic clock."""

    def __init__(self) -> None:
        # Cluster time minus the monotonic clock and minus the wall clock.
        self._offsets_ms: tuple[float, float] | None = None
        # The first of the latest reports that were far behind the estimate and agreed.
        self._late_offset_ms: float | None = None
        self._late_report_ms = 0.0

    def observe_time(self, cluster_time_ms: int) -> None:
        """A report far behind the estimate may have waited in a socket while this process was
        paused, so it counts only when a later one confirms it.
        """
        if not cluster_time_ms:
            return
        monotonic_ms, wall_ms = _read_clocks()
        offset_ms = cluster_time_ms - monotonic_ms
        if self._offsets_ms and self._offsets_ms[0] - offset_ms > _MAX_DIVERGENCE_MS:
            previous_ms = self._late_offset_ms
            if previous_ms is None or abs(previous_ms - offset_ms) > _MAX_DIVERGENCE_MS / 2:
                self._late_offset_ms, self._late_report_ms = offset_ms, monotonic_ms
            if monotonic_ms - self._late_report_ms < _MAX_DIVERGENCE_MS:
                return
        self._late_offset_ms = None
        self._offsets_ms = offset_ms, cluster_time_ms - wall_ms

    def get_time_ms(self) -> int:
        """Returns 0 until a node has reported the time, and again after the machine was suspended:
        the monotonic clock stops meanwhile, so a new write would be refused as an old retry.
        """
        if self._offsets_ms is None:
            return 0
        by_monotonic_ms, by_wall_ms = self._convert_clocks(_read_clocks())
        return 0 if by_wall_ms - by_monotonic_ms > _MAX_DIVERGENCE_MS else by_monotonic_ms

    def capture_time(self) -> Callable[[], int]:
        """Returns a function for a positive lower bound of the present cluster time, which also
        uses the reports that arrive until it is called.
        """
        clocks_ms = _read_clocks()
        return lambda: max(1, min(self._convert_clocks(clocks_ms)))

    def _convert_clocks(self, clocks_ms: tuple[float, float]) -> tuple[int, int]:
        if self._offsets_ms is None:
            return 0, 0
        return int(clocks_ms[0] + self._offsets_ms[0]), int(clocks_ms[1] + self._offsets_ms[1])


def _read_clocks() -> tuple[float, float]:
    return time.monotonic() * 1000, time.time() * 1000
