"""Signals for processes that were listed earlier. A bare id may have passed to a stranger by then."""
import contextlib, os, signal


def started(pid):
    with contextlib.suppress(OSError), open(f"/proc/{pid}/stat") as stat:
        return stat.read().rpartition(")")[2].split()[19]


class Pid(int):
    """An id that remembers when its process started."""

    def __init__(self, pid):
        self.started = pid.started if isinstance(pid, Pid) else started(int(self))

    def send(self, sig):
        """Raises ProcessLookupError if that process has gone. The handle is taken before the check, so it can't come to mean another."""
        handle = os.pidfd_open(self)
        try:
            if started(int(self)) != self.started:
                raise ProcessLookupError(f"process {self} has gone")
            signal.pidfd_send_signal(handle, sig)
        finally:
            os.close(handle)


def with_pids(processes):
    """Takes what `lab ps --json` has just listed."""
    return [p | {"pid": Pid(p["pid"])} for p in processes]


def send_all(pids, sig):
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            pid.send(sig)
