"""Adds to plain.py: a MySQL shard, reached with the mysql program."""
import shutil, sys
sys.dont_write_bytecode = True
from plain import *


def mysql(where, statements):
    """The values of the answer, or None if there was an error. `where` has the program's flags."""
    done = subprocess.run(["mysql", "--no-defaults", *where, "-Ne", statements], capture_output=True, text=True)
    return None if done.returncode else done.stdout.split()


class MySQLShard(Shard):
    def __init__(self, *flags):
        if not (shutil.which("mysqld") and shutil.which("mysql")):
            verdict(False, "not tried: it needs mysqld and mysql on PATH")
        super().__init__("mysql", *flags)

    def at(self, addr):
        host, port = addr.split(":")
        return "-h", host, "-P", port, "-u", "admin", "-p" + self.password

    def on_primary(self, statements):
        """Waits for a primary, and sends it the statements once."""
        def primary():
            return self.at(self.roles()[0]["addr"])
        must(soon(lambda: mysql(primary(), "select @@read_only") == ["0"], 30), "no primary answers")
        return mysql(primary(), statements)
