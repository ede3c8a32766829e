"""Adds to postgres.py: a standby whose replay stands still."""
from postgres import *


def stick_replay(lab, standby):
    """Stops the startup process while it waits for WAL. One that is caught at work looks like a wait for a disk, so it is stopped again."""
    conn, startup = lab.sql(standby), lab.server_process(standby, "startup")

    def stuck():
        lab.thaw([startup])
        time.sleep(0.01)
        lab.freeze([startup])
        time.sleep(0.005)
        return conn("select wait_event from pg_stat_activity where backend_type = 'startup'") == ["RecoveryWalStream"]

    must(wait(stuck, 10) < NEVER, "its replay never waited for WAL")
