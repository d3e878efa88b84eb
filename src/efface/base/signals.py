"""The signals that stop a long-running command."""

import signal


def stop_signals() -> set[signal.Signals]:
    """A hang-up is left out if it is being ignored, as under `nohup`. Ask before installing a handler.

    SIGINT always counts: a shell ignores it unasked in a script's background jobs, which `kill -INT` must still stop.
    """
    is_immune = signal.getsignal(signal.SIGHUP) == signal.SIG_IGN
    return {signal.SIGINT, signal.SIGTERM} | (set() if is_immune else {signal.SIGHUP})
